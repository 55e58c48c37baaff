package takt.platform.metastore;

import java.time.Instant;
import java.util.Set;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.jspecify.annotations.Nullable;
import takt.base.ClusterId;

/**
 * Whose history a member has. A log may end in a write that no majority took, so each part counts
 * only once a later write shows that a coordinator has read it.
 *
 * @param foundedAtMs when the first coordinator was elected, or 0. It tells apart the folders of
 *     releases that had no ids
 */
record HistoryOrigin(ClusterId id, long foundedAtMs) {
  /** Of a history that no coordinator has led, and that so has nothing to lose. */
  static final HistoryOrigin BLANK = new HistoryOrigin(ClusterId.NONE, 0);

  /** Reads the entries that {@code docs/formats/metastore.md} names. */
  static HistoryOrigin of(DataTree tree, String root) {
    Stat lease = stat(tree, root + "/lease");
    if (lease == null || lease.getMzxid() == lease.getCzxid()) {
      return BLANK;
    }
    Stat leader = stat(tree, root + "/leader");
    Stat cluster = stat(tree, root + "/cluster");
    ClusterId id = ClusterId.NONE;
    if (cluster != null && leader != null && leader.getMzxid() > cluster.getCzxid()) {
      id =
          children(tree, root + "/cluster").stream()
              .findFirst()
              .flatMap(ClusterId::parse)
              .orElse(ClusterId.NONE);
    }
    return new HistoryOrigin(id, lease.getCtime());
  }

  boolean isBlank() {
    return equals(BLANK);
  }

  boolean conflictsWith(HistoryOrigin other) {
    return !isBlank()
        && !other.isBlank()
        && (foundedAtMs != other.foundedAtMs || id.conflictsWith(other.id));
  }

  @Override
  public String toString() {
    return isBlank()
        ? "no cluster"
        : (id.isKnown() ? "cluster " + id : "a cluster")
            + " (founded "
            + Instant.ofEpochMilli(foundedAtMs)
            + ")";
  }

  private static @Nullable Stat stat(DataTree tree, String path) {
    try {
      return tree.statNode(path, null);
    } catch (KeeperException.NoNodeException e) {
      return null;
    }
  }

  private static Set<String> children(DataTree tree, String path) {
    try {
      return Set.copyOf(tree.getChildren(path, null, null));
    } catch (KeeperException.NoNodeException e) {
      return Set.of();
    }
  }
}
