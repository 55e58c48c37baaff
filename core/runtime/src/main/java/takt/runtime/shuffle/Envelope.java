package takt.runtime.shuffle;

import java.util.Arrays;
import takt.runtime.DamagedDataException;

/**
 * The layout of a shuffled record. A shuffle buffer holds those for one lane, in the {@link
 * ShuffleBufferFormat}.
 *
 * <pre>
 * word 0   offset
 * word 1   partition (20 bits) | edge (10) | path words (10) | words in all (24), from the top
 * then     the path, the key (led by its length, if that varies), the value
 * </pre>
 *
 * Partition, offset and path are the record's <em>origin</em>. The path has an index for each
 * one-to-many step that the record came through, and a mark for each place where its stream met
 * another.
 */
public final class Envelope {
  public static final int HEADER_WORDS = 2;
  public static final int MAX_EDGES = 1 << 10;

  /**
   * Above a source's partitions lie two for each operator, for the records that it makes itself.
   */
  public static final int MAX_PARTITION = (1 << 20) - 2 * MAX_EDGES - 1;

  public static final int MAX_PATH_WORDS = (1 << 10) - 1;

  private Envelope() {}

  public static long header(int partition, int edge, int pathWords, int words) {
    return (long) partition << 44 | (long) edge << 34 | (long) pathWords << 24 | words;
  }

  public static int partition(long header) {
    return (int) (header >>> 44);
  }

  public static int edge(long header) {
    return (int) (header >>> 34) & (MAX_EDGES - 1);
  }

  public static int pathWords(long header) {
    return (int) (header >>> 24) & MAX_PATH_WORDS;
  }

  public static int words(long header) {
    return (int) header & 0xFFFFFF;
  }

  /** Orders the records that start at two places by (partition, offset, path, edge). */
  public static int compare(long[] words, int a, long[] others, int b) {
    long headerA = words[a + 1];
    long headerB = others[b + 1];
    if (partition(headerA) != partition(headerB)) {
      return partition(headerA) - partition(headerB);
    }
    if (words[a] != others[b]) {
      return Long.compare(words[a], others[b]);
    }
    int pathA = a + HEADER_WORDS;
    int pathB = b + HEADER_WORDS;
    int byPath =
        Arrays.compare(
            words, pathA, pathA + pathWords(headerA), others, pathB, pathB + pathWords(headerB));
    return byPath != 0 ? byPath : edge(headerA) - edge(headerB);
  }

  /** Whether two headers differ at most in the partition. */
  static boolean isAlike(long header, long other) {
    return (header ^ other) << 20 == 0;
  }

  /** Checks that a whole record starts here, and returns its edge. */
  static Edge check(long[] words, int start, int end, Edge[] edges) {
    if (end - start <= HEADER_WORDS) {
      throw damaged("a record is cut short");
    }
    long header = words[start + 1];
    if (edge(header) >= edges.length) {
      throw damaged("a record is for a step that this job does not have");
    }
    Edge edge = edges[edge(header)];
    int length = words(header);
    if (length > end - start || length <= HEADER_WORDS + pathWords(header)) {
      throw damaged("a record's length is impossible");
    }
    int key = edge.keyAt(start, header);
    int keyWords = edge.keyWords(words, key);
    if (keyWords < 1 || keyWords > start + length - key) {
      throw damaged("a key's length is impossible");
    }
    return edge;
  }

  static DamagedDataException damaged(String problem) {
    return new DamagedDataException("Damaged shuffle buffer: " + problem);
  }
}
