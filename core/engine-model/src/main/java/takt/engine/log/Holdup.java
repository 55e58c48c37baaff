package takt.engine.log;

import org.jspecify.annotations.Nullable;

/**
 * The longest single step on a batch's way to its commit, which tells users where a late batch lost
 * its time.
 *
 * @param seat the worker where it happened, or -1
 * @param fromSeat the other end, for a link
 */
public record Holdup(Kind kind, long ms, int seat, int fromSeat, int stage) {
  public static final Holdup NONE = new Holdup(Kind.START, 0, -1, -1, 0);

  /** What took the time. */
  public enum Kind {
    /**
     * From the end of the interval until the worker began: a backlog, a pause, or a source that was
     * not ready.
     */
    START,
    /** A stage, with its wait for the lanes. */
    STAGE,
    /** A frame on its way. */
    LINK,
    /** The output's way to two disks. */
    STORE,
    /** The wait for the commit before. */
    METASTORE
  }

  public Holdup max(Holdup other) {
    return other.ms > ms ? other : this;
  }

  /**
   * A late start is not its worker's doing if the batch before waited about as long for the
   * metastore, or for no worker either.
   *
   * @param before null for an attempt's first batch
   */
  public Holdup following(@Nullable Holdup before) {
    boolean isInherited =
        kind == Kind.START && (before == null || (before.seat < 0 && 2 * before.ms >= ms));
    return isInherited ? new Holdup(kind, ms, -1, -1, 0) : this;
  }
}
