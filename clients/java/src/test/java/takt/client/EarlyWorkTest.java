package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.base.World;
import takt.simworld.Simulation;
import takt.store.BlockRef;

@Timeout(30)
class EarlyWorkTest {
  private final Simulation sim = new Simulation(3);
  private final World world = sim.addMachine("reader").start();
  private final FakeLog log = new FakeLog(sim, world, false);
  private final JobReader reader =
      new JobReader(world, log, log.job, Reading.from(0).following(true));

  /** A block stands for 100 divided by its first byte. */
  private final EarlyWork<Integer> early =
      new EarlyWork<>(reader, () -> rows -> 100 / rows[0], made -> 4);

  @AfterEach
  void close() {
    early.close();
  }

  private void push(BlockRef ref, int firstByte) {
    byte[] bytes = new byte[ref.sizeBytes()];
    bytes[0] = (byte) firstByte;
    sim.runFor(1);
    world.loop().execute(() -> log.pushListener.accept(ref, bytes));
    sim.runFor(1);
  }

  private List<Integer> commitAndTake(int... blockBytes) {
    log.commit(blockBytes);
    sim.runFor(500);
    reader.next();
    List<Integer> made = new ArrayList<>();
    while (reader.nextRows() != null) {
      made.add(early.take());
    }
    return made;
  }

  @Test
  void onlyWorkOnTheVeryBlocksOfAManifestIsGivenOut() {
    push(FakeLog.ref(0, 0, 2, 99), 1);
    push(FakeLog.ref(0, 0, 2, 0), 2);
    push(FakeLog.ref(0, 1, 2, 99), 4);
    push(FakeLog.ref(0, 2, 2, 0), 0);
    push(FakeLog.ref(0, 3, 2, 0), 5);
    assertThat(reader.isCaughtUp()).isTrue();
    assertThat(commitAndTake(2, 2, 2, 2)).containsExactly(50, null, null, 20);
  }

  @Test
  void whatNoManifestNamesFillsABoundAndIsDroppedAsTheReaderPassesIt() {
    for (int checksum = 1; checksum <= 8; checksum++) {
      push(FakeLog.ref(0, 0, 8 << 20, checksum), 1);
    }
    push(FakeLog.ref(1, 0, 2, 0), 2);
    commitAndTake(2);
    // The push found no room, so this is made of the fetched block, whose first byte is its batch.
    assertThat(commitAndTake(2)).containsExactly(100);
    push(FakeLog.ref(2, 0, 2, 0), 1);
    assertThat(commitAndTake(2)).containsExactly(100);
  }
}
