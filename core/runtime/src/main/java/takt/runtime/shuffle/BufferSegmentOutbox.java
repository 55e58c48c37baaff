package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import takt.runtime.ShuffleBuffer;
import takt.runtime.codec.Buckets;
import takt.runtime.codec.Words;

/**
 * Collects buffer segments, and joins those for one lane into a shuffle buffer. Buffer segments are
 * small so that they are made in the cache, but each shuffle buffer costs the engine some
 * microseconds.
 */
final class BufferSegmentOutbox {
  private static final int FULL_BYTES = 512 << 10;

  final BufferSegmentWriter writer = new BufferSegmentWriter();
  private final ByteBufAllocator allocator;
  private final Buckets byLane = new Buckets();

  /** For records of different lengths, such as a scan's and its sums. */
  private final Pile[] piles = {new Pile(), new Pile(), new Pile()};

  // For each buffer segment. It ends where the next starts.
  private int[] lanes = {};
  private int[] indexes = {};
  private int[] starts = {0};

  private int count;
  private int laneLimit;

  BufferSegmentOutbox(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Writes a buffer segment, as {@link BufferSegmentWriter#write} does. */
  void add(int lane, long[] words, int[] records, int from, int to) {
    writer.write(words, records, from, to);
    noteBufferSegment(lane);
  }

  /** Adds records to a {@link Pile}, which they must fit. */
  void addFewEach(Words records, int length, int[] raisedLanes, boolean inOrder) {
    Pile pile = pileFor(length);
    if (pile.length != length || pile.words.size + records.size > Pile.FULL_WORDS) {
      write(pile);
    }
    pile.tightAdd(records, length, raisedLanes, inOrder);
  }

  private Pile pileFor(int length) {
    Pile smallest = piles[0];
    for (Pile pile : piles) {
      if (pile.length == length && pile.words.size > 0) {
        return pile;
      }
      smallest = pile.words.size < smallest.words.size ? pile : smallest;
    }
    return smallest;
  }

  private void write(Pile pile) {
    if (pile.count > 0) {
      byLane.sort(pile.lanes, pile.starts, pile.count, pile.laneLimit);
      writer.beginBits(pile, byLane.size());
      for (int i = 0; i < byLane.size(); i++) {
        writer.writeBits(pile.words.array, byLane.numbers(), byLane.start(i), byLane.end(i));
        noteBufferSegment(byLane.key(i));
      }
    }
    pile.clear();
  }

  private void noteBufferSegment(int lane) {
    if (count == lanes.length) {
      lanes = Arrays.copyOf(lanes, 2 * count + 16);
      indexes = IntStream.range(0, lanes.length).toArray();
      starts = Arrays.copyOf(starts, lanes.length + 1);
    }
    laneLimit = Math.max(laneLimit, lane + 1);
    lanes[count] = lane;
    starts[++count] = writer.size();
  }

  boolean isFull() {
    return writer.size() >= FULL_BYTES;
  }

  /** Adds shuffle buffers to the list, which are slices of one buffer, and starts anew. */
  void flush(List<ShuffleBuffer> into) {
    for (Pile pile : piles) {
      write(pile);
    }
    if (count == 0) {
      return;
    }
    byLane.sort(lanes, indexes, count, laneLimit);
    ByteBuf all = allocator.buffer(writer.size(), writer.size());
    for (int bucket = 0; bucket < byLane.size(); bucket++) {
      int start = all.writerIndex();
      for (int i = byLane.start(bucket); i < byLane.end(bucket); i++) {
        int bufferSegment = byLane.numbers()[i];
        writer.copy(starts[bufferSegment], starts[bufferSegment + 1], all);
      }
      into.add(new ShuffleBuffer(byLane.key(bucket), all.slice(start, all.writerIndex() - start)));
    }
    all.retain(byLane.size()).release();
    clear();
  }

  void clear() {
    for (Pile pile : piles) {
      pile.clear();
    }
    count = 0;
    writer.clear();
  }
}
