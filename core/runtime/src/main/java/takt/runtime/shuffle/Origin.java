package takt.runtime.shuffle;

/** A record's origin without its path. */
record Origin(int partition, long offset) implements Comparable<Origin> {
  /** Above the origin of every record. */
  static final Origin END = new Origin(Integer.MAX_VALUE, 0);

  /** From the first two words of an {@link Envelope}. */
  static Origin of(long offset, long header) {
    return new Origin(Envelope.partition(header), offset);
  }

  /** Compares the records that start at two places. */
  static boolean isBelow(long[] words, int start, int other) {
    return isBelow(
        Envelope.partition(words[start + 1]),
        words[start],
        Envelope.partition(words[other + 1]),
        words[other]);
  }

  private static boolean isBelow(int partition, long offset, int otherPartition, long otherOffset) {
    return partition == otherPartition ? offset < otherOffset : partition < otherPartition;
  }

  boolean isAbove(int otherPartition, long otherOffset) {
    return isBelow(otherPartition, otherOffset, partition, offset);
  }

  @Override
  public int compareTo(Origin other) {
    return partition == other.partition
        ? Long.compare(offset, other.offset)
        : Integer.compare(partition, other.partition);
  }
}
