package takt.platform.metastore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataFolderTest {
  private final DataTree tree = new DataTree();
  @TempDir Path data;
  private DataFolder folder;

  @BeforeAll
  static void keepLogsSmall() {
    FileTxnLog.setPreallocSize(8 << 10);
  }

  @BeforeEach
  void found() throws IOException {
    DataFolder.check(data);
    folder = new DataFolder(data.toFile());
  }

  @AfterEach
  void close() throws IOException {
    folder.close();
  }

  /**
   * A new leader saves its tree again, unsynced. ZooKeeper syncs what it does not write in place.
   */
  @Test
  void aSnapshotIsNeverWrittenOverTheOneBefore() throws IOException {
    Path snapshot = snapshot();
    Path before = Files.createLink(data.resolve("before"), snapshot);

    assertThat(snapshot()).isEqualTo(snapshot);
    assertThat(Files.isSameFile(before, snapshot)).isFalse();
  }

  @Test
  void aDamagedSnapshotIsPassedOverWhereTheLogCoversIt() throws IOException {
    write(1, 1, 5, true);
    Files.write(snapshot(), new byte[100]);
    write(2, 1, 5, true);

    DataFolder.check(data);
    assertThat(folder.lastAppended()).isEqualTo(ZxidUtils.makeZxid(2, 5));
  }

  /** What a leader sends in a snapshot is in no log. */
  @ParameterizedTest
  @CsvSource({"1, 9", "2, 1"})
  void aDamagedSnapshotThatAloneHoldsSomeWritesIsRefused(int nextEpoch, int next)
      throws IOException {
    write(1, 1, 5, true);
    write(1, 6, 8, false);
    Path snapshot = snapshot();
    write(nextEpoch, next, next + 3, true);
    DataFolder.check(data);

    Files.write(snapshot, new byte[100]);
    assertZooKeeperLosesWritesAndTheCheckRefuses();
  }

  @ParameterizedTest
  @CsvSource({"1, 6", "2, 1"})
  void aLogThatBreaksOffBeforeTheNextIsRefused(int nextEpoch, int next) throws IOException {
    write(1, 1, 5, true);
    write(nextEpoch, next, next + 3, true);
    DataFolder.check(data);

    Path log = data.resolve("version-2/log.100000001");
    String bytes = Files.readString(log, ISO_8859_1);
    int fourth = bytes.indexOf("/1-4");
    Files.writeString(log, bytes.substring(0, fourth), ISO_8859_1);
    assertZooKeeperLosesWritesAndTheCheckRefuses();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1", "2, ''", "x, 2"})
  void epochsThatCannotBeRightAreRefused(String current, String accepted) throws IOException {
    write(2, 1, 1, true);
    storeEpochs("2", "3");
    DataFolder.check(data);

    storeEpochs(current, accepted);
    assertThatThrownBy(() -> DataFolder.check(data)).isInstanceOf(IOException.class);
  }

  private void assertZooKeeperLosesWritesAndTheCheckRefuses() throws IOException {
    DataTree loaded = new DataTree();
    FileTxnSnapLog plain = new FileTxnSnapLog(data.toFile(), data.toFile());
    long zxid = plain.restore(loaded, new ConcurrentHashMap<>(), (header, write, digest) -> {});
    plain.close();

    assertThat(zxid).isEqualTo(tree.lastProcessedZxid);
    assertThat(loaded.getNodeCount()).isLessThan(tree.getNodeCount());
    assertThatThrownBy(() -> DataFolder.check(data)).hasMessageContaining("writes are missing");
  }

  private void storeEpochs(String current, String accepted) throws IOException {
    Files.writeString(data.resolve("version-2/currentEpoch"), current);
    Files.writeString(data.resolve("version-2/acceptedEpoch"), accepted);
  }

  private Path snapshot() throws IOException {
    return folder.save(tree, new ConcurrentHashMap<>(), false).toPath();
  }

  private void write(int epoch, int first, int last, boolean logged) throws IOException {
    for (int count = first; count <= last; count++) {
      int type = ZooDefs.OpCode.create;
      var header = new TxnHeader(1, count, ZxidUtils.makeZxid(epoch, count), 0, type);
      var create =
          new CreateTxn(
              "/" + epoch + "-" + count, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
      tree.processTxn(header, create);
      if (logged) {
        Request request = new Request(1, count, type, header, create, header.getZxid());
        request.setTxnDigest(new TxnDigest(2, tree.getTreeDigest()));
        folder.append(request);
      }
    }
    folder.commit();
    folder.rollLog();
  }
}
