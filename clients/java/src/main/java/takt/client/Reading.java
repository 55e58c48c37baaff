package takt.client;

import java.util.function.Consumer;

/**
 * What a {@link JobReader} reads.
 *
 * @param follow whether to go on until the job ends, rather than stop at what is committed now
 * @param rows whether to fetch the batches' rows
 * @param shard which of the fixed shares of the rows to fetch, from 0 to {@code shards - 1}
 * @param notices hears, on the loop, what the reader has long been waiting for
 */
public record Reading(
    long fromBatch,
    long throughBatch,
    boolean follow,
    boolean rows,
    int shard,
    int shards,
    Consumer<String> notices) {
  public Reading {
    if (fromBatch < 0) {
      throw new IllegalArgumentException("there is no batch " + fromBatch + "; they count from 0");
    }
  }

  /** The batches from this one on that are committed now, with their rows. */
  public static Reading from(long batch) {
    return new Reading(batch, Long.MAX_VALUE, false, true, 0, 1, notice -> {});
  }

  /** Stops after this batch, or before. */
  public Reading through(long batch) {
    return new Reading(fromBatch, batch, follow, rows, shard, shards, notices);
  }

  public Reading following(boolean toTheEnd) {
    return new Reading(fromBatch, throughBatch, toTheEnd, rows, shard, shards, notices);
  }

  public Reading withoutRows() {
    return new Reading(fromBatch, throughBatch, follow, false, shard, shards, notices);
  }

  /** Reads one share of each batch's rows. The shares are the same in every reading. */
  public Reading shard(int index, int count) {
    return new Reading(fromBatch, throughBatch, follow, rows, index, count, notices);
  }

  public Reading noticing(Consumer<String> listener) {
    return new Reading(fromBatch, throughBatch, follow, rows, shard, shards, listener);
  }
}
