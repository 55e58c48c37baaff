package takt.server.node;

import takt.runtime.disk.StateRoom;

/** Decides how long a full heap may wait for state to go to disk. Only lanes can move it there. */
final class Reprieves {
  /** How often in a row the lanes may look at their memory without freeing any. */
  private static final int MOST_IN_VAIN = 10;

  /** A lane that is stuck in a job's code never looks. */
  private static final long MOST_WAIT_MS = 30_000;

  private final StateRoom room;
  private int inVain;
  private long looks;
  private long leastBytes = Long.MAX_VALUE;
  private long shrunkAtMs;

  Reprieves(StateRoom room) {
    this.room = room;
  }

  void heapHasRoom() {
    leastBytes = Long.MAX_VALUE;
  }

  /** Hears that a collection has left the heap full, and returns whether to wait no longer. */
  boolean areUsedUp(long nowMs) {
    if (room.memoryBytes() < leastBytes) {
      leastBytes = room.memoryBytes();
      shrunkAtMs = nowMs;
      inVain = 0;
    } else if (room.looks() != looks) {
      inVain++;
    }
    looks = room.looks();
    return inVain > MOST_IN_VAIN || nowMs - shrunkAtMs > MOST_WAIT_MS;
  }
}
