package takt.sim.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.base.Metastore.Found;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.ShuffleTuning;
import takt.engine.policy.SpaceTuning;
import takt.engine.protocol.Machine;
import takt.sim.cluster.SimCluster;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimMetastore;

/** Neither jobs nor workers' ids pile up past what a leader can read and write. */
class FullMetastoreTest {
  private final Trial trial = Runs.cluster(1, 3);
  private final SimCluster cluster = trial.cluster();
  private final SimMetastore metastore = trial.sim().metastore();

  @Test
  void newcomersTakeTheSeatsOfWorkersThatAreLongDown() {
    List<Roster.Member> members = new ArrayList<>(cluster.roster().members());
    // Together they are just below what one write may have.
    for (int i = 0; i < 2_108; i++) {
      String id = "%0200d".formatted(i);
      members.add(
          new Roster.Member(id, "gone", id + "-host", 1, Long.MIN_VALUE + i, Roster.Standing.DOWN));
    }
    Roster full = new Roster(cluster.roster().version() + 1, 3, members);
    restartCoordinators(
        () ->
            metastore.plant(
                MetastorePaths.ROSTER, new Found(MetastorePaths.ROSTER_FORMAT.encode(full), 9)));

    SimNode newcomer = addWorkerOn("h".repeat(400));
    SimNode tooLong = addWorkerOn("h".repeat(100_000));
    trial.await(() -> cluster.standing(newcomer).answers(), 30_000, () -> "it did not join");
    assertThat(cluster.roster().members()).hasSameSizeAs(members);
    assertThat(cluster.standing(tooLong)).isEqualTo(Roster.Standing.GONE);
    assertThat(Runs.clusterView(trial).events())
        .map(ClusterView.Event::text)
        .anyMatch(text -> text.contains("the roster is full"));
  }

  @Test
  void aSubmissionPastTheLimitIsRefused() {
    Run run = Runs.paced(trial, new Fraud(5), Traffic.steady(1, 2, 1), Runs.ONE_ATTEMPT).finish();
    JobRecord ended = requireNonNull(run.ledger().record());
    JobSpec spec = ended.spec();
    restartCoordinators(
        () -> {
          for (int i = 1; i < SpaceTuning.MOST_JOBS; i++) {
            JobSpec other =
                new JobSpec(
                    i, "j" + i, spec.code(), spec.source(), spec.sink(), spec.settings(), null);
            metastore.plant(
                MetastorePaths.job(other.name()),
                new Found(JobRecord.FORMAT.encode(ended.withSpec(other)), 0));
          }
        });

    SimJob job = new SimJob("more", new Fraud(5), run.owner().job().log(), Runs.ONE_ATTEMPT, 0);
    cluster.loader().add(job);
    List<String> answers = new ArrayList<>();
    cluster.ask(
        admin -> admin.submit(job.submission()), (none, failure) -> answers.add("" + failure));
    trial.await(() -> !answers.isEmpty(), 10_000, () -> "no answer");
    assertThat(answers.get(0)).contains("takes at most 10000", "takt delete");
  }

  private SimNode addWorkerOn(String host) {
    return cluster.addWorker(host, 1, 0, Machine.UNKNOWN, 0, ShuffleTuning.WHOLE_FRAME_BYTES);
  }

  private void restartCoordinators(Runnable meanwhile) {
    cluster.coordinators().forEach(node -> node.machine().kill());
    trial.sim().runFor(100);
    meanwhile.run();
    cluster.coordinators().forEach(SimNode::start);
    trial.sim().runFor(3_000);
  }
}
