package takt.store.placement;

/**
 * Gives every set of seats to one side, by its seats' numbers alone. A key group's shelf has either
 * a set of its own side as its holders, or more holders than copies. So as many lost disks as there
 * are copies take all copies of a chunk on one side at most, under whichever rosters the chunks
 * were stored.
 *
 * <p>Stored blocks rely on this function, so it must never change.
 */
final class Sides {
  private Sides() {}

  /** The side of the first n seats: the sum of their colours, modulo 2. */
  static int of(int[] seats, int n) {
    int side = 0;
    for (int i = 0; i < n; i++) {
      side ^= colour(seats[i]);
    }
    return side;
  }

  /**
   * 0 or 1. The seats 2i and 2i + 1 differ, so a small cluster has both colours. Which is which is
   * hashed, so a column of the grid has both too, whatever its width.
   */
  static int colour(int seat) {
    return (int) (BlockPlacement.weight(0, seat / 2) >>> 63) ^ (seat % 2);
  }
}
