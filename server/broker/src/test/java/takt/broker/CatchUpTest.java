package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.broker.Folders.LOG;
import static takt.broker.Folders.TOPIC;
import static takt.broker.Folders.bytes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four brokers that have all crashed catch up with each other. Kafka is not started. */
@Timeout(60)
class CatchUpTest {
  private final List<CatchUpServer> servers = new ArrayList<>();
  private final List<LogFolder> folders = new ArrayList<>();
  private Ensemble ensemble;
  @TempDir Path root;

  /** By the metadata, broker 2 leads in epoch 3, and broker 0 is in sync with it. */
  @BeforeEach
  void fill() throws IOException {
    ensemble = BrokerProcesses.onFreePorts(4);
    for (int index = 0; index < 4; index++) {
      LogFolder folder = new LogFolder(root.resolve("" + index));
      Folders.addMetadata(folder, 0, new TopicRecord().setName("input").setTopicId(TOPIC));
      Folders.addMetadata(
          folder,
          1,
          new PartitionRecord()
              .setPartitionId(0)
              .setTopicId(TOPIC)
              .setReplicas(List.of(0, 1, 2))
              .setIsr(List.of(2, 0))
              .setLeader(2)
              .setLeaderEpoch(3));
      // This is how 0dc1a56 leaves a folder.
      Files.writeString(folder.root().resolve("meta.properties"), "version=1\nnode.id=" + index);
      new FolderIdentity(options(index), folder).establish();
      folders.add(folder);
      servers.add(new CatchUpServer(options(index), folder));
    }
  }

  @AfterEach
  void stop() throws IOException {
    for (CatchUpServer server : servers) {
      server.close();
    }
  }

  /** These folders have no files of Takt's own, as an earlier release leaves them. */
  @Test
  void aRecordThatALaterLeaderAcknowledgedOutlivesAHigherEpoch() throws Exception {
    byte[] acknowledged = bytes(log(0, "011"));
    log(1, "012");
    log(2, "011");
    catchUp(0, 1, 2);

    assertThat(folders.subList(0, 3))
        .allSatisfy(each -> assertThat(bytes(each.path(LOG))).isEqualTo(acknowledged));
  }

  @Test
  void itDoesSoWithoutThatLeadersDisk() throws Exception {
    byte[] acknowledged = bytes(log(0, "011"));
    log(1, "012");
    wipe(2);
    catchUp(2, 1, 0);

    assertThat(folders.subList(0, 3))
        .allSatisfy(each -> assertThat(bytes(each.path(LOG))).isEqualTo(acknowledged));
    assertThat(folders.get(2).metadata().last().to()).isEqualTo(2);
  }

  @Test
  void aLastWriteThatIsDamagedOnEveryDiskStopsAllUntilItIsAccepted() throws Exception {
    logOnAll("0113");
    Path log = folders.get(0).path(LOG);
    byte[] whole = bytes(log);
    for (int broker : new int[] {0, 1, 2}) {
      cutLastByte(folders.get(broker).path(LOG));
    }
    byte[] damaged = bytes(log);
    for (int broker : new int[] {0, 1, 2}) {
      requireStop(broker, "input-0 lacks the offsets 6 to 7");
    }
    assertThat(bytes(log)).isEqualTo(damaged);

    accept(0);
    catchUp(0, 1, 2);
    for (LogFolder folder : folders.subList(0, 3)) {
      assertThat(bytes(folder.path(LOG))).isEqualTo(Arrays.copyOf(whole, whole.length / 4 * 3));
      assertThat(folder.copy(LOG, false).end()).as("the next offset").isEqualTo(8);
    }
    assertThat(root.resolve("0/doubted")).isDirectoryRecursivelyContaining("glob:**04.log");
    assertThat(root.resolve("0")).isDirectoryNotContaining("glob:**loss*");
  }

  @Test
  void aCopyThatKafkaDoesNotTrustMendsTheOthers() throws Exception {
    logOnAll("0113");
    byte[] whole = bytes(folders.get(1).path(LOG));
    cutLastByte(folders.get(0).path(LOG));
    Utils.delete(folders.get(2).path(LOG).toFile());
    catchUp(2, 0);

    assertThat(bytes(folders.get(0).path(LOG))).isEqualTo(whole);
    assertThat(bytes(folders.get(2).path(LOG))).isEqualTo(whole);
  }

  @Test
  void writesThatACrashCutShortOnEveryDiskAreDropped() throws Exception {
    logOnAll("011");
    byte[] acknowledged = bytes(folders.get(0).path(LOG));
    for (LogFolder folder : folders.subList(0, 3)) {
      Folders.append(KafkaSegment.list(folder.path(LOG)).get(1), Folders.batch(6, 3));
      cutLastByte(folder.path(LOG));
    }
    catchUp(0, 1, 2);

    assertThat(bytes(folders.get(0).path(LOG))).isEqualTo(acknowledged);
  }

  @Test
  void anOldestSegmentOrAFolderThatAllLackIsALoss() throws Exception {
    logOnAll("0113");
    for (LogFolder folder : folders.subList(0, 3)) {
      Files.delete(KafkaSegment.list(folder.path(LOG)).get(0));
    }
    requireStop(1, "input-0 lacks the offsets 0 to 3");
    for (LogFolder folder : folders.subList(0, 3)) {
      Utils.delete(folder.path(LOG).toFile());
    }
    requireStop(1, "input-0 lacks the offsets 0 to 7");
  }

  /** A later start would tell a reader that the records were given up on purpose. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theOldestRecordsStayAGapOnceTheirLossIsAccepted(int lostSegments) throws Exception {
    logOnAll("0113");
    for (LogFolder folder : folders.subList(0, 3)) {
      for (Path segment : KafkaSegment.list(folder.path(LOG)).subList(0, lostSegments)) {
        Files.delete(segment);
      }
    }
    requireStop(0, "input-0 lacks the offsets 0 to " + (4 * lostSegments - 1));
    accept(0);
    catchUp(0, 1, 2, 0, 1, 2);

    for (LogFolder folder : folders.subList(0, 3)) {
      Copy copy = folder.copy(LOG, false);
      assertThat(List.of(copy.start(), copy.first(), copy.end())).containsExactly(0L, 0L, 8L);
      assertThat(new Epochs(folder.path(LOG)).at(7)).isNotEqualTo(Span.NO_EPOCH);
      assertThat(folder.root().resolve("log-start-offset-checkpoint"))
          .hasContent("0\n1\ninput 0 0");
    }
  }

  @Test
  void twoEmptyDisksAreNotFilledFromAThirdThatMayBeBehind() throws Exception {
    logOnAll("011");
    byte[] left = bytes(folders.get(1).path(LOG));
    wipe(0);
    wipe(2);
    requireStop(1, MetadataCopy.LOG + " lacks any records from offset 2 on");
    requireStop(0, "input-0 lacks any records from offset 6 on");

    accept(0);
    catchUp(0, 1, 2);
    assertThat(bytes(folders.get(2).path(LOG))).isEqualTo(left);
  }

  @Test
  void metadataThatIsDamagedEverywhereIsPutTogetherOrIsALoss() throws Exception {
    for (int broker = 0; broker < 4; broker++) {
      Files.delete(KafkaSegment.list(folders.get(broker).path(MetadataCopy.LOG)).get(broker % 2));
    }
    catchUp(0, 1, 2, 3);
    assertThat(folders.get(0).metadata().partitions().byLog()).containsOnlyKeys(LOG);

    for (int broker = 0; broker < 4; broker++) {
      cutLastByte(folders.get(broker).path(MetadataCopy.LOG));
    }
    requireStop(0, MetadataCopy.LOG + " lacks any records from offset 1 on");
  }

  @Test
  void metadataThatIsDamagedOnAllVotersIsPutTogetherOrComesFromTheFourthBroker() throws Exception {
    for (int broker = 0; broker < 3; broker++) {
      Files.delete(KafkaSegment.list(folders.get(broker).path(MetadataCopy.LOG)).get(broker % 2));
    }
    catchUp(0, 1, 2);
    for (int broker = 0; broker < 3; broker++) {
      cutLastByte(folders.get(broker).path(MetadataCopy.LOG));
    }
    catchUp(0, 1, 2);

    for (LogFolder folder : folders) {
      assertThat(folder.metadata().partitions().byLog()).containsOnlyKeys(LOG);
    }
  }

  @Test
  void aTopicsIdIsRestored() throws Exception {
    Path log = log(0, "011");
    byte[] only = bytes(log);
    String id = PartitionStates.idFile(TOPIC);
    for (String damaged : List.of("", id.substring(0, 30), id.replace("AAAB", "AACB"))) {
      Files.writeString(log.resolve(FolderSurvey.TOPIC_ID), damaged);
      catchUp(0);
      assertThat(log.resolve(FolderSurvey.TOPIC_ID)).hasContent(id);
      assertThat(bytes(log)).isEqualTo(only);
    }
  }

  @Test
  void aLogOfAnotherTopicCountsAsEmptyAndIsKept() throws Exception {
    Path log = log(0, "0111");
    Files.writeString(log.resolve(FolderSurvey.TOPIC_ID), PartitionStates.idFile(new Uuid(-8, -8)));
    byte[] present = bytes(log(2, "01"));
    catchUp(0);

    assertThat(bytes(log)).isEqualTo(present);
    assertThat(root.resolve("0/doubted")).isDirectoryRecursivelyContaining("glob:**0.log");
  }

  @Test
  void aLogStartsLaterOnlyIfTwoFilesSaySo() throws Exception {
    Path starts = log(0, "0111").resolveSibling("log-start-offset-checkpoint");
    Files.writeString(starts, "0\n3\ninput 0 7\ninp");
    catchUp(0);

    assertThat(starts).hasContent("0\n1\ninput 0 0\n");
  }

  @Test
  void metadataWithAHoleIsTakenFromTheOthers() throws Exception {
    Files.delete(KafkaSegment.list(folders.get(0).path(MetadataCopy.LOG)).get(0));
    catchUp(0);

    assertThat(folders.get(0).metadata().partitions().byLog()).containsOnlyKeys(LOG);
  }

  @Test
  void onlyAVoterSkipsPastElections() throws Exception {
    for (int index = 0; index < 4; index++) {
      new Vote(6 + index, 0).write(folders.get(index).path(MetadataCopy.LOG), Set.of(0, 1, 2));
    }
    catchUp(3, 0);

    assertThat(folders.get(3).vote()).isEqualTo(new Vote(0, -1));
    assertThat(folders.get(0).vote()).isEqualTo(new Vote(9, -1));
  }

  @Test
  void aVoterFollowsTheOthersLeaderUnlessThatIsItself() {
    List<Vote> others = List.of(new Vote(7, 1), new Vote(7, 1));

    assertThat(new Vote(0, -1).after(others, 0)).isEqualTo(new Vote(7, 1));
    assertThat(new Vote(7, 1).after(others, 1)).isEqualTo(new Vote(8, -1));
  }

  @Test
  void aFoldersIdentityIsRestoredAndAnothersRefused() throws IOException {
    var identity = new FolderIdentity(options(0), folders.get(0));
    identity.establish();
    Path file = folders.get(0).root().resolve("meta.properties");
    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length; at += 3) {
      byte[] damaged = Arrays.copyOf(whole, at % 4 == 0 ? at : whole.length);
      if (at < damaged.length) {
        damaged[at] ^= (byte) (1 << at % 8);
      }
      Files.write(file, damaged);
      identity.establish();
      assertThat(file).as(new String(damaged, ISO_8859_1)).hasBinaryContent(whole);
    }
    var stranger =
        new BrokerOptions(root, 0, BrokerProcesses.onFreePorts(3), Optional.empty(), false);
    assertThatThrownBy(new FolderIdentity(options(1), folders.get(0))::establish)
        .hasMessageContaining("belongs to broker 0");
    assertThatThrownBy(new FolderIdentity(stranger, folders.get(0))::establish)
        .hasMessageContaining("belongs to the Kafka cluster " + ensemble.clusterId());
  }

  private void catchUp(int... brokers) throws Exception {
    for (int broker : brokers) {
      new CatchUp(options(broker), folders.get(broker)).attempt();
    }
  }

  /** The first start makes the ledgers. */
  private void logOnAll(String epochs) throws Exception {
    for (int broker = 0; broker < 3; broker++) {
      log(broker, epochs);
    }
    catchUp(0, 1, 2);
  }

  private void requireStop(int broker, String loss) throws IOException {
    assertThatThrownBy(() -> catchUp(broker)).hasMessageContaining(loss);
    assertThat(root.resolve(broker + "/" + Losses.FOUND)).content().contains(loss);
  }

  private void accept(int broker) throws IOException {
    Path found = root.resolve(broker + "/" + Losses.FOUND);
    Files.move(found, found.resolveSibling(Losses.ACCEPTED));
  }

  private void wipe(int broker) throws IOException {
    Utils.delete(root.resolve("" + broker).toFile());
    new FolderIdentity(options(broker), folders.get(broker)).establish();
    folders.get(broker).ledger().load();
  }

  private static void cutLastByte(Path log) throws IOException {
    Path last =
        KafkaSegment.list(log).stream()
            .filter(file -> file.toFile().length() > 0)
            .reduce((earlier, later) -> later)
            .orElseThrow();
    Files.write(last, Arrays.copyOf(Files.readAllBytes(last), (int) Files.size(last) - 1));
  }

  private Path log(int broker, String epochs) throws IOException {
    return Folders.log(folders.get(broker), 2, epochs);
  }

  private BrokerOptions options(int index) {
    return new BrokerOptions(root, index, ensemble, Optional.empty(), false);
  }
}
