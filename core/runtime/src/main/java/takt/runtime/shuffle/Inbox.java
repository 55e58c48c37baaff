package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import takt.runtime.JobFailedException;
import takt.runtime.ShuffleBuffer;
import takt.runtime.codec.Words;

/** Opens a stage's shuffle buffers, and deals their records to its operators. A lane has one. */
public final class Inbox {
  private static final long MAX_BYTES = 8L << 30;

  /** Smaller buffer segments cost more to put in order than {@link OriginRanges} save. */
  private static final int LEAST_MEAN_BUFFER_SEGMENT_WORDS = 64;

  /**
   * One operator runs after another, so each of several unpacks every origin range. Only memory is
   * worth that.
   */
  private static final int MOST_WORDS_AT_ONCE = 1 << 21;

  private final Edge[] edges;
  private final Words words = new Words();
  private final List<Arrivals> arrivals = new ArrayList<>();
  private final BufferSegmentReader reader = new BufferSegmentReader();
  private final OriginRanges originRanges = new OriginRanges();
  private final OriginSorter sorter = new OriginSorter();
  private List<ByteBuf> inOriginRanges = List.of();
  private int reading;
  private int stage;
  private int operators;
  private int dealt;

  public Inbox(Edge[] edges) {
    this.edges = edges;
  }

  /**
   * Replaces the inbox's content. The shuffle buffers must stay valid until their records are
   * taken.
   */
  public void load(List<ShuffleBuffer> shuffleBuffers, int stage, int operators) {
    this.stage = stage;
    this.operators = operators;
    while (arrivals.size() < operators) {
      arrivals.add(new Arrivals(this, words));
    }
    clear();
    List<ByteBuf> bufferSegments = new ArrayList<>(shuffleBuffers.size());
    for (ShuffleBuffer shuffleBuffer : shuffleBuffers) {
      ShuffleBufferFormat.addBufferSegments(shuffleBuffer.bytes(), bufferSegments);
    }
    long total = 0;
    boolean inOrder = true;
    for (ByteBuf bufferSegment : bufferSegments) {
      total += BufferSegmentReader.words(bufferSegment);
      inOrder &= BufferSegmentReader.isInOrder(bufferSegment);
    }
    if (Long.BYTES * total > MAX_BYTES) {
      throw new JobFailedException(
          "One batch sends %d bytes to one thread, and the limit is 8 GB. Use smaller batches."
              .formatted(Long.BYTES * total));
    }
    boolean large =
        total
            > Math.max(OriginRanges.WORDS, LEAST_MEAN_BUFFER_SEGMENT_WORDS * bufferSegments.size());
    if (large && inOrder && (operators == 1 || total > MOST_WORDS_AT_ONCE)) {
      inOriginRanges = bufferSegments;
      reading = -1;
      return;
    }
    inOriginRanges = List.of();
    originRanges.reset(List.of());
    words.extend((int) total);
    words.clear();
    for (ByteBuf bufferSegment : bufferSegments) {
      reader.open(bufferSegment);
      reader.read(words);
      deal();
    }
  }

  /** The operator before must be done with its own. */
  public Arrivals arrivals(int operator) {
    if (!inOriginRanges.isEmpty() && operator != reading) {
      reading = operator;
      clear();
      originRanges.reset(inOriginRanges);
    }
    return arrivals.get(operator);
  }

  /** Does {@link Arrivals#next}. */
  boolean advance(Arrivals records) {
    if (originRanges.hasMore()) {
      clear();
      originRanges.read(words, this::deal);
    } else if (records.taken || records.count == 0) {
      return false;
    }
    records.taken = true;
    records.shown += records.count;
    sorter.sort(records);
    return true;
  }

  private void clear() {
    words.clearAndTrim();
    arrivals.forEach(Arrivals::clear);
    dealt = 0;
  }

  /** Checks and deals the records that were added to {@link #words}. */
  private void deal() {
    while (dealt < words.size) {
      Edge edge = Envelope.check(words.array, dealt, words.size, edges);
      if (edge.stage() != stage || edge.operator() >= operators) {
        throw Envelope.damaged("a record for stage " + edge.stage() + " came to stage " + stage);
      }
      dealt = arrivals.get(edge.operator()).tightAddAlike(dealt, edge);
    }
  }
}
