package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.store.TrimMarks;

/**
 * Looks after a job that does not run: takes it off the workers, tells them its trim marks, and in
 * the end deletes it.
 */
final class InactiveJobCleaner {
  private final LeaderTerm term;
  private final MetastoreCalls meta;
  private final long job;

  /** The incarnations of the workers that have been sent the trim marks. */
  private final Set<Long> told = new HashSet<>();

  private @Nullable TrimMarks trimMarks;

  InactiveJobCleaner(LeaderTerm term, Scope scope, long job) {
    this.term = term;
    this.job = job;
    meta = new MetastoreCalls(scope);
    meta.recent(
        MetastorePaths.head(job),
        found -> {
          if (found != null && trimMarks == null) {
            trimMarks = Head.FORMAT.decode(found.data()).trimMarks(job, List.of());
          }
        });
  }

  void trimMarksAre(TrimMarks latest) {
    trimMarks = latest;
    told.clear();
  }

  void heard(int seat, Heartbeat heartbeat) {
    if (heartbeat.job(job) != null) {
      term.send(seat, new Control.Unload(term.epoch(), job));
    }
    if (trimMarks != null
        && Arrays.stream(heartbeat.storedJobs()).anyMatch(id -> id == job)
        && told.add(heartbeat.self().incarnation())) {
      term.send(seat, new Control.Trim(term.epoch(), trimMarks));
    }
  }

  /** Replaces the job by its tombstone. Workers drop its blocks when they next list them. */
  void delete(JobRecord record, boolean freesInput, Runnable done) {
    meta.list(
        MetastorePaths.head(job),
        tail ->
            meta.recent(
                MetastorePaths.published(job),
                published -> {
                  List<String> paths =
                      new ArrayList<>(
                          tail.stream()
                              .map(name -> MetastorePaths.head(job) + "/" + name)
                              .toList());
                  paths.add(MetastorePaths.head(job));
                  paths.add(MetastorePaths.job(record.spec().name()));
                  if (published != null) {
                    paths.add(MetastorePaths.published(job));
                  }
                  term.tombstones()
                      .add(
                          job,
                          !freesInput && paths.contains(MetastorePaths.archived(job)),
                          record,
                          paths.stream().<Metastore.Change>map(Metastore.Delete::new).toList(),
                          () -> {
                            term.context()
                                .events()
                                .add(ClusterView.Kind.JOB, record.spec().name(), "deleted");
                            done.run();
                            if (record.spec().sink().isOutside()) {
                              forgetLine(record);
                            }
                          });
                }));
  }

  /** One try, since nothing reads that entry. */
  private void forgetLine(JobRecord deleted) {
    String path = MetastorePaths.sinkUsers(deleted.spec().firstId());
    MetastoreCalls calls = new MetastoreCalls(term.scope());
    calls.latest(
        path,
        found -> {
          if (found != null) {
            List<Metastore.Change> changes =
                List.of(new Metastore.Check(path, found.version()), new Metastore.Delete(path));
            calls.write(() -> changes, applied -> {});
          }
        });
  }
}
