package takt.runtime.broadcast;

import takt.runtime.JobFailedException;
import takt.runtime.codec.Codec;
import takt.runtime.state.StoreShape;

/** How a broadcast table's rows are stored and sent. */
public record TableShape(StoreShape store, Codec key, Codec row) {
  /** Every lane holds the table, and gets all of it again at the start of each attempt. */
  private static final int MAX_MIB = 16;

  void requireSmall(long words) {
    if (words * Long.BYTES > (long) MAX_MIB << 20) {
      throw new JobFailedException(
          ("The broadcast table '%s' has more than %d MiB of keys and rows; keep fewer fields or"
                  + " rows, or key both streams and use connect")
              .formatted(store.name(), MAX_MIB));
    }
  }
}
