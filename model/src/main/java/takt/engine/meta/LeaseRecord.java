package takt.engine.meta;

import takt.base.StoredFormat;

/**
 * What the leader writes several times a second, to show that it lives.
 *
 * @param reach how many workers it can talk with, or {@link #MOST} if that is half of them or more
 */
public record LeaseRecord(Leader leader, int reach) {
  public static final StoredFormat<LeaseRecord> FORMAT =
      new StoredFormat<>("lease", 1, LeaseRecord.class);

  public static final int MOST = Integer.MAX_VALUE;
}
