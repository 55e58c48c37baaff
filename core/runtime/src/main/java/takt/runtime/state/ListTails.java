package takt.runtime.state;

import org.jspecify.annotations.Nullable;
import takt.runtime.DamagedDataException;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Skipper;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * Keeps a list's old elements out of a delta. That has only the <em>tail</em> of the list's head:
 * the same record without the elements whose clocks show that the layers below have them. Minus
 * their count takes the place of its last number, which otherwise repeats the last slot.
 */
final class ListTails {
  private static final int LAST = 2;
  private static final int SLOTS = 4;
  private static final int PRESENT = 5;

  /**
   * Where the first of the page's two columns begins. Each has its size, its marks and its words.
   */
  private static final int CLOCKS = 6;

  /** A tail costs a new owner one more read, which is not worth it to save less than this. */
  private static final int LEAST_SAVED_WORDS = 32;

  /** One in so many deltas has the whole head, after which nobody need read the earlier ones. */
  private static final int WHOLE_ONE_IN = 8;

  private final Skipper skipper;
  private final int elementWords;
  private final Words out = new Words();

  private ListTails(Type element) {
    skipper = new Skipper(element);
    elementWords = element.words();
  }

  /** Null unless the store has the heads of a list in pages. */
  static @Nullable ListTails of(StoreShape shape, Type value) {
    return shape.key().endsWith(KeyLookup.WITH_LIST)
            && value instanceof Type.Struct head
            && head.fields().get(head.fields().size() - 1).type() instanceof Type.Sequence values
        ? new ListTails(values.element())
        : null;
  }

  static boolean isTail(Words value) {
    return value.array[value.at + SLOTS] < 0;
  }

  /**
   * What a delta saves of a key's head: that itself, or a tail that is valid until the next call.
   *
   * @param sinceMs the clock of the batch that the delta builds on
   */
  Words cut(Words key, Words head, long sinceMs) {
    long[] words = head.array;
    long drawn = Hashes.of(sinceMs, key.array, key.at, key.size - key.at);
    if (words[head.at + PRESENT] == 0
        || words[head.at + SLOTS] != words[head.at + LAST]
        || drawn % WHOLE_ONE_IN == 0) {
      return head;
    }
    int clocks = head.at + CLOCKS;
    int values = valuesOf(head);
    int old = 0;
    while (old < words[values] - 1 && words[clocks + 2 + old] <= sinceMs) {
      old++;
    }
    int firstNew = start(words, values, old);
    if (old + firstNew - (values + 2) < LEAST_SAVED_WORDS) {
      return head;
    }
    begin(head, -old);
    out.add(words[clocks] - old);
    out.add(words[clocks + 1] >>> old);
    add(words, clocks + 2 + old, values);
    out.add(words[values] - old);
    out.add(words[values + 1] >>> old);
    add(words, firstNew, head.size);
    return out;
  }

  /** Undoes {@link #cut}, given the head as the layers below have it. */
  Words join(@Nullable Words below, Words saved) {
    if (!isTail(saved)) {
      return saved;
    }
    long[] tail = saved.array;
    int values = valuesOf(saved);
    int old = (int) -tail[saved.at + SLOTS];
    if (below == null || below.array[below.at + PRESENT] == 0) {
      throw lacksElements();
    }
    long[] base = below.array;
    int baseValues = valuesOf(below);
    long baseFirstSlot = base[below.at + LAST] - base[baseValues];
    long dropped = tail[saved.at + LAST] - tail[values] - old - baseFirstSlot;
    if (dropped < 0 || dropped + old > base[baseValues]) {
      throw lacksElements();
    }
    int from = (int) dropped;
    int clocks = saved.at + CLOCKS;
    int baseClocks = below.at + CLOCKS;
    long oldMarks = (1L << old) - 1;
    begin(saved, tail[saved.at + LAST]);
    out.add(tail[clocks] + old);
    out.add(tail[clocks + 1] << old | oldMarks);
    out.add(base, baseClocks + 2 + from, old);
    add(tail, clocks + 2, values);
    out.add(tail[values] + old);
    out.add(tail[values + 1] << old | (base[baseValues + 1] >>> from & oldMarks));
    add(base, start(base, baseValues, from), start(base, baseValues, from + old));
    add(tail, values + 2, saved.size);
    return out;
  }

  private static DamagedDataException lacksElements() {
    return new DamagedDataException("Damaged checkpoint: no layer has a list's older elements");
  }

  private static int valuesOf(Words head) {
    return head.at + CLOCKS + 2 + (int) head.array[head.at + CLOCKS];
  }

  /** Where an element begins in the column of values. */
  private int start(long[] words, int values, int index) {
    int before =
        Long.bitCount(
            index == Long.SIZE ? words[values + 1] : words[values + 1] & ((1L << index) - 1));
    int at = values + 2;
    if (elementWords != Type.VARIABLE) {
      return at + before * elementWords;
    }
    for (; before > 0; before--) {
      at = skipper.end(words, at);
    }
    return at;
  }

  private void begin(Words head, long slots) {
    out.clear();
    out.add(head.array, head.at, CLOCKS);
    out.array[SLOTS] = slots;
  }

  private void add(long[] words, int from, int to) {
    out.add(words, from, to - from);
  }
}
