package takt.client;

import java.util.function.Consumer;

/**
 * What a {@link JobReader} reads.
 *
 * @param follow whether to go on until the job ends, rather than stop at what is committed now
 * @param rows whether to fetch the batches' rows
 * @param notices hears, on the loop, what the reader has long been waiting for
 */
public record Reading(
    long fromBatch, long throughBatch, boolean follow, boolean rows, Consumer<String> notices) {
  public Reading {
    if (fromBatch < 0) {
      throw new IllegalArgumentException("there is no batch " + fromBatch + "; they count from 0");
    }
  }

  /** The batches from this one on that are committed now, with their rows. */
  public static Reading from(long batch) {
    return new Reading(batch, Long.MAX_VALUE, false, true, notice -> {});
  }

  /** Stops after this batch, or before. */
  public Reading through(long batch) {
    return new Reading(fromBatch, batch, follow, rows, notices);
  }

  public Reading following(boolean toTheEnd) {
    return new Reading(fromBatch, throughBatch, toTheEnd, rows, notices);
  }

  public Reading withoutRows() {
    return new Reading(fromBatch, throughBatch, follow, false, notices);
  }

  public Reading noticing(Consumer<String> listener) {
    return new Reading(fromBatch, throughBatch, follow, rows, listener);
  }
}
