package takt.platform.metastore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import takt.platform.PrivateFiles;

/**
 * The files that name a member's epochs. An election goes by the current epoch first, so a member
 * that kept it and lost the history that goes with it would beat those that have all. An empty file
 * named {@code joined-EPOCH-ZXID} therefore says how far the history reached.
 */
record EpochFiles(Path folder) {
  private static final String JOINED = "joined-";

  /** Comes before the epoch is made the current one. */
  void noteJoining(long epoch, long zxid) throws IOException {
    Files.write(folder.resolve(nameOf(epoch, zxid)), new byte[0]);
  }

  /** Comes after that is synced. */
  void forgetAllBut(long epoch, long zxid) throws IOException {
    for (String name : namesWith(JOINED)) {
      if (!name.equals(nameOf(epoch, zxid))) {
        Files.delete(folder.resolve(name));
      }
    }
  }

  /** Throws unless the epochs fit a history that ends at this zxid. */
  void check(long zxid) throws IOException {
    long ofHistory = ZxidUtils.getEpochFromZxid(zxid);
    long current = current(zxid);
    long accepted = read(QuorumPeer.ACCEPTED_EPOCH_FILENAME, ofHistory);
    // A crash while the epoch was being raised leaves this file, and ZooKeeper goes on from it.
    long raised = current < ofHistory ? read("currentEpoch.tmp", current) : current;
    // ZooKeeper would only exit at these, at every start.
    if (raised < ofHistory || accepted < raised) {
      throw new IOException(
          "the epochs do not fit: %d in the log, %d current and %d accepted"
              .formatted(ofHistory, current, accepted));
    }
    for (String name : namesWith(prefixOf(raised))) {
      long reached = Long.parseLong(name.substring(prefixOf(raised).length()), 16);
      if (zxid < reached) {
        throw new IOException(
            "writes are missing after zxid 0x%x: the history had reached 0x%x"
                .formatted(zxid, reached));
      }
    }
  }

  /** The current epoch, beside a history that ends at this zxid. */
  long current(long zxid) throws IOException {
    return read(QuorumPeer.CURRENT_EPOCH_FILENAME, ZxidUtils.getEpochFromZxid(zxid));
  }

  /** Gives up a current epoch that no file vouches for. The member then has an old disk. */
  void lowerIfUnproven(long zxid) throws IOException {
    long current = current(zxid);
    if (current > ZxidUtils.getEpochFromZxid(zxid) && namesWith(prefixOf(current)).isEmpty()) {
      // ZooKeeper then takes the history's.
      Files.delete(folder.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME));
      PrivateFiles.sync(folder);
    }
  }

  private static String nameOf(long epoch, long zxid) {
    return prefixOf(epoch) + Long.toHexString(zxid);
  }

  private static String prefixOf(long epoch) {
    return JOINED + epoch + "-";
  }

  private List<String> namesWith(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> "" + file.getFileName()).filter(n -> n.startsWith(prefix)).toList();
    }
  }

  private long read(String name, long unlessStored) throws IOException {
    Path file = folder.resolve(name);
    try {
      return Files.exists(file) ? Long.parseLong(Files.readString(file)) : unlessStored;
    } catch (NumberFormatException e) {
      throw new IOException(file + " holds no number", e);
    }
  }
}
