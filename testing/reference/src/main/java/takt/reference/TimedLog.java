package takt.reference;

/** A log in which a record's batch is its log time divided by the interval. */
public record TimedLog(int partitions, long batches, long intervalMs, Index index, Records records)
    implements Log {

  /** Finds the first offset whose log time is not before the given one, or the partition's end. */
  public interface Index {
    long firstOffsetAt(int partition, long logTimeMs);
  }

  /** See {@link Log#read}. */
  public interface Records {
    void read(int partition, long offset, int count, byte[] into, int start);
  }

  @Override
  public long firstOffset(int partition, long batch) {
    return index.firstOffsetAt(partition, batch * intervalMs);
  }

  @Override
  public void read(int partition, long offset, int count, byte[] into, int start) {
    records.read(partition, offset, count, into, start);
  }
}
