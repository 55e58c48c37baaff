package takt.platform.metastore;

import static org.apache.zookeeper.server.util.ZxidUtils.makeZxid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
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

/** A member's database is called as ZooKeeper's server calls it. Write 1:2 makes the entry 1-2. */
class HistoryTest {
  @TempDir Path data;
  private DataFolder folder;
  private ZKDatabase database;

  @BeforeAll
  static void keepLogsSmall() {
    FileTxnLog.setPreallocSize(8 << 10);
  }

  @BeforeEach
  void start() throws IOException {
    folder = new DataFolder(data.toFile());
    database = new MemberDatabase(folder);
    database.loadDataBase();
  }

  @AfterEach
  void stop() throws IOException {
    database.close();
  }

  @Test
  void aLostLogBeforeAnEpochOfRefusedWritesIsRefused() throws IOException {
    write(1, 1, 2);
    write(1, 3, 4);
    refuse(2, 1);
    assertThat(entriesAtAStart()).hasSize(4);

    Files.delete(file("log.100000003"));
    assertThatThrownBy(this::entriesAtAStart).hasMessageContaining("writes are missing");
  }

  @Test
  void aMemberThatLostWhatItJoinedAnEpochWithIsRefused() throws IOException {
    write(1, 1, 2);
    write(1, 3, 4);
    folder.joinEpoch(2, () -> storeEpoch(2));
    assertThat(entriesAtAStart()).hasSize(4);
    assertThat(file("currentEpoch")).hasContent("2");

    Files.delete(file("log.100000003"));
    assertThatThrownBy(this::entriesAtAStart).hasMessageContaining("writes are missing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierReleasesFolderClaimsOnlyWhatItCanProve(boolean logIsLost) throws IOException {
    runAnEarlierRelease();
    write(1, 1, 2);
    write(1, 3, 4);
    refuse(2, 1);
    storeEpoch(3);
    if (logIsLost) {
      Files.delete(file("log.100000003"));
    }

    assertThat(entriesAtAStart()).hasSize(logIsLost ? 2 : 4);
    assertThat(DataFolder.check(data)).isEqualTo(makeZxid(1, logIsLost ? 2 : 4));
    assertThat(file("currentEpoch")).doesNotExist();
  }

  @Test
  void anEarlierReleasesEpochsAreTiedByDigests() throws IOException {
    runAnEarlierRelease();
    write(1, 1, 2);
    write(1, 3, 4);
    refuse(2, 1);
    write(3, 1, 1);
    assertThat(entriesAtAStart()).hasSize(5);

    Files.delete(file("log.100000003"));
    assertThatThrownBy(this::entriesAtAStart).hasMessageContaining("writes are missing");
  }

  @Test
  void anEarlierReleasesSnapshotNeedsTheWritesThatCameWhileItWasTaken() throws IOException {
    runAnEarlierRelease();
    write(1, 1, 2);
    write(1, 3, 4);
    snapshot();
    Files.move(file("snapshot.100000004"), file("snapshot.100000002"));
    assertThat(entriesAtAStart()).hasSize(4);

    Files.delete(file("log.100000003"));
    assertThatThrownBy(this::entriesAtAStart).hasMessageContaining("only a part");
  }

  /** A member that is elected takes a snapshot, before any other has its last writes. */
  @Test
  void writesThatTheLeaderLacksLeaveTheSnapshotsToo() throws IOException {
    write(1, 1, 4);
    snapshot();

    assertThat(database.truncateLog(makeZxid(1, 2))).isTrue();
    assertThat(entries(database.getDataTree())).containsOnly("1-1", "1-2");
    write(2, 1, 1);
    assertThat(entriesAtAStart()).containsOnly("1-1", "1-2", "2-1");
  }

  @Test
  void aWriteThatTheLeaderLacksGoesThoughItOpensTheLog() throws IOException {
    database.getDataTree().processTxn(create(1, 1).getHdr(), create(1, 1).getTxn());
    snapshot();
    write(1, 2, 3);

    assertThat(database.truncateLog(makeZxid(1, 1))).isTrue();
    assertThat(entries(database.getDataTree())).containsOnly("1-1");
  }

  @Test
  void whatALeaderSentBeforeItWentIsStoredBeforeTheNextElection() throws IOException {
    write(1, 1, 2);
    assertThat(database.truncateLog(makeZxid(1, 1))).isTrue();
    database.processTxn(create(2, 1).getHdr(), create(2, 1).getTxn(), null);

    ((MemberDatabase) database).storeUnlogged();
    write(3, 1, 1);
    assertThat(entriesAtAStart()).containsOnly("1-1", "2-1", "3-1");
  }

  @Test
  void aMemberWhoseLogGoesWhileItRunsDoesNotVoteAsIfItLagged() throws IOException {
    write(1, 1, 2);
    database.append(create(1, 3));
    database.commit();
    Files.delete(file("log.100000003"));

    assertThatThrownBy(database::fastForwardDataBase).hasMessageContaining("writes are missing");
    assertThat(folder.hasFailed()).isTrue();
  }

  @Test
  void aMemberThatLedWithoutAWriteReadsOnInTheNextEpoch() throws IOException {
    write(1, 1, 2);
    database.setlastProcessedZxid(makeZxid(2, 0));
    database.append(create(3, 1));
    database.commit();

    assertThat(database.fastForwardDataBase()).isEqualTo(makeZxid(3, 1));
    assertThat(entriesAtAStart()).containsOnly("1-1", "1-2", "3-1");
  }

  /** A snapshot is due by the count of logged writes, and so can come before one is applied. */
  @Test
  void itsSnapshotOfThatEpochsStartLeavesNoHole() throws IOException {
    write(1, 1, 2);
    database.setlastProcessedZxid(makeZxid(2, 0));
    database.append(create(3, 1));
    database.commit();
    snapshot();

    assertThat(file("snapshot.200000000")).exists();
    assertThat(entriesAtAStart()).containsOnly("1-1", "1-2", "3-1");
  }

  @Test
  void aLogThatIsLostAfterSuchASnapshotStillDoes() throws IOException {
    write(1, 1, 2);
    database.setlastProcessedZxid(makeZxid(2, 0));
    snapshot();
    write(3, 1, 2);
    refuse(4, 1);
    assertThat(entriesAtAStart()).hasSize(4);

    Files.delete(file("log.300000001"));
    assertThatThrownBy(this::entriesAtAStart).hasMessageContaining("writes are missing");
  }

  /** The leader announces 1:1, has 1:2 by the time that it copies, and 1:3 while it sends. */
  @Test
  void aLeadersCopyIsExactWhileWritesGoOn(@TempDir Path other) throws Exception {
    write(1, 1, 2);
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    OutputArchive link =
        BinaryOutputArchive.getArchive(
            new FilterOutputStream(sent) {
              @Override
              public void write(int next) throws IOException {
                if (sent.size() == 0) {
                  HistoryTest.this.write(1, 3, 3);
                }
                super.write(next);
              }
            });
    database.serializeSnapshot(link);
    long digest = database.getDataTree().getTreeDigest();
    stop();
    data = other;
    start();

    database.deserializeSnapshot(
        BinaryInputArchive.getArchive(new ByteArrayInputStream(sent.toByteArray())));
    database.setlastProcessedZxid(makeZxid(1, 1));
    snapshot();
    assertThat(entriesAtAStart()).containsOnly("1-1", "1-2");
    assertThat(DataFolder.check(data)).isEqualTo(makeZxid(1, 2));
    write(1, 2, 3);
    assertThat(((MemberTree) database.getDataTree()).digestAt(makeZxid(1, 3))).isEqualTo(digest);
    assertThat(entriesAtAStart()).containsOnly("1-1", "1-2", "1-3");
  }

  @Test
  void aFolderWhoseTreeDifferedStaysRefused() throws IOException {
    write(1, 1, 2);
    folder.condemn();

    assertThat(folder.hasFailed()).isTrue();
    assertThatThrownBy(this::entriesAtAStart).hasMessageContaining("differs");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void anEntryThatChangesInMemoryIsNeitherServedNorStored(boolean inItsBytes, boolean isRead)
      throws Exception {
    write(1, 1, 2);
    DataNode entry = database.getNode("/1-1");
    if (inItsBytes) {
      entry.getData()[0] ^= 4;
    } else {
      entry.stat.setVersion(4);
    }

    assertThatThrownBy(isRead ? () -> database.getNode("/1-1") : this::snapshot)
        .hasMessageContaining("'/1-1' has changed in memory");
    assertThat(folder.hasFailed()).isTrue();
    assertThatThrownBy(() -> database.statNode("/1-1", null)).hasMessageContaining("has changed");
    assertThatThrownBy(() -> database.getData("/1-1", new Stat(), null))
        .hasMessageContaining("has changed");
    stop();
    assertThat(entriesAtAStart()).containsOnly("1-1", "1-2");
    start();
    assertThat(database.statNode("/1-1", null).getVersion()).isZero();
    assertThat(database.getNode("/1-1").getData()).containsExactly(0);
  }

  /** The entry's digest is taken of the wrong bytes, so only the {@link TreeAudit} can tell. */
  @ParameterizedTest
  @CsvSource({"0, true", "4, false"})
  void aWriteThatChangesBetweenTheLogAndTheTreeShowsInItsDigest(byte flip, boolean isSame)
      throws Exception {
    Request write = create(1, 1);
    database.append(write);
    database.commit();
    ((CreateTxn) write.getTxn()).getData()[0] ^= flip;
    database.processTxn(write.getHdr(), write.getTxn(), null);
    long digest = ((MemberTree) database.getDataTree()).digestAt(makeZxid(1, 1));

    stop();
    start();
    assertThat(database.getNode("/1-1").getData()).containsExactly(0);
    assertThat(database.getDataTree().getTreeDigest() == digest).isEqualTo(isSame);
  }

  private void runAnEarlierRelease() throws IOException {
    stop();
    database = new ZKDatabase(new FileTxnSnapLog(data.toFile(), data.toFile()));
    database.loadDataBase();
  }

  private Set<String> entriesAtAStart() throws IOException {
    DataFolder.checkOrMend(data);
    DataTree tree = new DataTree();
    DataFolder.check(data, tree);
    return entries(tree);
  }

  private static Set<String> entries(DataTree tree) {
    return tree.getNode("/").getChildren().stream()
        .filter(name -> !name.equals("zookeeper"))
        .collect(Collectors.toSet());
  }

  private Path file(String name) {
    return data.resolve(DataFolder.FILES).resolve(name);
  }

  private void storeEpoch(long epoch) throws IOException {
    Files.writeString(file("currentEpoch"), "" + epoch);
    Files.writeString(file("acceptedEpoch"), "" + epoch);
  }

  private void snapshot() throws IOException {
    folderOfSnapshots().save(database.getDataTree(), new ConcurrentHashMap<>(), true);
  }

  private FileTxnSnapLog folderOfSnapshots() throws IOException {
    return database instanceof MemberDatabase ? folder : new DataFolder(data.toFile());
  }

  /** Fills one log. */
  private void write(int epoch, int first, int last) throws IOException {
    for (int count = first; count <= last; count++) {
      Request write = create(epoch, count);
      database.processTxn(write.getHdr(), write.getTxn(), null);
      write.setTxnDigest(new TxnDigest(2, database.getDataTree().getTreeDigest()));
      database.append(write);
    }
    database.commit();
    database.rollLog();
  }

  private void refuse(int epoch, int count) throws IOException {
    int type = ZooDefs.OpCode.error;
    var header = new TxnHeader(1, 0, makeZxid(epoch, count), 0, type);
    database.append(new Request(1, 0, type, header, new ErrorTxn(-110), header.getZxid()));
    database.commit();
  }

  private static Request create(int epoch, int count) {
    int type = ZooDefs.OpCode.create;
    var header = new TxnHeader(1, count, makeZxid(epoch, count), count, type);
    String path = "/" + epoch + "-" + count;
    var create = new CreateTxn(path, new byte[1], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
    return new Request(1, count, type, header, create, header.getZxid());
  }
}
