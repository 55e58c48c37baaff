package takt.runtime.broadcast;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Skipper;
import takt.runtime.codec.Words;

/**
 * A table's rows by their keys, each as one array of its key's words and then its own. The rows
 * that are read first also stay decoded, up to a bound, so a small table is decoded only once.
 */
final class EncodedRows {
  /** 16 MiB. Beyond it, a row is decoded each time that it is read. */
  private static final int MAX_DECODED_WORDS = 1 << 21;

  private static final int ARRAY_HEADER_WORDS = 2;
  private static final int SLOT_BYTES = 12;
  private static final int FIRST_SLOTS = 16;

  private final Codec codec;

  // Slots, by linear probing.
  private int[] hashes = new int[FIRST_SLOTS];
  private long[] @Nullable [] rows = new long[FIRST_SLOTS][];
  private @Nullable Object[] decoded = new Object[FIRST_SLOTS];

  private int size;
  private long words;
  private long decodedWords;

  EncodedRows(Codec codec) {
    this.codec = codec;
  }

  /** Without the decoded rows. */
  long sizeBytes() {
    return Long.BYTES * (words + (long) ARRAY_HEADER_WORDS * size)
        + (long) SLOT_BYTES * hashes.length;
  }

  private static int hashOf(Words key) {
    return (int) Hashes.ofKey(key.array, key.at, key.size - key.at);
  }

  /** The key's slot, or the free one where it would go. No key's words start another's. */
  private int slotOf(Words key) {
    int hash = hashOf(key);
    int mask = hashes.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long[] row = rows[slot];
      if (row == null || (hashes[slot] == hash && startsWith(row, key))) {
        return slot;
      }
    }
  }

  private static boolean startsWith(long[] row, Words key) {
    int length = Math.min(row.length, key.size - key.at);
    return Arrays.equals(row, 0, length, key.array, key.at, key.size);
  }

  /**
   * Adds a row for a key that has none.
   *
   * @param end of the row, which follows the key in its array
   */
  void add(Words key, int end) {
    if (++size > hashes.length / 4 * 3) {
      grow();
    }
    int slot = slotOf(key);
    hashes[slot] = hashOf(key);
    rows[slot] = Arrays.copyOfRange(key.array, key.at, end);
    words += end - key.at;
  }

  private void grow() {
    int[] oldHashes = hashes;
    var oldRows = rows;
    hashes = new int[2 * oldHashes.length];
    rows = new long[hashes.length][];
    decoded = new Object[hashes.length];
    decodedWords = 0;
    int mask = hashes.length - 1;
    for (int old = 0; old < oldHashes.length; old++) {
      if (oldRows[old] != null) {
        int slot = oldHashes[old] & mask;
        while (rows[slot] != null) {
          slot = (slot + 1) & mask;
        }
        hashes[slot] = oldHashes[old];
        rows[slot] = oldRows[old];
      }
    }
  }

  void remove(Words key) {
    int gap = slotOf(key);
    long[] row = rows[gap];
    if (row == null) {
      return;
    }
    size--;
    words -= row.length;
    decodedWords -= decoded[gap] == null ? 0 : row.length;
    int mask = hashes.length - 1;
    for (int slot = (gap + 1) & mask; rows[slot] != null; slot = (slot + 1) & mask) {
      if (((slot - hashes[slot]) & mask) >= ((slot - gap) & mask)) {
        hashes[gap] = hashes[slot];
        rows[gap] = rows[slot];
        decoded[gap] = decoded[slot];
        gap = slot;
      }
    }
    rows[gap] = null;
    decoded[gap] = null;
  }

  @Nullable Object get(Words key) {
    int slot = slotOf(key);
    return rows[slot] == null ? null : read(slot, key.size - key.at);
  }

  private Object read(int slot, int keyWords) {
    Object value = decoded[slot];
    if (value == null) {
      long[] row = requireNonNull(rows[slot]);
      value = codec.read(new Words(row, keyWords, row.length));
      if (decodedWords + row.length <= MAX_DECODED_WORDS) {
        decodedWords += row.length;
        decoded[slot] = value;
      }
    }
    return value;
  }

  /** Writes their number, and each row after its length. */
  void writeTo(Words out) {
    out.add(size);
    for (long[] row : rows) {
      if (row != null) {
        out.add(row.length);
        out.add(row, 0, row.length);
      }
    }
  }

  /** Adds what {@link #writeTo} wrote. */
  void addAll(Words in, Skipper keys) {
    for (long left = in.next(); left > 0; left--) {
      int length = (int) in.next();
      int start = in.take(length);
      add(new Words(in.array, start, keys.end(in.array, start)), start + length);
    }
  }

  /** In the order of the keys' words. */
  Stream<Object> sorted(Skipper keys) {
    return IntStream.range(0, hashes.length)
        .filter(slot -> rows[slot] != null)
        .boxed()
        .sorted((one, other) -> Arrays.compare(rows[one], rows[other]))
        .map(slot -> read(slot, keys.end(requireNonNull(rows[slot]), 0)));
  }
}
