package takt.connectors.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what some runs of bytes were found to mean, such as a key or an enum's constant, so
 * that they are recognized without being decoded. For one thread.
 */
final class Spellings<S extends Spellings.Spelling> {
  /** At this many it forgets them all, since an input may keep bringing new ones. */
  private static final int MOST = 1024;

  /** Some bytes, of which none is zero. A subclass adds their meaning. */
  static class Spelling {
    private final byte[] bytes;
    private final int length;
    private final long first;
    private final long firstMask;
    private final long second;
    private final long secondMask;

    /** Takes what the cursor has passed since a position. */
    Spelling(PlainText in, int start) {
      bytes = Arrays.copyOfRange(in.bytes, start, in.at);
      length = bytes.length;
      first = PlainText.wordAt(bytes, 0, length);
      firstMask = PlainText.maskOf(length);
      second = PlainText.wordAt(bytes, Long.BYTES, length);
      secondMask = PlainText.maskOf(length - Long.BYTES);
    }

    final boolean hasBytes() {
      return length > 0;
    }

    /** Moves the cursor past these bytes, if they are the next. */
    final boolean skipIn(PlainText in) {
      if (isAt(in, in.at)) {
        in.at += length;
        return true;
      }
      return false;
    }

    /**
     * Where these bytes end if they start here, or else -1. Only for 16 at most, with 16 to read.
     */
    final int endIfShortAt(byte[] text, int start) {
      long differs = (PlainText.fullWordAt(text, start) ^ first) & firstMask;
      differs |= (PlainText.fullWordAt(text, start + Long.BYTES) ^ second) & secondMask;
      return differs == 0 ? start + length : -1;
    }

    final boolean isShort() {
      return length <= 2 * Long.BYTES;
    }

    final boolean isAt(PlainText in, int start) {
      long differs = (PlainText.wordAt(in.bytes, start, in.end) ^ first) & firstMask;
      differs |= (PlainText.wordAt(in.bytes, start + Long.BYTES, in.end) ^ second) & secondMask;
      return differs == 0
          && (length <= 2 * Long.BYTES
              || (length <= in.end - start
                  && Arrays.equals(in.bytes, start, start + length, bytes, 0, length)));
    }
  }

  private @Nullable Spelling[] slots = new Spelling[32];
  private int count;

  /** The spelling of what the cursor has passed since a position, if it is known. */
  @SuppressWarnings("unchecked") // Only add() fills the slots.
  @Nullable S since(PlainText in, int start) {
    for (int slot = hash(in.bytes, start, in.at); ; slot++) {
      Spelling known = slots[slot & (slots.length - 1)];
      if (known == null || (known.length == in.at - start && known.isAt(in, start))) {
        return (S) known;
      }
    }
  }

  boolean isFull() {
    return count == MOST;
  }

  void add(S spelling) {
    if (isFull()) {
      Arrays.fill(slots, null);
      count = 0;
    }
    if (++count > slots.length / 4) {
      @Nullable Spelling[] old = slots;
      slots = new Spelling[2 * old.length];
      for (Spelling known : old) {
        if (known != null) {
          place(known);
        }
      }
    }
    place(spelling);
  }

  private void place(Spelling spelling) {
    int slot = hash(spelling.bytes, 0, spelling.length);
    while (slots[slot & (slots.length - 1)] != null) {
      slot++;
    }
    slots[slot & (slots.length - 1)] = spelling;
  }

  private static int hash(byte[] bytes, int start, int end) {
    long hash = 0;
    for (int from = start; from < end; from += Long.BYTES) {
      hash = (hash + PlainText.wordAt(bytes, from, end)) * 0x9E3779B97F4A7C15L;
    }
    return (int) (hash >>> 52);
  }
}
