package takt.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.engine.policy.ShuffleTuning;
import takt.runtime.ShuffleBuffer;

class BundlesTest {
  private static final int SHUFFLE_BUFFER_BYTES = 1 << 20;
  private static final int SHUFFLE_BUFFERS =
      (int) (ShuffleTuning.JOINED_BYTES_A_WORKER / SHUFFLE_BUFFER_BYTES) + 8;

  /** One bundle for all of a lane's shuffle buffers would overflow at 2 GiB. */
  @Test
  void aBundleDoesNotGrowWithItsBatch() {
    ByteBuf numbers =
        Unpooled.wrappedBuffer(new byte[SHUFFLE_BUFFER_BYTES + SHUFFLE_BUFFERS * Integer.BYTES]);
    Bundles bundles = new Bundles();
    for (int i = 0; i < SHUFFLE_BUFFERS; i++) {
      numbers.setInt(i * Integer.BYTES, i);
      bundles.add(3, 7, numbers.slice(i * Integer.BYTES, SHUFFLE_BUFFER_BYTES));
    }

    List<ShuffleBuffer> packed = bundles.pack(new UnpooledByteBufAllocator(false));

    assertThat(packed.stream().mapToLong(bundle -> bundle.bytes().readableBytes()).max().orElse(0))
        .as("the largest bundle")
        .isLessThan(ShuffleTuning.JOINED_BYTES_A_WORKER + SHUFFLE_BUFFER_BYTES);
    assertThat(Bundles.open(packed).get(7L))
        .allMatch(
            shuffleBuffer ->
                shuffleBuffer.lane() == 3
                    && shuffleBuffer.bytes().readableBytes() == SHUFFLE_BUFFER_BYTES)
        .extracting(shuffleBuffer -> shuffleBuffer.bytes().getInt(0))
        .isEqualTo(IntStream.range(0, SHUFFLE_BUFFERS).boxed().toList());
    ShuffleBuffers.release(packed);
  }
}
