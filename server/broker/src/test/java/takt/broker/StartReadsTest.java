package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.broker.Folders.LOG;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.storage.internals.log.ProducerStateManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.broker.Seals.Seal;

/**
 * A broker's log has sealed segments at 0, 4 and 8, and its newest at 12. The one at 8 has damage
 * that its seal hides. It is mended before a start in which Kafka will read it.
 */
@Timeout(60)
class StartReadsTest {
  private StoppedBrokers brokers;
  private Path log;
  private byte[] whole;

  @BeforeEach
  void damage(@TempDir Path root) throws IOException {
    brokers = new StoppedBrokers(root, 3);
    brokers.createTopic("input", List.of(0, 1, 2), 0, 1, 2);
    for (int broker = 2; broker >= 0; broker--) {
      log = Folders.log(brokers.folder(broker), 2, "11111111");
    }
    whole = Folders.bytes(log);
    NavigableMap<Long, Seal> seals = new TreeMap<>();
    for (long base = 0; base < 12; base += 4) {
      Path segment = KafkaSegment.path(log, base);
      var spans = KafkaSegment.scan(segment, base + 4, new Epochs(log)).spans();
      seals.put(base, new Seal(Files.size(segment), base + 4, Indexes.checksum(segment), spans));
      ProducerStateManager.writeSnapshot(snapshot(base + 4).toFile(), Map.of(), false);
    }
    new Seals(seals).write(log);
    Path hidden = KafkaSegment.path(log, 8);
    Files.write(hidden, new byte[(int) Files.size(hidden)]);
  }

  @AfterEach
  void close() throws IOException {
    brokers.close();
  }

  @Test
  void aUsualStartReadsNoSealedSegment() throws IOException {
    byte[] damaged = Folders.bytes(log);
    brokers.catchUp(0);
    assertThat(Folders.bytes(log)).isEqualTo(damaged);
  }

  @Test
  void afterAnEarlierSegmentThatIsCutShort() throws IOException {
    Path cut = KafkaSegment.path(log, 4);
    Files.write(cut, Arrays.copyOf(Files.readAllBytes(cut), 10));
    requireMended();
  }

  @Test
  void afterAnEarlierSegmentWhoseIndexIsDamaged() throws IOException {
    Files.write(KafkaSegment.beside(KafkaSegment.path(log, 0), Indexes.OFFSETS), new byte[8]);
    requireMended();
  }

  @Test
  void beforeASnapshotOfProducersThatIsMissing() throws IOException {
    Files.delete(snapshot(12));
    requireMended();
  }

  @Test
  void beforeOneThatIsDamaged() throws IOException {
    Files.write(snapshot(12), new byte[3]);
    requireMended();
  }

  private void requireMended() throws IOException {
    brokers.catchUp(0);
    assertThat(Folders.bytes(log)).isEqualTo(whole);
  }

  private Path snapshot(long offset) throws IOException {
    return brokers.folder(0).path(LOG).resolve("%020d.snapshot".formatted(offset));
  }
}
