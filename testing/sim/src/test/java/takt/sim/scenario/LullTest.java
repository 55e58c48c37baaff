package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.base.MessageCodec;
import takt.engine.job.Settings;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Tallies;
import takt.store.StoreMessages.Put;

/** Checkpoints are written between batches, as long as there is such a time. */
class LullTest {
  private final Trial trial = Runs.cluster(1, 4);

  /** For each chunk that was sent, the time since the last close. */
  private final List<Long> chunksAtMs = new ArrayList<>();

  @Test
  void noChunkLeavesWhileABatchIsUnderWay() {
    run(10);
    // A batch's shuffle and its put take a link three times.
    assertThat(chunksAtMs).hasSizeGreaterThan(100).allMatch(ms -> ms >= 30 && ms < 90);
  }

  @Test
  void aJobWithNoTimeBetweenItsBatchesTakesCheckpointsToo() {
    assertThat(run(30).ledger().head().checkpoint().batch()).isPositive();
  }

  private Run run(long linkMs) {
    Settings settings = Runs.settings(Settings.AUTOMATIC, 3000, Settings.Shuffling.AUTOMATIC);
    Run run = Runs.paced(trial, new Tallies(50_000), Traffic.steady(4, 1000, 400), settings);
    run.until(0);
    trial.sim().network().setLatency(1000 * linkMs, 1000 * linkMs);
    long originMs = run.ledger().record().originMs();
    trial
        .sim()
        .network()
        .tap(
            (from, to, message) -> {
              if (MessageCodec.typeOf(message) == Put.class
                  && MessageCodec.decode(Put.class, message).ref().id().isChunk()) {
                chunksAtMs.add((trial.sim().unixMs() - originMs) % 100);
              }
            });
    return run.until(100);
  }
}
