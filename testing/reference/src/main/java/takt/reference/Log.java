package takt.reference;

/** A bounded log of binary transactions, cut into batches. Thread-safe. */
public interface Log {
  int partitions();

  long batches();

  long intervalMs();

  /** Where a batch starts in a partition. With {@code batches()}, where the partition ends. */
  long firstOffset(int partition, long batch);

  /** Writes records with consecutive offsets side by side, {@link Txn#BYTES} each. */
  void read(int partition, long offset, int count, byte[] into, int start);

  /** Takes a log's records. */
  interface Visitor {
    void visit(long batch, int partition, long offset, Txn txn);
  }

  /** Visits a batch's records in the order (partition, offset). */
  default void visit(long batch, Visitor visitor) {
    int blockRecords = 64;
    byte[] block = new byte[blockRecords * Txn.BYTES];
    for (int partition = 0; partition < partitions(); partition++) {
      long end = firstOffset(partition, batch + 1);
      for (long offset = firstOffset(partition, batch); offset < end; offset += blockRecords) {
        int count = (int) Math.min(blockRecords, end - offset);
        read(partition, offset, count, block, 0);
        for (int i = 0; i < count; i++) {
          visitor.visit(batch, partition, offset + i, Txn.at(block, i * Txn.BYTES));
        }
      }
    }
  }
}
