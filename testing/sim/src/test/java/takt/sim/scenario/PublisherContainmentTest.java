package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import takt.base.Metastore;
import takt.engine.job.Endpoint;
import takt.engine.job.JobState;
import takt.engine.job.SinkRoute;
import takt.sim.check.CommitJudge;
import takt.sim.cluster.SimJob;
import takt.sim.cluster.SimLoader;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;
import takt.sim.workload.WordCount;

/** What a publisher throws on the loop fails its job. A worker that ended would end the test. */
class PublisherContainmentTest {
  private static final String BAD = "bad";
  private static final int BATCHES = 100;

  private final Trial trial = Runs.cluster(1, 3);
  private Run sound;
  private SimSink sink;
  private int writers;

  @BeforeEach
  void submitBoth() {
    trial.sim().allowDefects();
    WordCount words = new WordCount(300, 60_000);
    sound = Runs.paced(trial, words, Traffic.steady(4, 100, 2), Runs.ONE_ATTEMPT).until(5);

    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, BATCHES, 5), 100, 7);
    SimJob bad = new SimJob(BAD, new Fraud(500), log, Runs.ONE_ATTEMPT, 0);
    Endpoint logs = Endpoint.of(List.of(new Endpoint.Member("", "sim", "sim:sink", "")));
    trial.cluster().loader().add(bad);
    sink =
        new SimSink(
            trial.sim(),
            new SplittableRandom(1),
            new SimSink.Layout(3, true, 1_000, 2, 1 << 20),
            SinkRoute.of(logs, SimLoader.compile(bad).outputs()).get(0),
            new CommitJudge(trial.cluster(), bad));
    trial.cluster().loader().add(BAD, sink);
    trial.cluster().ask(admin -> admin.submit(bad.submission()), (none, failure) -> {});
    trial.await(() -> sink.nextListed() > 10, 20_000, () -> "nothing is published");
  }

  @Test
  void progressThatCannotBeReadFailsTheJobUntilItIsMended() {
    byte[] progress = replaceProgress(new byte[9]);
    awaitState(JobState.FAILED);
    assertThat(trial.cluster().job(BAD).failure()).contains("progress of logs is damaged");
    awaitNoThreadLeft();

    replaceProgress(progress);
    trial.cluster().ask(admin -> admin.resume(BAD), (none, failure) -> {});
    awaitState(JobState.FINISHED);
    assertThat(sink.nextListed()).isEqualTo(BATCHES);
  }

  /** A publisher stores its logs' ends as it leaves. */
  @Test
  void aPublisherThatThrowsAsItLeavesStillFreesItsThreads() {
    replaceProgress(new byte[9]);
    trial.cluster().ask(admin -> admin.cancel(BAD), (none, failure) -> {});
    awaitState(JobState.CANCELLED);
    awaitNoThreadLeft();
  }

  /** Gives what was there. */
  private byte[] replaceProgress(byte[] bytes) {
    String path = sink.route().appendedPath(trial.cluster().job(BAD).id());
    Metastore.Found before = trial.sim().metastore().peek(path);
    List<Metastore.Change> change = List.of(new Metastore.Update(path, before.version(), bytes));
    String id = "writer" + writers++;
    trial.cluster().add(id, id, world -> world.metastore().write(change, outcome -> {}));
    trial.await(
        () -> trial.sim().metastore().peek(path).version() != before.version(),
        5_000,
        () -> "it was not written");
    return before.data();
  }

  private void awaitState(JobState state) {
    trial.await(
        () -> trial.cluster().job(BAD).state() == state, 30_000, () -> "it is not " + state);
  }

  private void awaitNoThreadLeft() {
    sound.finish();
    trial.await(
        () ->
            trial.cluster().workers().stream()
                .allMatch(w -> w.machine().process().openStrands() == 0),
        30_000,
        () -> "a thread is left");
  }
}
