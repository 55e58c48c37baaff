package takt.engine.coordinator.balance;

/** What the coordinator may do for a job at the cost of work. {@link Lag#allows} says when. */
public enum Remedy {
  /** Start or repair a second twin. */
  START_TWIN,
  /** Let a second twin go on loading its state. */
  LOAD_TWIN,
  /** Keep half of the workers for a second twin. */
  RESERVE_HALF,
  /** Do without a second copy until there is room for it. */
  GIVE_TWINS_UP,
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
