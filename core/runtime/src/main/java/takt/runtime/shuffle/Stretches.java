package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import takt.runtime.codec.Words;

/**
 * Unpacks sheets that are each in order, one <em>stretch</em> of origins at a time. A stretch is
 * small enough to stay in the core's own cache while it is sorted and used; a batch is not.
 */
final class Stretches {
  /** A stretch ends where a sheet begins, once the sheets that began in it hold this much. */
  static final int WORDS = 1 << 14;

  private static final int MAX_SPARE_READERS = 64;

  private record Unopened(Origin first, ByteBuf bytes) {}

  private record Begun(Origin next, SheetReader reader) {}

  private final List<Unopened> sheets = new ArrayList<>();
  private final PriorityQueue<Begun> begun = new PriorityQueue<>(Comparator.comparing(Begun::next));
  private final ArrayDeque<SheetReader> spare = new ArrayDeque<>();
  private final SheetReader peeker = new SheetReader();
  private int opened;

  /** Forgets what is left of earlier sheets. These must stay valid until they are read. */
  void reset(List<ByteBuf> given) {
    sheets.clear();
    begun.clear();
    opened = 0;
    for (ByteBuf sheet : given) {
      sheets.add(new Unopened(peeker.firstOrigin(sheet), sheet));
    }
    sheets.sort(Comparator.comparing(Unopened::first));
  }

  boolean hasMore() {
    return opened < sheets.size();
  }

  /**
   * Appends the next stretch, piece by piece. Pieces come in the order of their first records, so
   * those that do not overlap need no sorting.
   *
   * @param onPiece is called after each
   */
  void read(Words into, Runnable onPiece) {
    int last = opened;
    for (long words = 0; last < sheets.size() && (words < WORDS || startsAsBefore(last)); last++) {
      words += SheetReader.words(sheets.get(last).bytes());
    }
    Origin bound = last < sheets.size() ? sheets.get(last).first() : Origin.END;
    for (; opened < last; opened++) {
      readBegun(sheets.get(opened).first(), bound, into, onPiece);
      SheetReader reader = spare.isEmpty() ? new SheetReader() : spare.pop();
      reader.open(sheets.get(opened).bytes());
      readPiece(reader, bound, into, onPiece);
    }
    readBegun(bound, bound, into, onPiece);
  }

  /** Records of one origin must lie in one stretch, to be ordered by their paths. */
  private boolean startsAsBefore(int sheet) {
    return sheets.get(sheet).first().equals(sheets.get(sheet - 1).first());
  }

  private void readBegun(Origin startingBelow, Origin bound, Words into, Runnable onPiece) {
    while (!begun.isEmpty() && begun.peek().next().compareTo(startingBelow) < 0) {
      readPiece(begun.remove().reader(), bound, into, onPiece);
    }
  }

  private void readPiece(SheetReader reader, Origin bound, Words into, Runnable onPiece) {
    reader.readBelow(bound, into);
    onPiece.run();
    if (reader.hasMore()) {
      begun.add(new Begun(reader.nextOrigin(), reader));
    } else if (spare.size() < MAX_SPARE_READERS) {
      spare.push(reader);
    }
  }
}
