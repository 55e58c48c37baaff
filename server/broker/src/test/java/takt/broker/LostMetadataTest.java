package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static takt.broker.Folders.LOG;
import static takt.broker.Folders.TOPIC;
import static takt.broker.Folders.bytes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.TopicRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Five brokers, of which the last two do not vote. */
@Timeout(60)
class LostMetadataTest {
  private StoppedBrokers brokers;

  @BeforeEach
  void open(@TempDir Path root) throws IOException {
    brokers = new StoppedBrokers(root, 5);
  }

  @AfterEach
  void close() throws IOException {
    brokers.close();
  }

  @Test
  void emptyVotersFoundNoClusterBesideBrokersThatHaveOne() throws IOException {
    brokers.createTopic("input", List.of(3, 4, 2), 3, 4);
    byte[] records = bytes(Folders.log(brokers.folder(3), 2, "011"));
    Folders.log(brokers.folder(4), 2, "011");
    for (int broker = 0; broker < 5; broker++) {
      requireStop(broker, MetadataCopy.LOG + " lacks any records from offset 2 on");
    }

    for (int broker = 0; broker < 5; broker++) {
      brokers.acceptLoss(broker);
      brokers.catchUp(broker);
    }
    assertThat(bytes(brokers.folder(2).path(LOG))).isEqualTo(records);
    assertThat(brokers.folder(0).metadata().partitions().byLog()).containsOnlyKeys(LOG);
  }

  @Test
  void disksThatAreAllEmptyAreALossOnceTheBrokersHaveServed(@TempDir Path keys) throws IOException {
    BrokerOptions options = brokers.options(0).withClusterFolder(Optional.of(keys));
    var catchUp = new CatchUp(options, brokers.folder(0));
    catchUp.attempt();
    new FoundingNote(options).write();

    assertThatThrownBy(catchUp::attempt).hasMessageContaining("lacks all records of all topics");
    brokers.acceptLoss(0);
    catchUp.attempt();
  }

  /** An image from before that record would look like an earlier time, and hide the loss. */
  @Test
  void theLossOfBothDisksThatAcknowledgedARecordIsNamed() throws IOException {
    acknowledgeWithoutTheThird();
    empty(0);
    empty(1);

    assertThatThrownBy(() -> brokers.catchUp(0, 1, 2))
        .hasMessageContaining("acknowledged records may be lost");
  }

  @Test
  void butAnImageThatHasTheRecordSavesIt(@TempDir Path image) throws IOException {
    byte[] records = acknowledgeWithoutTheThird();
    BrokerProcesses.copy(brokers.dir(1), image.resolve("1"));
    empty(0);
    BrokerProcesses.delete(brokers.dir(1));
    BrokerProcesses.copy(image.resolve("1"), brokers.dir(1));
    brokers.folder(1).takeOver();

    brokers.catchUp(0, 1, 2);
    assertThat(bytes(brokers.folder(0).path(LOG))).isEqualTo(records);
  }

  /** Brokers 0 and 1 acknowledge a record while broker 2 is behind. Returns their log. */
  private byte[] acknowledgeWithoutTheThird() throws IOException {
    brokers.createTopic("input", List.of(0, 1, 2), 0, 1, 2, 3, 4);
    for (int broker = 0; broker < 3; broker++) {
      Folders.log(brokers.folder(broker), 2, "011");
    }
    brokers.catchUp(0, 1, 2);
    for (int broker = 0; broker < 2; broker++) {
      Folders.log(brokers.folder(broker), 2, "0113");
      brokers.folder(broker).ledger().change(LOG, old -> new RecordedLogEnd(TOPIC, 0, 8, 3, 8, 3));
    }
    return bytes(brokers.folder(1).path(LOG));
  }

  private void empty(int broker) throws IOException {
    BrokerProcesses.delete(brokers.dir(broker));
    new FolderIdentity(brokers.options(broker), brokers.folder(broker)).establish();
    brokers.folder(broker).takeOver();
  }

  @Test
  void noClusterIsFoundedWhileABrokerIsSilent() throws IOException {
    brokers.server(4).close();

    requireStop(0, "waiting for [broker 4");
  }

  @Test
  void votersWithOldDisksTakeWhatTheOtherBrokersHave() throws IOException {
    brokers.createTopic("input", List.of(3, 4, 2), 0, 1, 2, 3, 4);
    brokers.commit(2, topic("later"), 3);
    brokers.catchUp(0);

    assertThat(brokers.folder(0).metadata().last().to()).isEqualTo(3);
  }

  @Test
  void aLongerBranchDoesNotReplaceWhatOthersCommitted() throws IOException {
    fork();
    for (int broker = 0; broker < 3; broker++) {
      requireStop(broker, "has from offset 2 on");
    }
  }

  @Test
  void aBrokerGivesItsBranchUpForThatOfAQuorumThatServes() throws IOException {
    fork();
    brokers.server(1).announce(() -> true);
    brokers.server(2).announce(() -> true);
    requireStop(0, "lacks the records that broker 0 has from offset 2 on");
    brokers.acceptLoss(0);
    brokers.catchUp(0);

    assertThat(bytes(brokers.folder(0).path(MetadataCopy.LOG)))
        .isEqualTo(bytes(brokers.folder(1).path(MetadataCopy.LOG)));
    assertThat(brokers.folder(0).doubted()).isDirectoryRecursivelyContaining("glob:**03.log");
  }

  /** Kafka clusters that share a secret have one id, and a snapshot leaves no batch to compare. */
  @Test
  void aLongerHistoryOfOtherTopicsDoesNotReplaceThatOfMostVoters() throws IOException {
    brokers.createTopic("input", List.of(1, 2, 3), 0, 1, 2, 3, 4);
    byte[] records = bytes(Folders.log(brokers.folder(1), 2, "011"));
    Folders.snapshot(brokers.folder(0), 1000, topic("input"));

    for (int broker = 0; broker < 5; broker++) {
      requireStop(broker, "has none of the topics of brokers [1, 2]");
    }
    assertThat(bytes(brokers.folder(1).path(LOG))).isEqualTo(records);
  }

  @Test
  void norThatOfOneOfTwoVoters(@TempDir Path root) throws IOException {
    brokers.close();
    brokers = new StoppedBrokers(root, 2);
    brokers.createTopic("input", List.of(1, 0), 0, 1);
    Folders.snapshot(brokers.folder(0), 1000, topic("input"));

    requireStop(0, "has none of the topics of brokers [1]");
    requireStop(1, "has none of the topics of brokers [1]");
  }

  @Test
  void norThatOfOneVoterBesideAnEmptyOne() throws IOException {
    brokers.createTopic("input", List.of(1, 3, 4), 0, 1, 3, 4);
    Folders.snapshot(brokers.folder(0), 1000, topic("input"));

    requireStop(1, "has none of the topics of brokers [1]");
  }

  @Test
  void anotherHistorysSnapshotIsNotJoinedToTheBatchesThatFollowItsOffset() throws IOException {
    giveBrokerZeroAnEarlierSnapshotOf(topic("other"), topic("second"));

    for (int broker = 0; broker < 5; broker++) {
      requireStop(broker, "has from offset 2 on");
    }
  }

  @Test
  void norIsOneThatEndsWithinABatch() throws IOException {
    brokers.createTopic("input", List.of(3, 4, 2), 0, 1, 2, 3, 4);
    brokers.commit(2, List.of(topic("second"), topic("third")), 1, 2, 3, 4);
    brokers.commit(4, topic("fourth"), 1, 2, 3, 4);
    Folders.snapshot(brokers.folder(0), 3, topic("other"));

    for (int broker = 0; broker < 5; broker++) {
      requireStop(broker, "has from offset 2 on");
    }
  }

  /** A broker learns that a batch is committed only after it has stored it. */
  @Test
  void norDoesOneReplaceBatchesThatAreNotYetKnownToBeCommitted() throws IOException {
    brokers.createTopic("input", List.of(3, 4, 2), 0, 1, 2, 3, 4);
    for (int broker = 1; broker < 5; broker++) {
      Folders.addMetadata(brokers.folder(broker), 2, topic("second"));
      var reach = new RecordedLogEnd(Uuid.METADATA_TOPIC_ID, 0, 3, 1, 2, -1);
      brokers.folder(broker).ledger().change(MetadataCopy.LOG, old -> reach);
    }
    Folders.snapshot(brokers.folder(0), 3, topic("other"));

    for (int broker = 0; broker < 5; broker++) {
      requireStop(broker, "has none of the topics of brokers [1, 2]");
    }
  }

  @Test
  void aServingQuorumsHistoryReplacesSuchASnapshot() throws IOException {
    giveBrokerZeroAnEarlierSnapshotOf(topic("other"));
    brokers.server(1).announce(() -> true);
    brokers.server(2).announce(() -> true);
    requireStop(0, "lacks the records that broker 0 has from offset 2 on");
    brokers.acceptLoss(0);
    brokers.catchUp(0);

    assertThat(brokers.folder(0).metadata().partitions().byLog()).containsOnlyKeys(LOG);
  }

  @Test
  void aSnapshotOfTheSameHistoryIsJoinedToThem() throws IOException {
    giveBrokerZeroAnEarlierSnapshotOf(
        new TopicRecord().setName("input").setTopicId(TOPIC), topic("second"));
    brokers.catchUp(0, 1);

    assertThat(brokers.folder(0).metadata().last().to()).isEqualTo(4);
  }

  @Test
  void twoOldDisksTakeALaterSnapshotThatHasOneOfTheirTopics() throws IOException {
    brokers.createTopic("input", List.of(3, 4, 2), 0, 1, 2, 3, 4);
    brokers.commit(2, topic("kept"), 1, 2);
    Folders.snapshot(brokers.folder(0), 1000, topic("kept"));
    brokers.catchUp(1);

    assertThat(brokers.folder(1).metadata().last().to()).isEqualTo(1000);
  }

  @Test
  void oneOldDiskTakesALaterSnapshotThoughAllItsTopicsHaveGone() throws IOException {
    brokers.createTopic("input", List.of(3, 4, 2), 0, 1, 2, 3, 4);
    Folders.snapshot(brokers.folder(0), 1000, topic("later"));
    Folders.snapshot(brokers.folder(1), 1000, topic("later"));
    brokers.catchUp(2);

    assertThat(brokers.folder(2).metadata().last().to()).isEqualTo(1000);
  }

  @Test
  void aBrokerThatHasCommittedMoreThanAServingQuorumDoesNotTakeItOver() throws IOException {
    brokers.createTopic("input", List.of(3, 4, 2), 0, 1, 2, 3, 4);
    Folders.snapshot(brokers.folder(0), 1000, new TopicRecord().setName("input").setTopicId(TOPIC));
    brokers.server(1).announce(() -> true);
    brokers.server(2).announce(() -> true);
    requireStop(0, "lacks any records from offset 2 on");
    brokers.acceptLoss(0);
    brokers.catchUp(0);

    assertThat(brokers.folder(0).metadata().last().to()).isEqualTo(2);
    assertThat(brokers.folder(0).doubted()).isDirectoryRecursivelyContaining("glob:**.checkpoint");
  }

  @Test
  void aListThatLeavesOutAReplicaIsNoProofThatItHasNothing() throws IOException {
    brokers.createTopic("input", List.of(0, 3, 4), 0, 1, 2, 3, 4);

    assertThatThrownBy(() -> catchUpWith(0, 1, 2)).hasMessageContaining("--brokers lists only 3");
  }

  @Test
  void aListInAnotherOrderOrWithABrokerTwiceIsRefused() {
    assertThatThrownBy(() -> catchUpWith(0, 2, 1, 3, 4))
        .hasMessageContaining("where broker 2 answers");
    assertThatThrownBy(() -> catchUpWith(0, 0, 2, 3, 4)).hasMessageContaining("listed twice");
  }

  @Test
  void brokersThatCannotNoteThatTheyServedDoNotServeOnEmptyDisks(@TempDir Path dir)
      throws IOException {
    // Unlike a folder without permissions, a file takes no note from root either.
    Path unwritable = Files.createFile(dir.resolve("keys"));
    BrokerOptions options = brokers.options(0).withClusterFolder(Optional.of(unwritable));
    var catchUp = new CatchUp(options, brokers.folder(0));
    assertThatThrownBy(catchUp::attempt).hasMessageContaining("cannot be written");
    assertThatThrownBy(new FoundingNote(options)::write).hasMessageContaining("cannot be written");
    assertThatThrownBy(catchUp::attempt).hasMessageContaining("cannot be written");

    Files.delete(unwritable);
    Files.createDirectory(unwritable);
    catchUp.attempt();
    assertThat(unwritable).isEmptyDirectory();
  }

  @Test
  void norOnFullOnesSoThatALaterLossIsNamed(@TempDir Path dir) throws IOException {
    Path unwritable = Files.createFile(dir.resolve("keys"));
    BrokerOptions options = brokers.options(0).withClusterFolder(Optional.of(unwritable));
    var unused = acknowledgeWithoutTheThird();
    var catchUp = new CatchUp(options, brokers.folder(0));
    assertThatThrownBy(catchUp::attempt).hasMessageContaining("Let this broker write there");

    Files.delete(unwritable);
    Files.createDirectory(unwritable);
    catchUp.attempt();
    new FoundingNote(options).write();
    for (int broker = 0; broker < 5; broker++) {
      empty(broker);
    }

    assertThat(String.valueOf(catchThrowable(new CatchUp(options, brokers.folder(0))::attempt)))
        .as("the refusal to serve")
        .contains("all records of all topics");
  }

  /** Broker 0 has gone on alone, in the same epoch as the others. */
  private void fork() throws IOException {
    brokers.createTopic("input", List.of(3, 4, 2), 0, 1, 2, 3, 4);
    brokers.commit(2, topic("payments"), 1, 2);
    brokers.commit(2, topic("alone"), 0);
    brokers.commit(3, topic("further"), 0);
  }

  private void giveBrokerZeroAnEarlierSnapshotOf(TopicRecord... topics) throws IOException {
    brokers.createTopic("input", List.of(3, 4, 2), 0, 1, 2, 3, 4);
    brokers.commit(2, topic("second"), 1, 2, 3, 4);
    brokers.commit(3, topic("third"), 1, 2, 3, 4);
    Folders.snapshot(brokers.folder(0), 3, topics);
  }

  private void catchUpWith(Integer... listed) throws IOException {
    var members = List.of(listed).stream().map(brokers.ensemble.members()::get).toList();
    var slip = new Ensemble(brokers.ensemble.clusterId(), members);
    var options = new BrokerOptions(brokers.dir(0), 0, slip, Optional.empty(), false);
    new CatchUp(options, brokers.folder(0)).attempt();
  }

  private void requireStop(int broker, String reason) {
    assertThatThrownBy(() -> brokers.catchUp(broker)).hasMessageContaining(reason);
  }

  private static TopicRecord topic(String name) {
    return new TopicRecord().setName(name).setTopicId(new Uuid(9, name.hashCode()));
  }
}
