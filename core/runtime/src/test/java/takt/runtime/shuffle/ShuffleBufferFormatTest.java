package takt.runtime.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.runtime.DamagedDataException;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;
import takt.runtime.codec.Words;

class ShuffleBufferFormatTest {
  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);

  private final SplittableRandom random = new SplittableRandom(1);
  private final BufferSegmentWriter writer = new BufferSegmentWriter();
  private final BufferSegmentReader reader = new BufferSegmentReader();

  @Test
  void recordsComeBackWhicheverBitsVary() {
    for (int round = 0; round < 3000; round++) {
      int length = random.nextInt(3, round % 50 == 0 ? 200 : 12);
      long[] words = records(random.nextInt(1, 40), length);
      assertThat(read(write(words, length))).isEqualTo(words);
      if (length <= ShuffleBufferFormat.MAX_COLUMNS) {
        assertThat(read(writeBits(words, length))).isEqualTo(words);
      }
    }
  }

  private long[] read(ByteBuf shuffleBuffer) {
    Words read = new Words();
    open(shuffleBuffer);
    reader.read(read);
    return Arrays.copyOf(read.array, read.size);
  }

  @Test
  void aLanesFewRecordsOfManyTapesAreOneBufferSegmentOfTheBitsThatVary() {
    Router router = new Router(new Edge[] {new Edge(0, 1, 0, 1)}, HEAP);
    Routing routing = new Routing(IntStream.range(0, 4096).map(g -> g % 600).toArray(), 600);
    Words tape = new Words();
    for (int i = 0; i < 6000; i++) {
      long key = random.nextLong(1 << 27);
      long twoSmallInts = random.nextLong() & 0xF_0000_000FL;
      tape.add(
          new long[] {(1L << 40) + i, Envelope.header(7, 0, 0, 5), key, key, twoSmallInts}, 0, 5);
      if (i % 2000 == 1999) {
        router.add(tape, routing, Router.Diversion.NONE);
        tape.clear();
      }
    }
    List<ShuffleBuffer> shuffleBuffers = new ArrayList<>();
    router.flush(shuffleBuffers);

    // A record has 13 + 27 + 4 + 4 bits that vary.
    int headBytes = 27;
    assertThat(shuffleBuffers).hasSize(600);
    for (ShuffleBuffer shuffleBuffer : shuffleBuffers) {
      ByteBuf bytes = shuffleBuffer.bytes();
      assertThat(bytes.readableBytes()).isEqualTo(headBytes + 6 * read(bytes).length / 5 + 4);
      assertThat(bytes.slice(0, headBytes))
          .isEqualTo(shuffleBuffers.get(0).bytes().slice(0, headBytes));
    }
  }

  @Test
  void constantWordsAndRepeatedKeysTakeNoRoom() {
    long[] words = new long[5000];
    for (int i = 0; i < 1000; i++) {
      long key = random.nextLong();
      long[] record = {(1L << 40) + i, Envelope.header(7, 0, 0, 5), key, key, -1};
      System.arraycopy(record, 0, words, 5 * i, 5);
    }
    assertThat(write(words, 5).readableBytes()).isBetween(10_000, 10_100);
  }

  @Test
  void aShuffleBufferThatIsCutShortIsReported() {
    for (ByteBuf whole :
        List.of(write(records(2, 5), 5), write(records(20, 5), 5), writeBits(records(20, 5), 5))) {
      for (int size = 0; size < whole.readableBytes(); size++) {
        ByteBuf cut = whole.slice(0, size);
        ByteBuf cutBufferSegment = whole.slice(0, Math.max(0, size - Short.BYTES));
        assertThatThrownBy(() -> reader.open(cutBufferSegment))
            .isInstanceOf(DamagedDataException.class);
        assertThatThrownBy(() -> open(cut)).isInstanceOf(DamagedDataException.class);
      }
    }
  }

  private void open(ByteBuf shuffleBuffer) {
    List<ByteBuf> bufferSegments = new ArrayList<>();
    ShuffleBufferFormat.addBufferSegments(shuffleBuffer, bufferSegments);
    assertThat(bufferSegments).hasSize(1);
    reader.open(bufferSegments.get(0));
  }

  private long[] records(int count, int length) {
    long[] words = new long[count * length];
    for (int column = 0; column < length; column++) {
      long common = random.nextLong();
      long varying = -1L >>> random.nextInt(64) << random.nextInt(64);
      for (int holes = random.nextInt(5); holes > 0; holes--) {
        varying &= ~(0xFFL >> random.nextInt(4) << random.nextInt(64));
      }
      int kind = random.nextInt(5);
      for (int start = 0; start < words.length; start += length) {
        boolean asKey = column > 2 && (kind == 0 || (kind == 1 && random.nextInt(20) > 0));
        long own = kind == 2 ? common : common ^ (random.nextLong() & varying);
        words[start + column] =
            column == 1
                ? Envelope.header(random.nextInt(100), 0, 0, length)
                : asKey ? words[start + 2] : own;
      }
    }
    return words;
  }

  private static ByteBuf writeBits(long[] words, int length) {
    int[] raisedLanes = new int[words.length / length];
    Arrays.fill(raisedLanes, 1);
    BufferSegmentOutbox outbox = new BufferSegmentOutbox(HEAP);
    outbox.addFewEach(new Words(words, 0, words.length), length, raisedLanes, false);
    List<ShuffleBuffer> shuffleBuffers = new ArrayList<>();
    outbox.flush(shuffleBuffers);
    return shuffleBuffers.get(0).bytes();
  }

  private ByteBuf write(long[] words, int length) {
    int[] starts = new int[words.length / length];
    Arrays.setAll(starts, i -> i * length);
    writer.clear();
    writer.begin(words.length, 1, length, false);
    writer.write(words, starts, 0, starts.length);
    ByteBuf shuffleBuffer = Unpooled.buffer();
    writer.copy(0, writer.size(), shuffleBuffer);
    return shuffleBuffer;
  }
}
