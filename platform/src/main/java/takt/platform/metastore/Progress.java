package takt.platform.metastore;

import java.util.Comparator;

/** How far a member's history reaches, ordered as ZooKeeper's election orders it. */
record Progress(long epoch, long zxid) implements Comparable<Progress> {
  static final Progress NONE = new Progress(0, 0);

  private static final Comparator<Progress> ORDER =
      Comparator.comparingLong(Progress::epoch).thenComparingLong(Progress::zxid);

  @Override
  public int compareTo(Progress other) {
    return ORDER.compare(this, other);
  }

  boolean reaches(Progress other) {
    return compareTo(other) >= 0;
  }

  @Override
  public String toString() {
    return "epoch " + epoch + ", zxid 0x" + Long.toHexString(zxid);
  }
}
