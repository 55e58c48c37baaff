package takt.runtime.collect;

import takt.runtime.codec.Skipper;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * Up to 64 values of one type, encoded as a list is. It reads them where they are stored, until a
 * change makes it take a copy.
 */
final class Column {
  static final int MAX_SIZE = Long.SIZE;

  private final Skipper skipper;
  private final int fixedWords;
  private final Words copy = new Words();

  /** Where the values start, as far as {@link #known}. */
  private final int[] starts = new int[MAX_SIZE + 1];

  private int known;
  private long[] array = copy.array;
  private boolean copied;
  private int end;
  private int size;

  /** A bit for each value that is not null. */
  private long marks;

  Column(Type type) {
    skipper = new Skipper(type);
    fixedWords = type.words();
  }

  void clear() {
    show(0, 0, 0);
    end = 0;
  }

  /** Keeps the first few values. */
  void cutTo(int count) {
    end = start(count);
    show(count, below(count), starts[0]);
  }

  /** Turns to a stored list that is not empty, and returns where it ends. */
  int open(long[] words, int start) {
    open(words, start, 0);
    end = start(size);
    return end;
  }

  void open(long[] words, int start, int knownEnd) {
    array = words;
    show((int) words[start], words[start + 1], start + 2);
    end = knownEnd;
  }

  private void show(int count, long present, int start) {
    copied = false;
    size = count;
    marks = present;
    starts[0] = start;
    known = 0;
  }

  int size() {
    return size;
  }

  long[] array() {
    return array;
  }

  /** How many values follow one another from this index on, up to a null or the end. */
  int runFrom(int index) {
    return Long.numberOfTrailingZeros(~(marks >>> index));
  }

  /** Where a value starts in the {@link #array}. */
  int start(int index) {
    if (fixedWords != Type.VARIABLE) {
      return starts[0] + fixedWords * Long.bitCount(below(index));
    }
    for (; known < index; known++) {
      int at = starts[known];
      starts[known + 1] = (marks >>> known & 1) == 0 ? at : skipper.end(array, at);
    }
    return starts[index];
  }

  /** For values of one word, none of which is null. */
  long word(int index) {
    return array[starts[0] + index];
  }

  private long below(int index) {
    return index == MAX_SIZE ? marks : marks & ((1L << index) - 1);
  }

  /** Valid until the next change. */
  Words view(int index) {
    return new Words(array, start(index), start(index + 1));
  }

  /** The index of the value with these words, or -1. */
  int indexOf(Words sought) {
    for (int index = 0; index < size; index++) {
      int start = start(index);
      int same = 0;
      // No value's words are the start of another's, so this stays within the value.
      while (same < sought.size && array[start + same] == sought.array[same]) {
        same++;
      }
      if (same == sought.size) {
        return index;
      }
    }
    return -1;
  }

  void add(long[] words, int from, int to) {
    int at = extend(to - from);
    System.arraycopy(words, from, array, at, to - from);
  }

  void add(long word) {
    int at = extend(1);
    array[at] = word;
  }

  void addNull() {
    size++;
  }

  private int extend(int words) {
    maybeCopy();
    int at = copy.extend(words);
    array = copy.array;
    end = copy.size;
    marks |= 1L << size++;
    return at;
  }

  void dropFirst(int count) {
    starts[0] = start(count);
    known = 0;
    marks = count == MAX_SIZE ? 0 : marks >>> count;
    size -= count;
  }

  void remove(int index) {
    int from = start(index) - starts[0];
    int to = start(index + 1) - starts[0];
    maybeCopy();
    System.arraycopy(array, starts[0] + to, array, starts[0] + from, end - starts[0] - to);
    end -= to - from;
    copy.size = end;
    known = 0;
    marks = below(index) | marks >>> index >>> 1 << index;
    size--;
  }

  private void maybeCopy() {
    if (!copied) {
      copy.clear();
      copy.add(array, starts[0], words());
      array = copy.array;
      end = copy.size;
      show(size, marks, 0);
      copied = true;
    }
  }

  long marks() {
    return marks;
  }

  int words() {
    return end - starts[0];
  }

  /** Appends the list of the first few values, which must not be none. */
  void write(int count, int spareZeros, Words out) {
    int words = (count == size ? end : start(count)) - starts[0];
    int at = out.extend(2 + words);
    out.array[at] = (long) count + spareZeros;
    out.array[at + 1] = below(count) | ((1L << spareZeros) - 1) << count;
    System.arraycopy(array, starts[0], out.array, at + 2, words);
    out.addZeros(spareZeros);
  }
}
