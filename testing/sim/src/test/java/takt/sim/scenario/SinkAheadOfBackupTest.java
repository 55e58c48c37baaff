package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.api.connector.Semantics;
import takt.base.Metastore;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.MetastorePaths;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;

/** A restored job that has committed again, with the same digests, all that its sink lists. */
class SinkAheadOfBackupTest {
  private static final int BATCHES = 300;

  private final Trial trial = Runs.cluster(1, 3);
  private final Run run =
      Runs.paced(trial, new Fraud(500), Traffic.steady(6, BATCHES, 4), Runs.ONE_ATTEMPT);
  private final SimSink sink =
      Sinks.add(trial, run.owner(), new SimSink.Layout(3, false, 1_000, 2, 1 << 20));

  @Test
  void goesOnWithEachRowOnce() {
    stopAt(20);
    forgetWhatIsPublishedNext();

    run.finish();
    assertThat(sink.nextListed()).isEqualTo(BATCHES);
  }

  /** Its upgrade has come at another batch, and the digests do not say in which logs rows lie. */
  @Test
  void failsBeforeItWritesARowIfTheBackupHasEarlierSemantics() {
    stopAt(20);
    String path = MetastorePaths.job(run.owner().job().name());
    JobRecord job = run.ledger().record();
    plant(
        path,
        JobRecord.FORMAT.encode(
            job.withSpec(
                job.spec().with(SemanticsUpgradeTest.with(job.spec().code(), Semantics.V3)))));
    trial.cluster().leader().machine().kill();
    forgetWhatIsPublishedNext();
    assertThat(run.ledger().record().spec().code().semantics()).isEqualTo(Semantics.LATEST);
    List<Integer> before = seen();

    assertThatThrownBy(run::finish).hasMessageContaining("as after a restore");
    assertThat(seen()).isEqualTo(before);
  }

  private void forgetWhatIsPublishedNext() {
    String path = sink.route().appendedPath(run.ledger().record().id());
    byte[] backup = trial.sim().metastore().peek(path).data();
    run.owner().request(Owner.Wish.RUN);
    stopAt(200);
    plant(path, backup);
    run.owner().request(Owner.Wish.RUN);
  }

  private void stopAt(int batch) {
    run.until(batch).owner().request(Owner.Wish.STOP);
    trial.await(() -> run.ledger().record().state() == JobState.STOPPED, 10_000, () -> "it runs");
    trial.sim().runFor(2_000);
  }

  private void plant(String path, byte[] data) {
    int version = trial.sim().metastore().peek(path).version();
    trial.sim().metastore().plant(path, new Metastore.Found(data, version));
  }

  private List<Integer> seen() {
    return IntStream.range(0, sink.logCount()).mapToObj(sink::seen).toList();
  }
}
