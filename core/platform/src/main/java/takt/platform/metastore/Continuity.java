package takt.platform.metastore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog.PlayBackListener;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * Proves that each write which is read into a tree follows the one before. ZooKeeper passes over a
 * snapshot or a log that it cannot read, and goes on with whatever follows. The member would then
 * claim the newest write, and lack earlier ones.
 *
 * <p>Within an epoch, zxids count up. An epoch's first write opens a log, whose header names the
 * write before. Earlier releases left that out, and there the tree's digest decides.
 */
final class Continuity implements PlayBackListener {
  /** A log ends in refused writes of a new epoch, and nothing shows what they follow. */
  static final class Unproven extends IOException {
    private static final long serialVersionUID = 1;

    /** The last write that is known to follow all before it. */
    final long lastProven;

    Unproven(long lastProven) {
      super("writes may be missing after zxid 0x" + Long.toHexString(lastProven));
      this.lastProven = lastProven;
    }
  }

  private final Path folder;
  private final DataTree tree;
  private final PlayBackListener next;

  /** Whether the tree has run, and so may be named after an epoch that it led without a write. */
  private final boolean live;

  private long last;
  private OptionalLong holeAfter = OptionalLong.empty();
  private OptionalLong doubtAfter = OptionalLong.empty();

  Continuity(Path folder, DataTree tree, boolean live, PlayBackListener next) {
    this.folder = folder;
    this.tree = tree;
    this.live = live;
    this.next = next;
    last = tree.lastProcessedZxid;
  }

  @Override
  public void onTxnLoaded(TxnHeader header, Record write, TxnDigest digest) {
    long zxid = header.getZxid();
    if (holeAfter.isEmpty() && zxid > last + 1) {
      jumpTo(zxid);
    }
    // A refused write has no digest, and one within an earlier release's snapshot a useless one.
    if (doubtAfter.isPresent() && digest != null && tree.getDigestFromLoadedSnapshot() == null) {
      if (!tree.compareDigest(header, write, digest)) {
        holeAfter = doubtAfter;
      }
      doubtAfter = OptionalLong.empty();
    }
    last = Math.max(last, zxid);
    if (holeAfter.isEmpty()) {
      next.onTxnLoaded(header, write, digest);
    }
  }

  /** Once all is read, throws unless the tree is the result of all writes up to its zxid. */
  void require() throws IOException {
    if (holeAfter.isPresent()) {
      throw new IOException(
          "writes are missing after zxid 0x" + Long.toHexString(holeAfter.getAsLong()));
    }
    DataTree.ZxidDigest snapshotEnd = tree.getDigestFromLoadedSnapshot();
    if (snapshotEnd != null) {
      throw new IOException(
          "writes are missing up to zxid 0x%x, of which the snapshot has only a part"
              .formatted(snapshotEnd.getZxid()));
    }
    if (doubtAfter.isPresent()) {
      throw new Unproven(doubtAfter.getAsLong());
    }
  }

  private void jumpTo(long zxid) {
    if (ZxidUtils.getCounterFromZxid(zxid) != 1) {
      holeAfter = OptionalLong.of(last);
      return;
    }
    OptionalLong link = LogFile.linkOf(folder, zxid);
    if (link.isEmpty()) {
      doubtAfter = OptionalLong.of(doubtAfter.orElse(last));
    } else if (link.getAsLong() > last || (link.getAsLong() < last && !mayBeAheadOfLinks())) {
      holeAfter = OptionalLong.of(last);
    }
  }

  /** A snapshot of a tree that led without a write is named after that epoch's start too. */
  private boolean mayBeAheadOfLinks() {
    return live || ZxidUtils.getCounterFromZxid(last) == 0;
  }
}
