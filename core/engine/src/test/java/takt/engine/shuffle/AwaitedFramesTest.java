package takt.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import takt.base.Fence;

class AwaitedFramesTest {
  @Test
  void aFrameOfAnotherWorkerStandsForNoSender() {
    AwaitedFrames wait = new AwaitedFrames(0);
    wait.open(new int[] {2, 1}, 0, 0, arrived -> {});
    wait.add(from(2), 0);
    wait.add(from(3), 0);
    assertThat(wait.hasHeardEachSender()).isFalse();

    wait.add(from(1), 0);
    assertThat(wait.hasHeardEachSender()).isTrue();
    assertThat(wait.framesOfSenders()).extracting(ShuffleFrame::sender).containsExactly(1, 2);
  }

  private static ShuffleFrame from(int sender) {
    return new ShuffleFrame(1, Fence.NONE, 0, sender, 0, false, List.of(), new byte[0], 1, 0, 0, 0);
  }
}
