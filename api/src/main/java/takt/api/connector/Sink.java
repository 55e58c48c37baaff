package takt.api.connector;

import java.io.Closeable;
import java.io.IOException;

/**
 * An outside system that is filled from a job's committed output. The rows are split into fixed
 * shards, each written by one {@link ShardWriter} at a time. Thread-safe.
 *
 * <p>Output arrives exactly once if a writer stores its rows and its {@link ShardProgress} in one
 * transaction, and {@link #claim} keeps its contract.
 */
public interface Sink extends Closeable {
  /** Never changes for a job. Does not block. */
  default int shards() {
    return 1;
  }

  /**
   * Takes over a shard: first makes sure that no earlier writer of it can commit again, then reads
   * its progress. The last caller wins, even one that has lost its place; the rightful one then
   * claims again.
   */
  ShardWriter claim(int shard) throws IOException;

  @Override
  default void close() throws IOException {}
}
