package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import takt.runtime.codec.Words;

/**
 * Unpacks buffer segments that are each in order, one <em>origin range</em> of origins at a time.
 * An origin range is small enough to stay in the core's own cache while it is sorted and used; a
 * batch is not.
 */
final class OriginRanges {
  /**
   * An origin range ends where a buffer segment begins, once the buffer segments that began in it
   * hold this much.
   */
  static final int WORDS = 1 << 14;

  private static final int MAX_SPARE_READERS = 64;

  private record Unopened(Origin first, ByteBuf bytes) {}

  private record Begun(Origin next, BufferSegmentReader reader) {}

  private final List<Unopened> bufferSegments = new ArrayList<>();
  private final PriorityQueue<Begun> begun = new PriorityQueue<>(Comparator.comparing(Begun::next));
  private final ArrayDeque<BufferSegmentReader> spare = new ArrayDeque<>();
  private final BufferSegmentReader peeker = new BufferSegmentReader();
  private int opened;

  /** Forgets what is left of earlier buffer segments. These must stay valid until they are read. */
  void reset(List<ByteBuf> given) {
    bufferSegments.clear();
    begun.clear();
    opened = 0;
    for (ByteBuf bufferSegment : given) {
      bufferSegments.add(new Unopened(peeker.firstOrigin(bufferSegment), bufferSegment));
    }
    bufferSegments.sort(Comparator.comparing(Unopened::first));
  }

  boolean hasMore() {
    return opened < bufferSegments.size();
  }

  /**
   * Appends the next origin range, piece by piece. Pieces come in the order of their first records,
   * so those that do not overlap need no sorting.
   *
   * @param onPiece is called after each
   */
  void read(Words into, Runnable onPiece) {
    int last = opened;
    for (long words = 0;
        last < bufferSegments.size() && (words < WORDS || startsAsBefore(last));
        last++) {
      words += BufferSegmentReader.words(bufferSegments.get(last).bytes());
    }
    Origin bound = last < bufferSegments.size() ? bufferSegments.get(last).first() : Origin.END;
    for (; opened < last; opened++) {
      readBegun(bufferSegments.get(opened).first(), bound, into, onPiece);
      BufferSegmentReader reader = spare.isEmpty() ? new BufferSegmentReader() : spare.pop();
      reader.open(bufferSegments.get(opened).bytes());
      readPiece(reader, bound, into, onPiece);
    }
    readBegun(bound, bound, into, onPiece);
  }

  /** Records of one origin must lie in one origin range, to be ordered by their paths. */
  private boolean startsAsBefore(int bufferSegment) {
    return bufferSegments
        .get(bufferSegment)
        .first()
        .equals(bufferSegments.get(bufferSegment - 1).first());
  }

  private void readBegun(Origin startingBelow, Origin bound, Words into, Runnable onPiece) {
    while (!begun.isEmpty() && begun.peek().next().compareTo(startingBelow) < 0) {
      readPiece(begun.remove().reader(), bound, into, onPiece);
    }
  }

  private void readPiece(BufferSegmentReader reader, Origin bound, Words into, Runnable onPiece) {
    reader.readBelow(bound, into);
    onPiece.run();
    if (reader.hasMore()) {
      begun.add(new Begun(reader.nextOrigin(), reader));
    } else if (spare.size() < MAX_SPARE_READERS) {
      spare.push(reader);
    }
  }
}
