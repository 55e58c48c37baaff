package takt.sim.scenario;

import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.sim.check.CommitJudge;
import takt.sim.check.Violation;
import takt.sim.cluster.SimCluster;

/** Checks that a job moves, or else that the leader says why not. */
final class Explanations {
  private static final long ASK_MS = 1000;

  /** The leader hears of commits seconds late, and its clock may be seconds off. */
  private static final int MOST_SILENT_ANSWERS = 10;

  private final SimCluster cluster;
  private final CommitJudge ledger;
  private long committed = -1;
  private long epoch;
  private int silentAnswers;

  Explanations(SimCluster cluster, CommitJudge ledger) {
    this.cluster = cluster;
    this.ledger = ledger;
    // A job may be cancelled and resumed between two looks, and waits for nothing meanwhile.
    cluster
        .sim()
        .metastore()
        .observe(
            (writer, changes) -> {
              JobRecord job = ledger.record();
              if (job != null && !job.state().isActive()) {
                silentAnswers = 0;
              }
            });
  }

  void watch() {
    cluster.sim().after(ASK_MS, this::look);
  }

  private void look() {
    if (!standsStill()) {
      silentAnswers = 0;
      watch();
      return;
    }
    cluster.ask(
        Admin::clusterView,
        (clusterView, failure) -> {
          if (clusterView != null) {
            check(clusterView);
          }
          watch();
        });
  }

  private boolean standsStill() {
    JobRecord job = ledger.record();
    long before = committed;
    committed = ledger.head().committed();
    if (job == null || committed != before || cluster.job(job.spec().name()) == null) {
      return false;
    }
    boolean early =
        job.mode().onSchedule()
            && job.originMs() != JobRecord.NO_ORIGIN
            && !job.isBehind(committed, cluster.sim().unixMs());
    return job.state() == JobState.STOPPING || (job.state() == JobState.RUNNING && !early);
  }

  private void check(ClusterView clusterView) {
    String name = ledger.job().name();
    boolean silent =
        clusterView.epoch() == epoch
            && clusterView.jobs().stream()
                .anyMatch(
                    job -> job.record().spec().name().equals(name) && job.waitingFor().isEmpty());
    epoch = clusterView.epoch();
    silentAnswers = silent ? silentAnswers + 1 : 0;
    Violation.unless(
        silentAnswers <= MOST_SILENT_ANSWERS,
        () -> name + " stands still after batch " + committed + ", and the leader gives no reason");
  }
}
