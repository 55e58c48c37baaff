package takt.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import takt.api.RejectedException;
import takt.runtime.DamagedDataException;

/** A growing array of 64-bit words, written at {@link #size} and read at {@link #at}. */
public class Words {
  /** The most that one encoded record or state may take: 8 MB. */
  public static final int MAX_VALUE_WORDS = 1 << 20;

  private static final int MAX_IDLE_USES = 100;
  private static final long[] NONE = {};

  /**
   * Not final, so that the compiler cannot inline it. Inlined at every write of every codec, it
   * made steps too large to be inlined in turn, and their records had to be allocated.
   */
  private static MethodHandle grow = findGrow();

  public long[] array;
  public int at;
  public int size;
  private int idleUses;

  public Words() {
    array = NONE;
  }

  /** A view for reading. */
  public Words(long[] array, int at, int end) {
    this.array = array;
    this.at = at;
    this.size = end;
  }

  /** Rejects the current record if a value of this many words is too large. */
  public static void checkSize(int words) {
    if (words > MAX_VALUE_WORDS) {
      throw new RejectedException(
          "A value takes " + 8L * words + " bytes, and the limit is 8 MB; split it over more keys");
    }
  }

  /** Appends words of any content, and returns where they start. May replace {@link #array}. */
  public int extend(int count) {
    int start = size;
    if (count > array.length - start) {
      growOutOfLine(count);
    }
    size = start + count;
    return start;
  }

  /** Makes room for this many words in all, with no slack. */
  public void reserve(int capacity) {
    if (array.length < capacity) {
      array = Arrays.copyOf(array, capacity);
    }
  }

  private void growOutOfLine(int count) {
    try {
      grow.invokeExact(this, count);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static MethodHandle findGrow() {
    try {
      return MethodHandles.lookup()
          .findVirtual(Words.class, "grow", MethodType.methodType(void.class, int.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Words.grow is missing", e);
    }
  }

  @SuppressWarnings("UnusedMethod")
  private void grow(int count) {
    long needed = Math.addExact(size, count);
    array = Arrays.copyOf(array, (int) Math.min(needed + needed / 2 + 8, Integer.MAX_VALUE - 8));
  }

  public void add(long word) {
    int index = extend(1);
    array[index] = word;
  }

  public void add(long[] words, int start, int count) {
    int index = extend(count);
    System.arraycopy(words, start, array, index, count);
  }

  /** Replaces the words with those of a key and one more, and returns this. */
  public Words setTo(Words key, long last) {
    clear();
    add(key.array, key.at, key.size - key.at);
    add(last);
    return this;
  }

  /** Appends zeros, and returns where they start. */
  public int addZeros(int count) {
    int index = extend(count);
    Arrays.fill(array, index, size, 0);
    return index;
  }

  /** Reads past words, and returns where they start. */
  public int take(int count) {
    int start = at;
    if (count < 0 || count > size - start) {
      throw endsEarly();
    }
    at = start + count;
    return start;
  }

  public long next() {
    return array[take(1)];
  }

  /** Checks a count of things that take at least {@code bits} each against the words left. */
  int checkCount(long count, int bits) {
    if (count < 0 || count > Integer.MAX_VALUE || count * bits > 64L * (size - at)) {
      throw endsEarly();
    }
    return (int) count;
  }

  private static DamagedDataException endsEarly() {
    return new DamagedDataException("Damaged value: it is shorter than its type needs");
  }

  public void clear() {
    at = 0;
    size = 0;
  }

  /** Empties the array, and lets go of it if many uses in a row left most of it idle. */
  public void clearAndTrim() {
    idleUses = array.length > 1 << 17 && size < array.length / 8 ? idleUses + 1 : 0;
    if (idleUses > MAX_IDLE_USES) {
      array = NONE;
    }
    clear();
  }
}
