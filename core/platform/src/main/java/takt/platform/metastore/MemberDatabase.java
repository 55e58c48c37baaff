package takt.platform.metastore;

import java.io.IOException;
import org.apache.jute.InputArchive;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.util.SerializeUtils;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * ZooKeeper's database, on a {@link MemberTree}. The copy that a leader sends is exact too, and is
 * followed by its zxid: ZooKeeper announces an earlier one, and sends the writes between again.
 */
final class MemberDatabase extends ZKDatabase {
  private final DataFolder folder;

  /** The zxid of the leader's copy that the tree began as, or 0. */
  private volatile long copiedAt;

  MemberDatabase(DataFolder folder) {
    super(folder);
    this.folder = folder;
  }

  MemberTree tree() {
    return (MemberTree) getDataTree();
  }

  /**
   * Comes before each election. A member that has dropped writes applies the leader's next ones
   * unlogged, for a snapshot that it never takes if that leader goes first.
   */
  void storeUnlogged() throws IOException {
    long zxid = getDataTreeLastProcessedZxid();
    if (zxid > folder.lastStored() && ZxidUtils.getCounterFromZxid(zxid) != 0) {
      folder.save(tree(), getSessionWithTimeOuts(), true);
    }
  }

  @Override
  public DataTree createDataTree() {
    return new MemberTree(damage -> folder.abandon(damage)); // The folder is set later.
  }

  @Override
  public void clear() {
    tree().replace();
    copiedAt = 0;
    super.clear();
  }

  @Override
  public void serializeSnapshot(OutputArchive out) throws IOException {
    DataTree frozen = tree().frozen();
    SerializeUtils.serializeSnapshot(frozen, out, getSessionWithTimeOuts());
    out.writeLong(frozen.lastProcessedZxid, "zxid");
  }

  @Override
  public void deserializeSnapshot(InputArchive in) throws IOException {
    super.deserializeSnapshot(in);
    copiedAt = in.readLong("zxid");
    super.setlastProcessedZxid(copiedAt);
    folder.expectCopy(tree());
  }

  @Override
  public void setlastProcessedZxid(long zxid) {
    super.setlastProcessedZxid(Math.max(zxid, copiedAt));
  }

  /** What is kept for lagging members has no gap, so it begins after the copy. */
  @Override
  public void addCommittedProposal(Request request) {
    if (request.zxid > copiedAt) {
      super.addCommittedProposal(request);
    }
  }
}
