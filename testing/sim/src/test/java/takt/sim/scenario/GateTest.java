package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.sink.SimSink;
import takt.sim.workload.Fraud;

/** A sink that holds rows back. Its check is the witness of order, for each row that it serves. */
class GateTest {
  private static final Settings SETTINGS = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC);
  private static final SimSink.Layout KEYED = new SimSink.Layout(4, true, 100_000, 2, 1 << 20);

  private Trial trial = Runs.cluster(1, 5);
  private Run run;
  private SimSink sink;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyTheGateKeepsUpWithRoundsOfTwoBatches(boolean hasGate) {
    submit(KEYED, Traffic.steady(6, 200, 10), SETTINGS, hasGate);
    sink.setAppendTime(200);
    run.until(150);

    assertThat(behind() < 15).as("%d batches behind", behind()).isEqualTo(hasGate);
    finish();
  }

  @Test
  void aPunctualSinkHoldsNothing() {
    submit(KEYED, Traffic.steady(6, 60, 10), SETTINGS, true);
    run.until(20);
    int atTheStart = sink.mostHeld();
    finish();

    assertThat(sink.mostHeld()).isEqualTo(atTheStart);
  }

  @Test
  void aBacklogTakesAFewRounds() {
    holdRowsBehindAStalledLog();
    sink.setAppendTime(200);
    sink.stall();
    trial.sim().runFor(3_000);

    assertThat(behind()).isLessThan(15);
    finish();
  }

  @Test
  void aNewLeaderServesTheWholeBatchesAgainAndNoOthers() {
    holdRowsBehindAStalledLog();
    int served = sink.served(1);
    sink.elect(1, 0);
    trial.sim().runFor(2_000);

    assertThat(sink.served(1)).isEqualTo(served).isLessThan(sink.seen(1));
    sink.stall();
    finish();
  }

  @Test
  void aCancelledJobPublishesUntilNothingIsHeld() {
    holdRowsBehindAStalledLog();
    cancel();
    trial.sim().runFor(2_000);
    sink.stall();
    trial.sim().runFor(5_000);

    assertThat(sink.holdsAny()).isFalse();
    assertThat(sink.lacksNothing()).isTrue();
  }

  @Test
  void rowsThatItCouldNotOpenStayHeldUntilItIsResumed() {
    holdRowsBehindAStalledLog();
    cancel();
    trial.sim().runFor(20_000);
    sink.stall();
    trial.sim().runFor(5_000);
    assertThat(sink.holdsAny()).isTrue();

    assertThat(Runs.refusalOf(trial, admin -> admin.resume(name()))).isNull();
    assertThat(Runs.refusalOf(trial, admin -> admin.stop(name()))).isNull();
    trial.await(() -> !run.ledger().record().state().isActive(), 30_000, () -> "the stop");
    assertThat(sink.holdsAny()).isFalse();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("sim.gateSeeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStormKeepsTheOrder(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    trial = Runs.cluster(seed, Pick.of(random, 4, 6));
    var layout =
        new SimSink.Layout(
            Pick.of(random, 2, 5, 20),
            random.nextBoolean(),
            Pick.of(random, 20, 100_000),
            Pick.of(random, 1, 3),
            Pick.of(random, 8_000L, 1L << 20));
    Settings settings = SETTINGS.withTwin(Pick.of(random, Settings.Twin.OFF, Settings.Twin.ON));
    submit(layout, Traffic.uneven(random, 6, 150, 12), settings, true);
    sink.setAppendTime(Pick.of(random, 120, 300));
    sink.trouble(12_000);
    List<SimNode> workers = trial.cluster().workers();
    for (int batch = 20; batch < 130; batch += 25) {
      run.until(batch);
      SimNode struck = workers.get(random.nextInt(workers.size()));
      sink.stall(random.nextInt(sink.logCount()));
      trial.sim().runFor(random.nextInt(1_000));
      struck.machine().kill();
      trial.sim().runFor(random.nextInt(500));
      struck.start();
      sink.stall();
    }
    sink.setAppendTime(5);
    finish();
  }

  private void holdRowsBehindAStalledLog() {
    submit(KEYED, Traffic.steady(6, 400, 10), SETTINGS, true);
    run.until(20);
    sink.stall(0);
    run.until(120);
    assertThat(IntStream.range(1, 4)).allMatch(log -> sink.served(log) < sink.seen(log));
  }

  private void submit(SimSink.Layout layout, Traffic traffic, Settings settings, boolean hasGate) {
    run = Runs.paced(trial, new Fraud(500), traffic, settings);
    sink = Sinks.add(trial, run.owner(), layout);
    if (hasGate) {
      sink.addGate();
    }
  }

  private void cancel() {
    run.owner().leave();
    assertThat(Runs.refusalOf(trial, admin -> admin.cancel(name()))).isNull();
  }

  private void finish() {
    run.finish();
    assertThat(sink.holdsAny()).isFalse();
    assertThat(sink.lacksNothing()).isTrue();
  }

  private long behind() {
    return run.ledger().head().committed() - sink.nextListed();
  }

  private String name() {
    return run.owner().job().name();
  }
}
