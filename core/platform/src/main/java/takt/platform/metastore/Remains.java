package takt.platform.metastore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What can still be told of a folder that cannot be read whole. */
record Remains(MemberProgress progress, HistoryOrigin origin) {
  static final Remains NONE = new Remains(MemberProgress.NONE, HistoryOrigin.BLANK);

  private static final Logger LOG = LoggerFactory.getLogger(Remains.class);

  static Remains of(Path data, String root) throws IOException {
    Path folder = data.resolve(DataFolder.FILES);
    long zxid;
    try (Stream<Path> files = Files.list(folder)) {
      // A log is named before its first write is synced, so that one may never have been confirmed.
      zxid =
          files
              .filter(file -> file.getFileName().toString().startsWith("snapshot."))
              .mapToLong(LogFile::zxidInName)
              .reduce(0, Math::max);
    }
    DataTree tree = new MemberTree();
    try {
      zxid = Math.max(zxid, LogFile.lastZxidIn(folder));
      DataFolder.check(data, tree);
    } catch (IOException | RuntimeException e) {
      LOG.debug("Read {} as far as it goes", data, e);
    }
    // A snapshot that is named after an epoch's start has no more than all who joined that epoch.
    long write = ZxidUtils.getCounterFromZxid(zxid) == 0 ? 0 : zxid;
    return new Remains(
        new MemberProgress(ZxidUtils.getEpochFromZxid(zxid), write), HistoryOrigin.of(tree, root));
  }
}
