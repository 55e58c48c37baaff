package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Trail;

/**
 * Finds out whether a jar ends one worker after another. Losses alone prove nothing, since machines
 * may fail in a row. So they are only logged, and just those workers' trails can fail the job.
 */
final class WorkerLosses {
  /** The workers that one attempt has lost, of which none is back. */
  private static final class Loss {
    final Set<String> workers;
    boolean isDated;

    /** The last committed batch once the attempt was fenced. */
    long committed;

    Loss(Set<String> workers) {
      this.workers = workers;
    }
  }

  private final LeaderTerm term;
  private final Supplier<JobRecord> job;
  private final TrailEvidence evidence = new TrailEvidence();

  /** At most one for each worker. */
  private final List<Loss> losses = new ArrayList<>();

  WorkerLosses(LeaderTerm term, Supplier<JobRecord> job) {
    this.term = term;
    this.job = job;
  }

  void heard(Heartbeat heartbeat) {
    String worker = heartbeat.self().id();
    evidence.heard(job.get().id(), worker, heartbeat.trails());
    heartbeat.outlived().forEach(evidence::outlived);
    Heartbeat.Job state = heartbeat.job(job.get().id());
    if (state != null && state.trouble() != null) {
      evidence.failed(state.trouble().fence());
    }
    losses.removeIf(loss -> loss.workers.contains(worker));
  }

  /** Hears of an attempt that is about to end. All its seats had answered its start. */
  void ends(AttemptSupervisor attempt) {
    Set<String> lost =
        attempt.seats().stream()
            .mapToObj(seat -> term.roster().member(seat))
            .filter(member -> !member.standing().answers())
            .map(Roster.Member::id)
            .collect(Collectors.toCollection(TreeSet::new));
    if (!lost.isEmpty() && job.get().spec().code().jar() != null) {
      losses.add(new Loss(lost));
    }
  }

  /** Hears how far the log had come when the attempts that have ended were fenced. */
  void fenced(long committed) {
    boolean isNews = false;
    for (Loss loss : losses) {
      isNews |= !loss.isDated;
      loss.committed = loss.isDated ? loss.committed : committed;
      loss.isDated = true;
    }
    losses.removeIf(loss -> committed - loss.committed > FailureTuning.IN_A_ROW_BATCHES);

    if (isNews && losses.size() >= FailureTuning.TRAILS_TO_FAIL) {
      String workers =
          losses.stream().flatMap(loss -> loss.workers.stream()).collect(Collectors.joining(", "));
      String text =
          "has lost %s one after another, and its code may have ended them; once started again, they tell where they ended"
              .formatted(workers);
      term.context().events().add(ClusterView.Kind.JOB, job.get().spec().name(), text);
    }
  }

  /** The records that the attempt which now starts is to watch. */
  List<Trail.Place> suspects(long committed) {
    return evidence.watch(job.get(), committed);
  }

  /** Why the job must fail, if it must. */
  Optional<String> verdict(long committed) {
    return job.get().state() == JobState.RUNNING
        ? evidence.verdict(job.get(), committed)
        : Optional.empty();
  }
}
