package takt.engine.coordinator.balance;

/** What the coordinator may do for a job at the cost of work. {@link Lag#allows} says when. */
public enum Remedy {
  /** Have many workers join as partners at once. */
  JOIN_MANY,
  /** Have a few join. */
  JOIN_FEW,
  /** Keep half of the workers for a second copy. */
  RESERVE_HALF,
  /** Do without a second copy until there is room for it. */
  GIVE_PAIRS_UP,
  /** Take the key groups of a worker that is starved or not needed. */
  RELEASE_WORKER,
  /** Leave out a worker that is slow. */
  EVICT_SLOW_WORKER,
  /** Take a worker for dead whose whole process may only pause, as overloaded ones do. */
  EVICT_SILENT_WORKER,
  /** Take in spares, whose cold code first takes more time than it gives. */
  INVITE_SPARES,
  /** Move key groups with no copy ahead, and whatever batches that makes late. */
  MOVE_AT_ONCE
}
