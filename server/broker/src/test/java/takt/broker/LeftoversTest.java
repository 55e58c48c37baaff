package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.broker.Folders.LOG;
import static takt.broker.Folders.TOPIC;
import static takt.broker.Folders.bytes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 2 comes back, and is out of sync. Broker 0 leads. */
@Timeout(60)
class LeftoversTest {
  private StoppedBrokers brokers;

  @BeforeEach
  void open(@TempDir Path root) throws IOException {
    brokers = new StoppedBrokers(root, 4);
  }

  @AfterEach
  void close() throws IOException {
    brokers.close();
  }

  @Test
  void aTornLogThatTheMetadataDoesNotAssignIsKeptOutOfKafkasSight() throws IOException {
    Path log = fill();
    Files.write(KafkaSegment.list(log).get(2), new byte[4_096], StandardOpenOption.APPEND);
    Files.createDirectory(log.resolveSibling("old-0." + "a".repeat(32) + "-stray"));
    Files.createDirectory(log.resolveSibling("old-1." + "a".repeat(32) + "-delete"));
    brokers.commit(2, new RemoveTopicRecord().setTopicId(TOPIC), 0, 1);
    brokers.catchUp(2);

    assertThat(SmallFiles.list(brokers.folder(2).root(), "(input|old).*")).isEmpty();
    assertThat(SmallFiles.list(brokers.folder(2).doubted(), "(input|old).*")).hasSize(2);
    assertThat(brokers.folder(2).doubted()).isDirectoryRecursivelyContaining("glob:**08.log");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFullDiskIsFreedOfALogThatIsDeletedOrMoved(boolean deleted) throws IOException {
    Path log = fill();
    othersServe();
    byte[] all = bytes(log);
    assertThatThrownBy(() -> catchUpWithRoomFor(0)).hasMessageContaining("is full. Add room");

    var change =
        deleted
            ? new RemoveTopicRecord().setTopicId(TOPIC)
            : new PartitionChangeRecord()
                .setTopicId(TOPIC)
                .setPartitionId(0)
                .setReplicas(List.of(0, 1, 3));
    brokers.commit(2, change, 0);
    assertThatThrownBy(() -> catchUpWithRoomFor(0)).hasMessageContaining("is full. Add room");
    assertThat(bytes(log)).as("before the change is on a majority").isEqualTo(all);

    brokers.commit(2, change, 1);
    try (FileChannel leftOpen = FileChannel.open(KafkaSegment.list(log).get(0))) {
      catchUpWithRoomFor(0);
      assertThat(leftOpen.size()).as("what a failed Kafka keeps on the disk").isZero();
    }
    assertThat(log).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 12, 14})
  void aFullDiskIsFreedOfWhatTheLeaderHasTrimmed(int start) throws IOException {
    fill();
    Folders.log(brokers.folder(0), 2, "01111333");
    var trimmed = new RecordedLogEnd(TOPIC, start, 16, 3, 16, 3);
    brokers.folder(0).ledger().change(LOG, old -> trimmed);
    othersServe();
    int kept = start == 6 ? 4 : 0;
    catchUpWithRoomFor(kept);

    Copy copy = brokers.folder(2).copy(LOG, false);
    assertThat(copy.lost()).isEmpty();
    assertThat(List.of(copy.first(), copy.end())).containsExactly(12L - 2L * kept, 12L);
  }

  @Test
  void aDamagedLogWithTheLongestNameIsRebuilt() throws IOException {
    String topic = "n".repeat(249);
    brokers.createTopic(topic, List.of(0, 1, 2), 0, 1, 2, 3);
    for (int broker = 0; broker < 3; broker++) {
      Path log = Folders.log(brokers.folder(broker), 2, "0113");
      Files.move(log, log.resolveSibling(topic + "-0"));
    }
    Path log = brokers.folder(2).path(topic + "-0");
    byte[] whole = bytes(log);
    Files.write(KafkaSegment.list(log).get(0), new byte[70]);
    brokers.catchUp(2);

    assertThat(bytes(log)).isEqualTo(whole);
  }

  @Test
  void aReplacementThatFailedIsFinishedByTheNextAttempt() throws IOException {
    Path log = fill();
    byte[] whole = bytes(log);
    Files.write(KafkaSegment.list(log).get(0), new byte[70]);
    Utils.delete(brokers.folder(2).doubted().toFile());
    Path obstacle = Files.createFile(brokers.folder(2).doubted());
    assertThatThrownBy(() -> brokers.catchUp(2)).isInstanceOf(IOException.class);
    Files.delete(obstacle);
    brokers.catchUp(2);

    assertThat(bytes(log)).isEqualTo(whole);
  }

  private Path fill() throws IOException {
    brokers.createTopic("input", List.of(0, 1, 2), 0, 1, 2, 3);
    for (int broker = 0; broker < 3; broker++) {
      Folders.log(brokers.folder(broker), 2, "011113");
    }
    brokers.catchUp(0, 1, 2);
    return brokers.folder(2).path(LOG);
  }

  private void othersServe() {
    brokers.server(0).announce(() -> true);
    brokers.server(1).announce(() -> true);
  }

  private void catchUpWithRoomFor(int batches) throws IOException {
    long roomBytes = (long) batches * Folders.batch(0, 0).sizeInBytes();
    new CatchUp(
            brokers.options(2),
            brokers.folder(2),
            () -> recordBytes() > roomBytes ? DiskReserve.NONE : DiskReserve.ENOUGH)
        .attempt();
  }

  /** Wherever they lie in the broker's folder. */
  private long recordBytes() {
    try (Stream<Path> files = Files.walk(brokers.dir(2))) {
      return files
          .filter(file -> file.toString().matches(".*/input-0.*\\.log"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
