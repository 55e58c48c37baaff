package takt.runtime.shuffle;

import java.util.Arrays;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * The records that one operator gets in one batch, in the order of their origins, each laid out as
 * an {@link Envelope}. They are shown some at a time; those of one partition and offset together.
 */
public final class Arrivals {
  private static final int FIRST_CAPACITY = 16;

  private final Inbox inbox;
  private final Words words;

  /** Whether {@link #next} has shown the present records. */
  boolean taken;

  /** How many records have been shown, in all batches. */
  long shown;

  int count;
  int[] starts = new int[FIRST_CAPACITY];

  /** Whether each record's partition and offset are above those of the one before it. */
  boolean rising = true;

  Arrivals(Inbox inbox, Words words) {
    this.inbox = inbox;
    this.words = words;
  }

  /** Turns to the first records or the next, and overwrites the words of those before. */
  public boolean next() {
    return inbox.advance(this);
  }

  public long[] words() {
    return words.array;
  }

  public int count() {
    return count;
  }

  public long shown() {
    return shown;
  }

  /** Where a record starts in {@link #words}. */
  public int start(int index) {
    return starts[index];
  }

  void clear() {
    if (starts.length > 1 << 18 && count < starts.length / 8) {
      starts = new int[FIRST_CAPACITY];
    }
    count = 0;
    taken = false;
    rising = true;
  }

  /**
   * Adds a record that was checked, and those after it that would pass for the same reasons.
   * Returns where the next one starts.
   */
  int tightAddAlike(int start, Edge edge) {
    long[] array = words.array;
    long first = array[start + 1];
    int length = Envelope.words(first);
    int last = edge.fixedKeyWords() == Type.VARIABLE ? start : words.size - length;
    int most = count + (last - start) / length + 1;
    if (starts.length < most) {
      starts = Arrays.copyOf(starts, most + most / 2);
    }
    int[] places = starts;
    int index = count;
    int before = index == 0 ? start : places[index - 1];
    int falls = index == 0 ? -1 : 0;
    int at = start;
    do {
      falls += Origin.isBelow(array, before, at) ? 0 : 1;
      places[index++] = at;
      before = at;
      at += length;
    } while (at <= last && Envelope.isAlike(array[at + 1], first));
    count = index;
    rising &= falls == 0;
    return at;
  }
}
