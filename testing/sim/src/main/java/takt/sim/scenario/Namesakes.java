package takt.sim.scenario;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.coordinator.Admin;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.meta.MetastorePaths;
import takt.sim.check.Violation;
import takt.sim.check.Writes;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Fraud;
import takt.simworld.SimProcess;

/**
 * A script that deletes a small job and submits it again under the same name. After each write of
 * the job's record, all earlier tries of writes of deleted records and of their tombstones land
 * once more, and none may be applied.
 */
final class Namesakes {
  static final String NAME = "namesake";

  private static final long TICK_MS = 100;
  private static final int TRIES_KEPT = 40;

  private record Try(SimProcess writer, List<Metastore.Change> changes) {}

  private final SimCluster cluster;
  private final SimJob job;
  private final List<Try> tries = new ArrayList<>();
  private final Set<Long> deleted = new HashSet<>();
  private @Nullable JobRecord stored;
  private long unwanted;
  private boolean over;
  private boolean asking;

  Namesakes(SimCluster cluster) {
    this.cluster = cluster;
    SimLog log = new SimLog(cluster.sim(), SimLog.Kind.PACED, Traffic.steady(2, 20, 1), 100, 7);
    job = new SimJob(NAME, new Fraud(500), log, Settings.DEFAULT.withTwin(Settings.Twin.OFF), 100);
    cluster.loader().add(job);
    cluster.sim().metastore().observeSends(this::sent);
    cluster.sim().metastore().observe((writer, changes) -> applied());
    tick();
  }

  /** Has the job that is there now deleted, and another submitted. */
  void renew() {
    unwanted = stored == null ? unwanted : stored.id();
  }

  /** Has the job deleted for good. */
  void end() {
    over = true;
  }

  int deletions() {
    return deleted.size();
  }

  private void sent(SimProcess writer, List<Metastore.Change> changes) {
    Try made = new Try(writer, changes);
    boolean concerns =
        Writes.dataByPath(changes).keySet().stream()
            .anyMatch(
                path ->
                    path.equals(MetastorePaths.job(NAME))
                        || path.startsWith(MetastorePaths.DELETED));
    if (concerns && !tries.contains(made)) {
      tries.add(made);
      if (tries.size() > TRIES_KEPT) {
        tries.remove(0);
      }
    }
  }

  private void applied() {
    JobRecord before = stored;
    JobRecord now = cluster.job(NAME);
    stored = now;
    if (now == null) {
      if (before != null) {
        deleted.add(before.id());
        cluster.sim().after(0, this::repeatTries);
      }
      return;
    }
    Violation.unless(!deleted.contains(now.id()), () -> "a deleted job has come back: " + now);
    if (before == null || !before.fence().equals(now.fence()) || before.state() != now.state()) {
      cluster.sim().after(0, this::repeatTries);
    }
  }

  /** Only the tries for deleted jobs, since the others are not late. */
  private void repeatTries() {
    for (Try old : List.copyOf(tries)) {
      Map<String, byte[]> written = Writes.dataByPath(old.changes);
      byte[] record = written.get(MetastorePaths.job(NAME));
      if (record != null
          ? deleted.contains(JobRecord.FORMAT.decode(record).id())
          : deleted.stream()
              .anyMatch(
                  id -> written.keySet().stream().anyMatch(path -> path.endsWith("-" + id)))) {
        cluster.sim().metastore().landLate(old.writer, old.changes);
      }
    }
  }

  private void tick() {
    cluster.sim().after(TICK_MS, this::tick);
    JobRecord now = stored;
    if (now == null && !over) {
      ask(admin -> admin.submit(job.submission()));
    } else if (now != null && (over || now.id() == unwanted)) {
      ask(admin -> now.state().isActive() ? admin.cancel(NAME) : admin.delete(NAME));
    }
  }

  private void ask(Function<Admin, CompletableFuture<Void>> request) {
    if (!asking) {
      asking = true;
      cluster.ask(request, (none, failure) -> asking = false);
    }
  }
}
