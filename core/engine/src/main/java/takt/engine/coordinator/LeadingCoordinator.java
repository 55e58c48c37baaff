package takt.engine.coordinator;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.coordinator.admission.SemanticsUpgrader;
import takt.engine.coordinator.admission.SinkUpkeep;
import takt.engine.coordinator.admission.SourceUpkeep;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.coordinator.job.Jobs;
import takt.engine.coordinator.shadow.Shadows;
import takt.engine.job.JobSpec;
import takt.engine.meta.Coordinators;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.StandstillMessages;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.engine.recompute.RecomputeMessages.StateIs;
import takt.store.TrimMarks;

/**
 * A coordinator while it leads. It has the jobs' supervisors, and passes the workers' news to them.
 */
final class LeadingCoordinator {
  private final Jobs jobs =
      new Jobs(
          (term, job) -> {
            new SemanticsUpgrader(term, job).review();
            new SinkUpkeep(term, job).begin();
            new SourceUpkeep(term, job).begin();
            shadows().added(job);
          });
  private final LeaderTerm term;
  private final Reign reign;
  private final HeartbeatRounds rounds;
  private final Shadows shadows;
  private final Set<CompletableFuture<?>> open = new LinkedHashSet<>();

  /** Jobs of which workers hold blocks, and the metastore knows nothing. */
  private final Set<Long> strays = new HashSet<>();

  private Map<Long, String> inputTroubles = Map.of();

  LeadingCoordinator(Reign reign) {
    this.reign = reign;
    term = new LeaderTerm(reign, jobs.all());
    rounds = new HeartbeatRounds(term, jobs);
    shadows = new Shadows(term, jobs);
    MetastoreCalls meta = new MetastoreCalls(reign.scope());
    term.tombstones().load(meta, () -> load(meta));
  }

  LeaderTerm term() {
    return term;
  }

  Jobs jobs() {
    return jobs;
  }

  Shadows shadows() {
    return shadows;
  }

  void handOver(CompletableFuture<Boolean> done) {
    new MetastoreCalls(term.scope())
        .latest(
            MetastorePaths.COORDINATORS,
            found -> {
              boolean hasOthers =
                  found != null && Coordinators.FORMAT.decode(found.data()).all().size() > 1;
              done.complete(hasOthers);
              if (hasOthers) {
                reign.resign().run();
              }
            });
  }

  /** Fails the future if the term ends first. */
  void track(CompletableFuture<?> future) {
    open.removeIf(CompletableFuture::isDone);
    open.add(future);
  }

  void withJob(long id, Consumer<JobSupervisor> action) {
    JobSupervisor job = jobs.get(id);
    if (job != null) {
      action.accept(job);
    }
  }

  void heard(StateIs answer) {
    withJob(answer.job(), job -> term.heard(answer));
  }

  void heard(Heartbeat heartbeat) {
    int seat = term.membership().heard(heartbeat);
    if (seat < 0) {
      return;
    }
    rounds.heard(seat, heartbeat);
    for (Heartbeat.Job held : heartbeat.jobs()) {
      if (isGone(held.id())) {
        term.send(seat, new Control.Unload(term.epoch(), held.id()));
      }
    }
    for (long stored : heartbeat.storedJobs()) {
      if (isGone(stored) && term.tombstones().has(stored)) {
        term.send(
            seat, new Control.Trim(term.epoch(), new TrimMarks(stored, 0, 0, 0, List.of(), true)));
      } else if (isGone(stored) && strays.add(stored)) {
        term.context()
            .events()
            .add(
                ClusterView.Kind.WORKER,
                "",
                ("%s holds blocks of job %d, which the metastore neither has nor remembers"
                        + " deleting; they are kept. To free their room, stop the workers and remove"
                        + " the files data/blocks-%d-*")
                    .formatted(heartbeat.self().id(), stored, stored));
      }
    }
  }

  void setInputTroubles(Map<Long, String> sentences) {
    inputTroubles = Map.copyOf(sentences);
  }

  List<StandstillMessages.StandstillsAre.Running> runningJobs() {
    return jobs.all().stream()
        .filter(job -> job.record().state().isActive())
        .map(job -> job.clusterView().running())
        .toList();
  }

  List<StandstillMessages.StandstillsAre.Job> standstills() {
    Map<String, String> sentences = term.storeWaits().sentences();
    for (JobSupervisor job : jobs.all()) {
      if (!job.waitingFor().isEmpty()) {
        sentences.put(job.record().spec().name(), job.waitingFor());
      }
      String trouble = inputTroubles.get(job.record().id());
      if (trouble != null) {
        sentences.merge(job.record().spec().name(), trouble, (first, next) -> first + " " + next);
      }
    }
    return sentences.entrySet().stream()
        .map(each -> new StandstillMessages.StandstillsAre.Job(each.getKey(), each.getValue()))
        .toList();
  }

  void suspect(Control.Suspect report) {
    withJob(
        report.job(),
        job -> {
          if (job.record().fence().equals(report.fence())) {
            term.membership().reported(report);
          }
        });
  }

  void close() {
    term.scope().close();
    jobs.all().forEach(JobSupervisor::close);
    open.forEach(future -> future.completeExceptionally(new NotLeaderException()));
  }

  /**
   * Whether a job is neither stored nor being submitted. One from a later epoch does not count,
   * since this coordinator is then stale and cannot know it.
   */
  private boolean isGone(long job) {
    return JobSpec.epochOf(job) <= term.epoch()
        && jobs.get(job) == null
        && !term.reserved().containsKey(job);
  }

  private void load(MetastoreCalls meta) {
    meta.latest(
        MetastorePaths.ROSTER,
        roster ->
            meta.list(
                MetastorePaths.JOBS,
                // These reads are no older than the list, and nobody else can change the records
                // in this epoch.
                names ->
                    meta.recentOf(
                        names.stream().map(MetastorePaths::job).toList(),
                        records -> begin(roster, records.values()))));
  }

  private void begin(Metastore.@Nullable Found roster, Collection<Metastore.Found> records) {
    term.begin(
        roster,
        () -> jobs.all().forEach(JobSupervisor::rosterChanged),
        () -> jobs.all().forEach(JobSupervisor::roomChanged));
    jobs.takeOver(term, records);
    term.membership().begin(this::heard);
  }
}
