package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;
import takt.runtime.codec.Buckets;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Type;
import takt.runtime.codec.WordLoops;
import takt.runtime.codec.Words;

/**
 * Sorts records by the lane that they go to, and holds them until it is flushed. The work does not
 * grow with the number of lanes that get nothing.
 */
public final class Router {
  private static final int JOINED_WORDS = 1 << 15;

  /** With fewer, a buffer segment's own header costs over a byte a record. */
  private static final int FEW_A_LANE = 64;

  /**
   * For so few, buffer segments are small only if batches are, and then bytes matter less than
   * time.
   */
  private static final int FEW_LANES = 32;

  /** Sends some records to other lanes than their keys'. */
  public interface Diversion {
    Diversion NONE = (words, starts, keyHashes, count, to) -> false;

    /** Returns whether it may have diverted any. */
    boolean divert(long[] words, int[] starts, long[] keyHashes, int count, Aside to);
  }

  /** Takes the records that are diverted. */
  public interface Aside {
    /**
     * Their shuffle buffers name the lane raised by {@link Routing#lanes}, and hold no other
     * records.
     */
    void put(int record, int lane);
  }

  private final Edge[] edges;
  private final BufferSegmentOutbox outbox;
  private final BufferSegmentReader reader = new BufferSegmentReader();
  private final Words rerouted = new Words();
  private final Buckets byLane = new Buckets();

  // For each record. A lane is one higher here, so that NOWHERE needs no branch.
  private int[] starts = {};
  private int[] lanes = {};
  private long[] hashes = {};

  private int count;
  private boolean inOrder;

  public Router(Edge[] edges, ByteBufAllocator allocator) {
    this.edges = edges;
    outbox = new BufferSegmentOutbox(allocator);
  }

  /**
   * Does {@link takt.runtime.Lane#reroute}. Buffer segments that follow each other in order are
   * joined, since splitting each alone would leave too few records to be worth a buffer segment.
   */
  public List<ShuffleBuffer> reroute(
      List<ShuffleBuffer> kept, Routing routing, Diversion diversion) {
    List<ByteBuf> bufferSegments = new ArrayList<>();
    kept.stream()
        .sorted(Comparator.comparingInt(ShuffleBuffer::lane))
        .forEach(
            shuffleBuffer ->
                ShuffleBufferFormat.addBufferSegments(shuffleBuffer.bytes(), bufferSegments));
    clear();
    rerouted.clearAndTrim();
    Origin last = Origin.END;
    for (ByteBuf bufferSegment : bufferSegments) {
      reader.open(bufferSegment);
      if (rerouted.size >= JOINED_WORDS || reader.nextOrigin().compareTo(last) < 0) {
        add(rerouted, routing, diversion);
        rerouted.clear();
      }
      int start = rerouted.size;
      reader.read(rerouted);
      int end = tightCheck(rerouted, start);
      last = Origin.of(rerouted.array[end], rerouted.array[end + 1]);
    }
    add(rerouted, routing, diversion);
    List<ShuffleBuffer> shuffleBuffers = new ArrayList<>();
    flush(shuffleBuffers);
    return shuffleBuffers;
  }

  /** Checks the records from a place on, and returns where the last one starts. */
  private int tightCheck(Words records, int start) {
    int last = start;
    for (int at = start; at < records.size; at += Envelope.words(records.array[at + 1])) {
      Envelope.check(records.array, at, records.size, edges);
      last = at;
    }
    return last;
  }

  /** Whether it holds enough for shuffle buffers of a good size. */
  public boolean isFull() {
    return outbox.isFull();
  }

  /** Adds to the list one shuffle buffer for each lane that has got records since the last time. */
  public void flush(List<ShuffleBuffer> into) {
    outbox.flush(into);
  }

  /** Forgets the records that it holds. */
  public void clear() {
    outbox.clear();
  }

  /** Takes records, and returns the digest of all, wherever they go. */
  public long add(Words records, Routing routing, Diversion diversion) {
    if (records.size == 0) {
      return 0;
    }
    prepare(records.size);
    long[] words = records.array;
    count = 0;
    inOrder = true;
    int commonLength = Envelope.words(words[1]);
    for (int at = 0; at < records.size; ) {
      commonLength = Envelope.words(words[at + 1]) == commonLength ? commonLength : 0;
      at = tightAddAlike(words, at, records.size);
    }
    tightFindLanes(routing.laneOfGroup());
    long digest = WordLoops.of(commonLength).tightSum(hashes, words, starts, count, records.size);
    int limit = routing.lanes() + 1;
    boolean diverted =
        diversion.divert(words, starts, hashes, count, (i, lane) -> lanes[i] = limit + lane);
    if (commonLength > 0
        && commonLength <= ShuffleBufferFormat.MAX_COLUMNS
        && routing.lanes() > FEW_LANES
        && count < FEW_A_LANE * routing.lanes()
        && records.size <= Pile.FULL_WORDS) {
      outbox.addFewEach(records, commonLength, lanes, inOrder);
      return digest;
    }
    byLane.sort(lanes, starts, count, diverted ? 2 * limit : limit);
    outbox.writer.begin(records.size, byLane.size(), commonLength, inOrder);
    for (int i = 1 - Math.min(1, byLane.key(0)); i < byLane.size(); i++) {
      outbox.add(byLane.key(i) - 1, words, byLane.numbers(), byLane.start(i), byLane.end(i));
    }
    return digest;
  }

  private void prepare(int words) {
    int mostRecords = words / (Envelope.HEADER_WORDS + 1);
    if (starts.length < mostRecords) {
      starts = new int[mostRecords + mostRecords / 2];
      lanes = new int[starts.length];
      hashes = new long[starts.length];
    }
  }

  /** Notes a record, and those after it whose keys lie alike. Returns where the next one starts. */
  private int tightAddAlike(long[] words, int start, int end) {
    long header = words[start + 1];
    Edge edge = edges[Envelope.edge(header)];
    int length = Envelope.words(header);
    int key = edge.keyAt(start, header) - start;
    int keyWords = edge.keyWords(words, start + key);
    int last = edge.fixedKeyWords() == Type.VARIABLE ? start : end - length;
    int index = count;
    int before = index == 0 ? start : starts[index - 1];
    int at = start;
    do {
      if (Origin.isBelow(words, at, before)) {
        inOrder = false;
      }
      hashes[index] = Hashes.ofKey(words, at + key, keyWords);
      starts[index++] = at;
      before = at;
      at += length;
    } while (at <= last && Envelope.isAlike(words[at + 1], header));
    count = index;
    return at;
  }

  private void tightFindLanes(int[] laneOfGroup) {
    for (int i = 0; i < count; i++) {
      lanes[i] = laneOfGroup[Hashes.group(hashes[i], laneOfGroup.length)] + 1;
    }
  }
}
