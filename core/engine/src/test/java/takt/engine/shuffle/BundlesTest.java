package takt.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.engine.policy.ShuffleTuning;
import takt.runtime.Parcel;

class BundlesTest {
  private static final int PARCEL_BYTES = 1 << 20;
  private static final int PARCELS = (int) (ShuffleTuning.JOINED_BYTES_A_WORKER / PARCEL_BYTES) + 8;

  /** One bundle for all of a lane's parcels would overflow at 2 GiB. */
  @Test
  void aBundleDoesNotGrowWithItsBatch() {
    ByteBuf numbers = Unpooled.wrappedBuffer(new byte[PARCEL_BYTES + PARCELS * Integer.BYTES]);
    Bundles bundles = new Bundles();
    for (int i = 0; i < PARCELS; i++) {
      numbers.setInt(i * Integer.BYTES, i);
      bundles.add(3, 7, numbers.slice(i * Integer.BYTES, PARCEL_BYTES));
    }

    List<Parcel> packed = bundles.pack(new UnpooledByteBufAllocator(false));

    assertThat(packed.stream().mapToLong(bundle -> bundle.bytes().readableBytes()).max().orElse(0))
        .as("the largest bundle")
        .isLessThan(ShuffleTuning.JOINED_BYTES_A_WORKER + PARCEL_BYTES);
    assertThat(Bundles.open(packed).get(7L))
        .allMatch(parcel -> parcel.lane() == 3 && parcel.bytes().readableBytes() == PARCEL_BYTES)
        .extracting(parcel -> parcel.bytes().getInt(0))
        .isEqualTo(IntStream.range(0, PARCELS).boxed().toList());
    Parcels.release(packed);
  }
}
