package takt.platform.metastore;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.DigestCalculator;
import org.apache.zookeeper.server.NodeHashMapImpl;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's tree, which is always the result of exactly the writes up to its zxid. ZooKeeper's
 * own snapshots take in parts of later writes, and are right only once those are applied again.
 */
final class MemberTree extends DataTree {
  /** More than a second's worth of writes. Older digests are overwritten. */
  private static final int DIGESTS_KEPT = 1 << 14;

  private final long[] zxids = new long[DIGESTS_KEPT];
  private final long[] digests = new long[DIGESTS_KEPT];
  private Map<String, DataNode> visited = new LinkedHashMap<>();
  private volatile boolean replaced;
  private final Consumer<IOException> onDamage;

  /** A tree that is only loaded, to check a folder. */
  MemberTree() {
    this(damage -> {});
  }

  MemberTree(Consumer<IOException> onDamage) {
    this.onDamage = onDamage;
  }

  /**
   * Refuses an entry that has changed since it was written or loaded, as in bad memory. ZooKeeper
   * gets each entry here before it answers from it, checks a write against it, or copies it.
   */
  @Override
  public @Nullable DataNode getNode(String path) {
    DataNode entry = super.getNode(path);
    if (entry != null && !matchesItsDigest(path, entry)) {
      IOException damage = new IOException("the entry '" + path + "' has changed in memory");
      onDamage.accept(damage);
      throw new UncheckedIOException(damage);
    }
    return entry;
  }

  @Override
  public byte[] getData(String path, Stat stat, Watcher watcher) throws NoNodeException {
    var unused = getNode(path);
    return super.getData(path, stat, watcher);
  }

  @Override
  public Stat statNode(String path, Watcher watcher) throws NoNodeException {
    var unused = getNode(path);
    return super.statNode(path, watcher);
  }

  private static boolean matchesItsDigest(String path, DataNode entry) {
    synchronized (entry) {
      if (!entry.isDigestCached()) {
        return true; // It is just being made, or is one of ZooKeeper's own.
      }
      // ZooKeeper takes a digest only when an entry is put in a map.
      DataNode copy = new DataNode(entry.getData(), 0L, entry.stat);
      new NodeHashMapImpl(new DigestCalculator()).put(path, copy);
      return copy.getDigest() == entry.getDigest();
    }
  }

  @Override
  public synchronized ProcessTxnResult processTxn(TxnHeader header, Record txn, TxnDigest digest) {
    return has(header) ? new ProcessTxnResult() : super.processTxn(header, txn, digest);
  }

  @Override
  public synchronized ProcessTxnResult processTxn(TxnHeader header, Record txn) {
    if (has(header)) {
      return new ProcessTxnResult();
    }
    noteDigest();
    return super.processTxn(header, txn);
  }

  /** The digest that the tree had after a write, or 0 if that is to come or long past. */
  synchronized long digestAt(long zxid) {
    noteDigest();
    int slot = slotOf(zxid);
    return zxid > 0 && zxids[slot] == zxid ? digests[slot] : 0;
  }

  /** A tree that can only be serialized, as this one is now. It shares the entries' bytes. */
  synchronized DataTree frozen() throws IOException {
    serializeNodes(BinaryOutputArchive.getArchive(OutputStream.nullOutputStream()));
    Map<String, DataNode> entries = visited;
    visited = new LinkedHashMap<>();
    DataTree frozen =
        new DataTree() {
          @Override
          public void serialize(OutputArchive out, String tag) throws IOException {
            MemberTree.this.serializeAcls(out); // These are only ever added to.
            for (Map.Entry<String, DataNode> entry : entries.entrySet()) {
              serializeNodeData(out, entry.getKey(), entry.getValue());
            }
            out.writeString("/", "path");
          }
        };
    frozen.lastProcessedZxid = lastProcessedZxid;
    return frozen;
  }

  /** Gets a copy of each entry, parents first. */
  @Override
  public synchronized void serializeNodeData(OutputArchive out, String path, DataNode copy) {
    visited.put(path, copy);
  }

  /** Notes that the member has given this tree up, so that no late thread stores it. */
  void replace() {
    replaced = true;
  }

  boolean isReplaced() {
    return replaced;
  }

  private boolean has(TxnHeader write) {
    return write.getZxid() <= lastProcessedZxid;
  }

  private void noteDigest() {
    long zxid = lastProcessedZxid;
    zxids[slotOf(zxid)] = zxid;
    digests[slotOf(zxid)] = getTreeDigest();
  }

  private static int slotOf(long zxid) {
    return (int) zxid & (DIGESTS_KEPT - 1);
  }
}
