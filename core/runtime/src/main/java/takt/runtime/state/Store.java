package takt.runtime.state;

import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;

/**
 * One named thing that a lane remembers, split by key group. The methods are those of {@link
 * takt.runtime.Lane}, which {@link LaneState} passes on.
 */
public interface Store {
  StoreShape shape();

  void committed(long batch);

  void undoAfter(long batch);

  /**
   * Starts to save what a key group's batches after {@code since} and up to {@code batch} changed.
   * Later batches may run until the saver is done.
   *
   * @param since -1 to save everything
   * @param tombstones whether to save the keys that were cleared
   */
  Saver save(int group, long since, long batch, boolean tombstones);

  /**
   * Loads all that is left in a chunk.
   *
   * @param stored the shape that the chunk was written with, which this store's may replace
   * @param batch as given to {@link #save}
   */
  void restore(int group, StoreShape stored, long batch, ByteReader chunk);

  void drop(int group);

  long bytes(int group);

  /** Saves one key group, a little at a time. */
  interface Saver {
    /** Does some tens of microseconds of work, or reads one run. Returns whether more is left. */
    boolean next(ByteWriter out);

    /** Gives up before the end. */
    default void abandon() {}
  }
}
