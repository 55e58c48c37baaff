package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.simworld.SimDisk;

/** A checkpoint waits for all copies of the output before it, also of what its writer let go. */
class LaggingHolderTest {
  private static final int BATCHES = 20;
  private static final int MEGABYTES_A_BATCH = 4;

  private final Trial trial = Runs.cluster(1, 3);
  private String receiver = "";

  @Test
  void checkpointsCountAgainAfterBothCopiesOfSuchOutputAreLost() {
    Settings settings = Runs.settings(50, 1_000, Settings.Shuffling.DIRECT).withSpread(1);
    Traffic traffic = Traffic.steady(1, 10_000, MEGABYTES_A_BATCH);
    Run run = Runs.paced(trial, new LargeRecordsTest.Pages(), traffic, settings).until(0);
    List<SimNode> holders = RetireTest.holdersOfRows(trial, run);
    String lagging = holders.get(2).machine().address();
    trial.sim().network().tap((from, to, message) -> receiver = to);
    trial.sim().network().setLost(message -> message.length > 100_000 && receiver.equals(lagging));
    run.until(BATCHES - 1);
    run.owner().request(Owner.Wish.STOP);
    trial.sim().runFor(2_000);
    long last = run.ledger().head().committed();
    assertThat(run.ledger().head().checkpoint().batch()).isLessThan(last);

    // The first holder is the writer, whose process goes on.
    for (SimNode holder : holders.subList(0, 2)) {
      SimDisk disk = holder.machine().disk();
      disk.names().stream()
          .filter(name -> name.contains("OUTPUT") && name.endsWith(".seg"))
          .forEach(name -> disk.truncate(name, 0));
    }
    trial.sim().network().setLost(message -> false);

    trial.await(
        () -> run.ledger().head().checkpoint().batch() >= last,
        60_000,
        () -> "the last checkpoint does not count");
    run.owner().job().log().tamper();
    trial.readAll(run.owner());
  }
}
