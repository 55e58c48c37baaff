package takt.api.connector;

import java.io.Closeable;
import java.io.IOException;

/** Reads some partitions, batch by batch. One thread calls {@link #read} and {@link #reread}. */
public interface SourceReader extends Closeable {
  /**
   * Whether {@link #read} can cut this batch in every partition without waiting. Called from any
   * thread, after the earlier batches have been read and, for a paced source, once the interval is
   * over. Must not block. A reader that has failed says true, and throws from {@link #read}.
   */
  default boolean ready(long batch) {
    return true;
  }

  /**
   * What the reader waits for while {@link #ready} says false, or a cut is not yet confirmed, as a
   * noun phrase for the job's status, such as "partition 3, which has no leader". Empty if it
   * cannot tell. Called from another thread. Must not block.
   */
  default String waitingFor() {
    return "";
  }

  /**
   * Whether the wait that {@link #waitingFor} names is the reader's own choice, and ends by itself.
   * The job then keeps this worker, since another would do no better. Called from another thread.
   * Must not block.
   *
   * <p>That saves a recovery; the gain was not measured. It is off because a worker that cannot
   * reach the log must be left out. Turn it on only during a wait that has a bound, or that every
   * worker would share. See journal/bugs/W16-faults-move-records.md.
   */
  default boolean isPatient() {
    return false;
  }

  /**
   * Whether {@link #ready} would always say true, so that nothing need wait for it.
   *
   * <p>The gain was not measured by itself. It is off because a read that waits for input holds a
   * core. Turn it on if all input is there from the start. No journal entry covers it.
   */
  default boolean isAlwaysReady() {
    return false;
  }

  /**
   * Cuts a batch and hands over its records in offset order. Batches come in rising order, with
   * gaps only where {@link Cut#nextBatch} allowed them.
   *
   * @param from the end of the partition's last cut
   * @throws InputLostException to stop the job; any other failure is tried again by a recovery
   */
  Cut read(long batch, Position from, RecordSink into) throws IOException;

  /**
   * Hands over the records of a past cut again. May block. All such calls come before the first
   * {@link #read}, and do not move the reader.
   */
  void reread(Position from, Position to, RecordSink into) throws IOException;

  @Override
  default void close() throws IOException {}
}
