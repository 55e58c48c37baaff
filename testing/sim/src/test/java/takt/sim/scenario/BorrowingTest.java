package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.base.MessageCodec;
import takt.engine.job.Settings;
import takt.engine.protocol.Machine;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.simworld.SimDisk;
import takt.simworld.Simulation;
import takt.store.BlockRef;
import takt.store.StoreMessages;

/**
 * New owners use a killed worker's state where its checkpoint lies. The judges check each batch.
 */
class BorrowingTest {
  private static final Settings SETTINGS =
      Runs.settings(10, 1_000, Settings.Shuffling.DIRECT).withKeyGroups(32);

  private final Trial trial =
      new Trial(new Simulation(1), Shape.of(4).on(new Machine(new BitSet(), 10_000)));
  private final SimNode struck = trial.cluster().workers().get(1);
  private final Run run =
      Runs.paced(trial, new Fraud(5_000), Traffic.steady(4, 200, 20), SETTINGS).until(80);

  @Test
  void newOwnersCommitBeforeTheyHaveLoadedTheirStateAndThenCopyIt() {
    Borrowing seen = killAndAwaitBorrowing();
    run.until(run.ledger().head().committed() + 1);
    assertThat(seen.fetched.size()).isLessThan(seen.borrowed.size() / 2);
    trial.sim().runFor(5_000);
    int reads = seen.reads;
    run.finish();
    assertThat(seen.reads).isEqualTo(reads);
    trial.cleanUp();
  }

  @Test
  void stateThatLosesAllCopiesWhileItIsBorrowedIsMadeAgain() {
    Borrowing unused = killAndAwaitBorrowing();
    run.until(run.ledger().head().committed() + 1);
    for (SimNode worker : trial.cluster().workers()) {
      chunkFiles(worker).forEach(file -> worker.machine().disk().truncate(file, 0));
    }
    run.finish();
    assertThat(Runs.clusterView(trial).events().toString()).contains("32 key groups from batch 0");
    trial.cleanUp();
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged", "frozen", "killed", "cut off from one"})
  void aFaultOfAHolderWhileItLendsCostsOnlyTime(String fault) {
    Borrowing unused = killAndAwaitBorrowing();
    SimNode holder = trial.cluster().workers().get(2);
    long struckAtMs = trial.sim().unixMs();
    switch (fault) {
      case "damaged" -> chunkFiles(holder).forEach(file -> damage(holder.machine().disk(), file));
      case "frozen" -> holder.machine().freeze();
      case "killed" -> holder.machine().kill();
      default ->
          trial.sim().network().cut(holder.machine(), trial.cluster().workers().get(0).machine());
    }
    assertThat(run.finish().catchUpMs(struckAtMs)).isLessThan(10_000);
    assertThat(Runs.clusterView(trial).events().toString())
        .doesNotContain("out of reach", "is damaged");
  }

  private static List<String> chunkFiles(SimNode worker) {
    return worker.machine().disk().names().stream()
        .filter(name -> name.contains("CHECKPOINT"))
        .toList();
  }

  private static void damage(SimDisk on, String file) {
    for (int at = 0; at < on.sizeBytes(file); at += 200) {
      on.flipBit(file, at);
    }
  }

  /** Returns as a lane asks for the first of the killed worker's keys. */
  private Borrowing killAndAwaitBorrowing() {
    Borrowing seen = new Borrowing();
    trial.sim().network().tap((from, to, message) -> seen.note(message));
    struck.machine().kill();
    trial.await(() -> seen.reads > 0, 10_000, () -> "nothing is borrowed");
    return seen;
  }

  private static final class Borrowing {
    final Set<BlockRef> borrowed = new HashSet<>();
    final Set<BlockRef> fetched = new HashSet<>();
    int reads;

    void note(byte[] message) {
      if (MessageCodec.typeOf(message) == StoreMessages.FetchParts.class) {
        for (var part : MessageCodec.decode(StoreMessages.FetchParts.class, message).parts()) {
          borrowed.add(part.ref());
          reads += part.length() > 0 ? 1 : 0;
        }
      } else if (MessageCodec.typeOf(message) == StoreMessages.Fetch.class) {
        fetched.add(MessageCodec.decode(StoreMessages.Fetch.class, message).ref());
        fetched.removeIf(block -> !block.id().isBorrowable());
      }
    }
  }
}
