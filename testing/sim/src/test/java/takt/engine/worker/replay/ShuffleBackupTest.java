package takt.engine.worker.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.engine.log.Digests;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;
import takt.simworld.Simulation;

class ShuffleBackupTest {
  /** A member may hear of a checkpoint only when it counts. */
  @Test
  void afterAnOverflowTheNewestShuffleBuffersServeTheNextCheckpoint() {
    ShuffleBackup backup = new ShuffleBackup(105_000, new Simulation(1).addMachine("w").start());
    ShuffleBackup.Run run = backup.openLive(new int[] {0}, new Routing(new int[] {0}, 1), 0);

    for (int batch = 0; batch < 14; batch++) {
      ShuffleBuffer shuffleBuffer = new ShuffleBuffer(0, Unpooled.wrappedBuffer(new byte[10_000]));
      backup.add(
          run,
          batch,
          new ShuffleBackup.Batch(List.of(List.of(shuffleBuffer)), List.of(), Digests.NONE));
      assertThat(backup.sizeBytes()).isLessThanOrEqualTo(105_000);
    }
    assertThat(backup.keptAfter()).isEqualTo(3);
    assertThat(backup.isHalfFull()).isTrue();

    backup.checkpointCounted(9);
    assertThat(backup.keptAfter()).isEqualTo(9);
    assertThat(backup.isHalfFull()).isFalse();
  }
}
