package takt.platform.metastore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.ErrorTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataFolderTest {
  private static final int PADDING_BYTES = 32 << 10;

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
  void eachSnapshotMakesRoomForItself() throws IOException {
    for (int count = 1; count <= 8; count++) {
      write(1, count, count, true);
      snapshot();
    }
    assertThat(data.resolve("version-2").toFile().list((dir, name) -> name.startsWith("snapshot")))
        .hasSize(3);
    DataFolder.check(data);
  }

  @Test
  void aDamagedSnapshotIsPassedOverWhereTheLogCoversIt() throws IOException {
    write(1, 1, 5, true);
    Files.write(snapshot(), new byte[100]);
    write(2, 1, 5, true);

    DataFolder.check(data);
    assertThat(folder.lastStored()).isEqualTo(ZxidUtils.makeZxid(2, 5));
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

  /** An epoch usually begins with a refused write, which has no digest. */
  @Test
  void aLostLogBeforeAnEpochThatOpensWithoutADigestIsRefused() throws IOException {
    write(1, 1, 5, true);
    write(1, 6, 8, true);
    int type = ZooDefs.OpCode.error;
    var header = new TxnHeader(1, 0, ZxidUtils.makeZxid(2, 1), 0, type);
    folder.append(new Request(1, 0, type, header, new ErrorTxn(-110), header.getZxid()));
    write(2, 2, 5, true);
    DataFolder.check(data);

    Files.delete(data.resolve("version-2/log.100000006"));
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

  @ParameterizedTest
  @CsvSource({"1, 1", "5, 5", "4, 5"})
  void writesThatAPowerLossToreAreCutOff(int torn, int last) throws IOException {
    write(1, 1, last, true);
    overwriteInLog(torn, (byte) 0);
    assertThatThrownBy(() -> DataFolder.check(data)).isInstanceOf(IOException.class);

    DataFolder.checkOrMend(data);
    DataTree read = new DataTree();
    DataFolder.check(data, read);
    assertThat(read.getNodeCount()).isEqualTo(new DataTree().getNodeCount() + torn - 1);
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 5", "2, 0, 9"})
  void damageToWhatWasSyncedIsKeptAndSaysHowFarTheLogReached(int damaged, byte with, int last)
      throws IOException {
    write(1, 1, last, true);
    byte[] log = overwriteInLog(damaged, with);

    assertThatThrownBy(() -> DataFolder.checkOrMend(data)).isInstanceOf(IOException.class);
    assertThat(Remains.of(data, "/takt").progress())
        .isEqualTo(new MemberProgress(1, ZxidUtils.makeZxid(1, last)));
    assertThat(data.resolve("version-2/log.100000001")).hasBinaryContent(log);
  }

  /** It may have been confirmed, so another member must have it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aLastWriteWithAnyWrongBitIsKeptAndCounts(int last) throws IOException {
    write(1, 1, last, true);
    long zxid = ZxidUtils.makeZxid(1, last);
    Path files = data.resolve("version-2");
    int sizeBytes = LogFile.recordsFrom(files, zxid, 1).lastEntry().getValue().length;
    byte[] log = logUpToItsPadding();
    int end = log.length - PADDING_BYTES;
    for (int at = end - sizeBytes;
        at < end;
        at += at < end - sizeBytes + 50 || at > end - 50 ? 1 : 47) {
      for (int bit : new int[] {0x01, 0x40, 0x80}) {
        log[at] ^= (byte) bit;
        Files.write(files.resolve("log.100000001"), log);
        assertThatThrownBy(() -> DataFolder.checkOrMend(data), "byte %d", end - at)
            .isInstanceOfAny(IOException.class, RuntimeException.class);
        assertThat(files.resolve("log.100000001")).hasBinaryContent(log);
        assertThat(Remains.of(data, "/takt").progress()).isEqualTo(new MemberProgress(1, zxid));
        log[at] ^= (byte) bit;
      }
    }
  }

  /** A process that is killed between two calls of {@code write} stops within a sector. */
  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "700, true", "700, false", "1250, true"})
  void aLastWriteWithoutItsEndIsCutOff(int lacksBytes, boolean isPadded) throws IOException {
    write(1, 1, 5, true);
    byte[] log = logUpToItsPadding();
    byte[] written = Arrays.copyOf(log, log.length - PADDING_BYTES - lacksBytes);
    Files.write(
        data.resolve("version-2/log.100000001"),
        isPadded ? Arrays.copyOf(written, log.length) : written);

    DataFolder.checkOrMend(data);
    assertThat(DataFolder.check(data)).isEqualTo(ZxidUtils.makeZxid(1, 4));
  }

  private byte[] logUpToItsPadding() throws IOException {
    byte[] log = Files.readAllBytes(data.resolve("version-2/log.100000001"));
    return Arrays.copyOf(log, new String(log, ISO_8859_1).lastIndexOf('B') + 1 + PADDING_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"1, 7, 1, 8", "1, 8, 2, 3", "2, 1, 2, 3"})
  void aDamagedFoldersLastWritesGoToAMemberThatLacksThem(
      int epoch, int count, int ownEpoch, int last, @TempDir Path other) throws IOException {
    write(1, 1, 8, true);
    write(2, 1, 3, true);
    storeEpochs("" + ownEpoch, "2");
    long zxid = ZxidUtils.makeZxid(epoch, count);
    PathUtils.copyDirectory(data, other);
    LogFile.discardAfter(other.resolve("version-2"), zxid);
    overwriteInLog(4, (byte) 1);

    LogTail tail =
        LogTail.after(new MemberProgress(ownEpoch, zxid), data.resolve("version-2")).orElseThrow();
    assertThat(new LogTail(tail.writes().get(0), tail.writes()).addTo(other)).isFalse();
    assertThat(tail.addTo(other)).isTrue();
    assertThat(DataFolder.check(other)).isEqualTo(ZxidUtils.makeZxid(ownEpoch, last));
    assertThat(tail.addTo(other)).isFalse();
  }

  @Test
  void noWritesAreOfferedAcrossDamageOrAHole() throws IOException {
    write(1, 1, 5, true);
    write(1, 6, 8, false);
    snapshot();
    write(2, 1, 3, true);
    overwriteInLog(4, (byte) 1);
    Path files = data.resolve("version-2");

    assertThat(LogTail.after(new MemberProgress(1, ZxidUtils.makeZxid(1, 2)), files))
        .hasValueSatisfying(tail -> assertThat(tail.writes()).hasSize(1));
    assertThat(LogTail.after(new MemberProgress(1, ZxidUtils.makeZxid(1, 3)), files)).isEmpty();
    assertThat(LogTail.after(new MemberProgress(2, ZxidUtils.makeZxid(1, 5)), files)).isEmpty();
  }

  /** Fills one sector in the middle of a write. */
  private byte[] overwriteInLog(int write, byte with) throws IOException {
    Path log = data.resolve("version-2/log.100000001");
    byte[] bytes = Files.readAllBytes(log);
    int sector = (new String(bytes, ISO_8859_1).indexOf("/1-" + write) / 512 + 1) * 512;
    Arrays.fill(bytes, sector, sector + 512, with);
    Files.write(log, bytes);
    return bytes;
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
      var header = new TxnHeader(1, count, ZxidUtils.makeZxid(epoch, count), 500L * count, type);
      var create =
          new CreateTxn(
              "/" + epoch + "-" + count,
              "x".repeat(1200).getBytes(ISO_8859_1),
              ZooDefs.Ids.OPEN_ACL_UNSAFE,
              false,
              -1);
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
