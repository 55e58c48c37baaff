package takt.api.connector;

import java.io.Closeable;
import java.io.IOException;

/**
 * An outside system that is filled from a job's committed output. The rows are split into fixed
 * shards, each written by one {@link ShardWriter} at a time. Thread-safe.
 *
 * <p>Output arrives exactly once if a writer stores its rows and its {@link ShardProgress} in one
 * transaction, and {@link #claim} keeps its contract.
 *
 * <p>Several shards take whole batches in turn, so each key's rows come in order, and a key may go
 * to another shard in the next batch. Each batch with rows then takes a transaction of its own,
 * which begins once all shards have committed the batches before. So batches show in order, and
 * none waits for a later one's locks.
 *
 * <p>Of the jobs that go on from one export, the first to commit shard 0 keeps the sink, and the
 * others fail with no row written. So after a submit or a resume, the other shards wait for that
 * commit.
 *
 * <p>A call to a writer that takes 4 s is interrupted, and the shard is claimed anew. The next call
 * then gets twice as long. A worker whose claims fail or hang, while another's work, is left out of
 * the job until its own do.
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
