package takt.platform.metastore;

import java.util.Comparator;

/** How far a member's history reaches, ordered as ZooKeeper's election orders it. */
record MemberProgress(long epoch, long zxid) implements Comparable<MemberProgress> {
  static final MemberProgress NONE = new MemberProgress(0, 0);

  private static final Comparator<MemberProgress> ORDER =
      Comparator.comparingLong(MemberProgress::epoch).thenComparingLong(MemberProgress::zxid);

  @Override
  public int compareTo(MemberProgress other) {
    return ORDER.compare(this, other);
  }

  boolean reaches(MemberProgress other) {
    return compareTo(other) >= 0;
  }

  @Override
  public String toString() {
    return "epoch " + epoch + ", zxid 0x" + Long.toHexString(zxid);
  }
}
