package takt.engine.meta;

import java.util.List;
import java.util.stream.Stream;
import takt.base.Since;
import takt.base.StoredFormat;

/**
 * What the leader writes several times a second, to show that it lives.
 *
 * @param reach how many workers it can talk with, or {@link #MOST} if that is half of them or more
 * @param earlier the last leases of the leaders before, oldest first
 */
public record LeaseRecord(
    Leader leader, int reach, @Since(2) List<Mark> earlier, @Since(2) ClockJumps jumps) {
  public static final StoredFormat<LeaseRecord> FORMAT =
      new StoredFormat<>("lease", 2, LeaseRecord.class);

  public static final int MOST = Integer.MAX_VALUE;

  /** Past this many, the oldest is forgotten. */
  public static final int EARLIER_KEPT = 1024;

  /** Releases up to 0.4.0 kept this many, so a list as long may lack leaders of their time. */
  private static final int ONCE_KEPT = 16;

  /** One write of the lease: the entry's version, and the token of the leader that made it. */
  public record Mark(int version, long token) {}

  /** This record's mark, as the entry has it at a version. */
  public Mark markAt(int version) {
    return new Mark(version, leader.token());
  }

  /** What a new leader lists as earlier, when it replaces this record at a version. */
  public List<Mark> earlierAfter(int version) {
    return marks(version).skip(Math.max(0, earlier.size() + 1 - EARLIER_KEPT)).toList();
  }

  /**
   * Whether this record, at a version, comes after a write or is it. A metastore that was put back
   * from a copy reaches the same versions again, but under another leader. Versions wrap around.
   */
  public boolean follows(Mark seen, int version) {
    return (mayPrecedeTheList(seen) && !hasForgotten(seen))
        || marks(version)
            .filter(last -> seen.version() - last.version() <= 0)
            .limit(1)
            .anyMatch(last -> last.token() == seen.token());
  }

  /** Whether a write lies too many leaders back to tell if this record follows it. */
  public boolean hasForgotten(Mark seen) {
    return earlier.size() >= EARLIER_KEPT && mayPrecedeTheList(seen);
  }

  private boolean mayPrecedeTheList(Mark seen) {
    return earlier.size() >= ONCE_KEPT
        && seen.version() - earlier.get(0).version() <= 0
        && seen.token() != earlier.get(0).token();
  }

  private Stream<Mark> marks(int version) {
    return Stream.concat(earlier.stream(), Stream.of(markAt(version)));
  }
}
