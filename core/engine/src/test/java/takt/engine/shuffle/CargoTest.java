package takt.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import takt.base.DamagedException;
import takt.runtime.ShuffleBuffer;

class CargoTest {
  private static final int WORKERS = 23;

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final Random random = new Random(1);
  private final Cargo toRank1 = new Cargo(allocator, 0, (hop, lane) -> 1);

  private record Sent(ShuffleBuffer shuffleBuffer, long ahead) {}

  /** Its first bytes are the same in all. */
  private ShuffleBuffer shuffleBuffer(int lane, int commonBytes, int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    Arrays.fill(bytes, 0, Math.min(size, commonBytes), (byte) 7);
    return new ShuffleBuffer(lane, Unpooled.wrappedBuffer(bytes));
  }

  private static <T> List<List<T>> lists() {
    return Stream.<List<T>>generate(ArrayList::new).limit(WORKERS).toList();
  }

  @Test
  void shuffleBuffersOfAnySizeCrossAGridWithTheirBatchesAndLeaveNoBufferBehind() {
    ShuffleGrid grid = new ShuffleGrid(IntStream.range(0, WORKERS).toArray(), 5);
    Cargo[] all = new Cargo[WORKERS];
    Arrays.setAll(all, w -> new Cargo(allocator, w, (hop, lane) -> grid.next(hop, w, lane / 8)));
    List<List<Sent>> expected = lists();
    for (long i = 0; i < 20_000; i++) {
      int size =
          i % 4 == 0
              ? Envelope.LARGEST_SHUFFLE_BUFFER_BYTES - 2 + random.nextInt(5)
              : random.nextInt(300);
      ShuffleBuffer shuffleBuffer =
          shuffleBuffer(random.nextInt(8 * WORKERS), random.nextInt(400), size);
      all[random.nextInt(3)].add(shuffleBuffer, i * i * i);
      expected.get(shuffleBuffer.lane() / 8).add(new Sent(shuffleBuffer, i * i * i));
    }

    List<List<ShuffleBuffer>> loads = takeAll(all);
    for (int hop = 1; hop < grid.hops(); hop++) {
      for (int w = 0; w < WORKERS; w++) {
        all[w].begin(hop, hop);
        all[w].forward(loads.get(w));
      }
      loads = takeAll(all);
    }

    for (int w = 0; w < WORKERS; w++) {
      List<Sent> got = new ArrayList<>();
      all[w].unpack(
          1, loads.get(w), (shuffleBuffer, ahead) -> got.add(new Sent(shuffleBuffer, ahead)));
      got.sort(Comparator.comparingLong(Sent::ahead));
      assertThat(got).isEqualTo(expected.get(w));
    }
    Arrays.stream(all).forEach(cargo -> cargo.forget(0, 1));
    assertThat(allocator.metric().usedHeapMemory()).isZero();
  }

  private static List<List<ShuffleBuffer>> takeAll(Cargo[] all) {
    List<List<ShuffleBuffer>> loads = lists();
    for (Cargo cargo : all) {
      IntStream.range(0, WORKERS).forEach(to -> loads.get(to).addAll(cargo.take(to)));
    }
    return loads;
  }

  @Test
  void aFrameHasWhatItsShuffleBuffersStartWithOnceAndFiveBytesForEach() {
    IntStream.range(0, 100).forEach(lane -> toRank1.add(shuffleBuffer(lane, 40, 200), 0));
    List<ShuffleBuffer> load = toRank1.take(1);

    assertThat(load).hasSize(1);
    assertThat(ShuffleBuffers.sizeBytes(load)).isLessThanOrEqualTo(4 + 40 + 100 * (160 + 5));
    assertThat(toRank1.take(1)).isEmpty();
  }

  @Test
  void aLargeShuffleBufferIsNotCopied() {
    ShuffleBuffer large = shuffleBuffer(3, 0, 100_000);
    toRank1.add(large, 0);
    assertThat(toRank1.take(1)).last().isSameAs(large);
  }

  @Test
  void anEnvelopeThatIsCutShortIsReported() {
    toRank1.add(shuffleBuffer(300, 0, 200), 0);
    ShuffleBuffer envelope = toRank1.take(1).get(0);
    for (int size = 0; size < envelope.bytes().readableBytes(); size++) {
      ByteBuf cut = envelope.bytes().slice(0, size);
      assertThatThrownBy(() -> toRank1.forward(List.of(new ShuffleBuffer(envelope.lane(), cut))))
          .isInstanceOf(DamagedException.class);
    }
  }
}
