package takt.reference;

/**
 * Rows of longs by a key that is not negative, all zero at first. A map of objects would need
 * several times the memory, and the largest checks hold 200 million rows.
 *
 * <p>Keys are spread over shards that share nothing, so different threads may use different shards.
 */
final class LongTable {
  static final int SHARDS = 4096;

  private static final double MAX_LOAD = 0.8;
  private static final double GROWTH = 1.25;

  /** Open addressing. A slot is the complement of its key, which is never 0, and then its row. */
  static final class Shard {
    private final int stride;
    private int slots = 4;
    private int used;
    long[] cells;

    private Shard(int width) {
      stride = width + 1;
      cells = new long[slots * stride];
    }

    /** Where the key's row starts in {@link #cells}, which this call may replace. */
    int row(long key) {
      if (used + 1 > slots * MAX_LOAD) {
        grow();
      }
      int at = slotOf(key);
      if (cells[at] == 0) {
        cells[at] = ~key;
        used++;
      }
      return at + 1;
    }

    private int home(long key) {
      return (int) (((hash(key) >>> 32) * slots) >>> 32) * stride;
    }

    private int slotOf(long key) {
      int at = home(key);
      while (cells[at] != 0 && cells[at] != ~key) {
        at = at + stride == cells.length ? 0 : at + stride;
      }
      return at;
    }

    private void grow() {
      long[] old = cells;
      slots = (int) (slots * GROWTH) + 2;
      cells = new long[Math.multiplyExact(slots, stride)];
      for (int at = 0; at < old.length; at += stride) {
        if (old[at] != 0) {
          System.arraycopy(old, at, cells, slotOf(~old[at]), stride);
        }
      }
    }
  }

  private final Shard[] shards = new Shard[SHARDS];

  LongTable(int width) {
    for (int i = 0; i < SHARDS; i++) {
      shards[i] = new Shard(width);
    }
  }

  static int shardIndex(long key) {
    return (int) hash(key) & (SHARDS - 1);
  }

  Shard shard(long key) {
    return shards[shardIndex(key)];
  }

  /**
   * Reads where a key's row is likely to be, to get it into the cache. The result means nothing.
   */
  long warm(long key) {
    Shard shard = shard(key);
    int at = shard.home(key);
    return shard.cells[at] + shard.cells[at + shard.stride - 1];
  }

  private static long hash(long key) {
    long bits = (key ^ (key >>> 33)) * 0xFF51AFD7ED558CCDL;
    bits = (bits ^ (bits >>> 33)) * 0xC4CEB9FE1A85EC53L;
    return bits ^ (bits >>> 33);
  }
}
