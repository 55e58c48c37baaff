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
    Utils.delete(folders.get(2).root().toFile());
    new Identity(options(2), folders.get(2)).establish();
    catchUp(2, 1, 0);

    assertThat(folders.subList(0, 3))
        .allSatisfy(each -> assertThat(bytes(each.path(LOG))).isEqualTo(acknowledged));
    assertThat(folders.get(2).metadata().last().to()).isEqualTo(2);
  }

  @Test
  void aTopicsIdIsRestored() throws Exception {
    Path log = log(0, "011");
    byte[] only = bytes(log);
    String id = Partitions.idFile(TOPIC);
    for (String damaged : List.of("", id.substring(0, 30), id.replace("AAAB", "AACB"))) {
      Files.writeString(log.resolve(Survey.TOPIC_ID), damaged);
      catchUp(0);
      assertThat(log.resolve(Survey.TOPIC_ID)).hasContent(id);
      assertThat(bytes(log)).isEqualTo(only);
    }
  }

  @Test
  void aLogOfAnotherTopicCountsAsEmptyAndIsKept() throws Exception {
    Path log = log(0, "0111");
    Files.writeString(log.resolve(Survey.TOPIC_ID), Partitions.idFile(new Uuid(-8, -8)));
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
    Files.delete(Segment.list(folders.get(0).path(Metadata.LOG)).get(0));
    catchUp(0);

    assertThat(folders.get(0).metadata().partitions().byLog()).containsOnlyKeys(LOG);
  }

  @Test
  void onlyAVoterSkipsPastElections() throws Exception {
    for (int index = 0; index < 4; index++) {
      new Vote(6 + index, 0).write(folders.get(index).path(Metadata.LOG), Set.of(0, 1, 2));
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
    var identity = new Identity(options(0), folders.get(0));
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
    assertThatThrownBy(new Identity(options(1), folders.get(0))::establish)
        .hasMessageContaining("belongs to broker 0");
    assertThatThrownBy(new Identity(stranger, folders.get(0))::establish)
        .hasMessageContaining("belongs to the Kafka cluster " + ensemble.clusterId());
  }

  private void catchUp(int... brokers) throws Exception {
    for (int broker : brokers) {
      new CatchUp(options(broker), folders.get(broker)).await();
    }
  }

  private Path log(int broker, String epochs) throws IOException {
    return Folders.log(folders.get(broker), 2, epochs);
  }

  private BrokerOptions options(int index) {
    return new BrokerOptions(root, index, ensemble, Optional.empty(), false);
  }
}
