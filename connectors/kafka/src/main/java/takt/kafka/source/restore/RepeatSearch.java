package takt.kafka.source.restore;

import java.util.Arrays;

/**
 * Finds a range of one partition's records that comes twice in a row, as a mirror writes it when it
 * starts again from its stored progress. A range within one millisecond does not count, since
 * producers send such records too. It keeps 8 bytes of each record, and its caller bounds those.
 */
final class RepeatSearch {
  /** Any one record of a range is enough to find it, so records may take each other's slots. */
  private static final int SLOTS = 1 << 20;

  private final int[] latestOfSlot = new int[SLOTS];
  private long[] hashes = new long[1_024];
  private int count;
  private long lastTimeMs;

  /** The index of the last record whose timestamp is not that of the record before. */
  private int timeChangedAt;

  /** The last {@link #repeated} records each equal the one that came this many earlier. */
  private int period;

  private int repeated;

  /** Takes the next record, and returns whether that completes a repeat. */
  boolean add(long timeMs, long checksum) {
    long hash = checksum + timeMs * 0x9E3779B97F4A7C15L;
    hashes = count == hashes.length ? Arrays.copyOf(hashes, 2 * count) : hashes;
    int at = count++;
    hashes[at] = hash;
    timeChangedAt = timeMs == lastTimeMs ? timeChangedAt : at;
    lastTimeMs = timeMs;
    int slot = Long.hashCode(hash) & (SLOTS - 1);
    if (repeated > 0 && hashes[at - period] == hash) {
      repeated++;
    } else {
      period = at - latestOfSlot[slot];
      repeated = 0;
      while (repeated < Math.min(period, count - period)
          && hashes[at - repeated] == hashes[at - repeated - period]) {
        repeated++;
      }
    }
    latestOfSlot[slot] = at;
    return repeated >= period && isInRepeat();
  }

  /** Whether the last records begin a repeat, which is all that a mirror has if it ends there. */
  boolean isInRepeat() {
    return repeated > 0 && timeChangedAt >= count - period;
  }
}
