package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.broker.Seals.Seal;
import takt.broker.SegmentScrubber.Known;

/** Broker 0's sealed segment of four batches is damaged, and two other brokers have it too. */
@Timeout(120)
class SegmentRepairTest {
  private static final String EPOCHS = "11223";
  private static final int BATCH_BYTES = Folders.batch(0, 1).sizeInBytes();
  private static final SegmentRepair.SegmentLock UNCHANGED =
      (file, as, work) -> {
        work.run();
        return true;
      };

  private StoppedBrokers brokers;
  private Path log;
  private Path segment;
  private byte[] whole;
  private Known known;

  @BeforeEach
  void seal(@TempDir Path root) throws IOException {
    brokers = new StoppedBrokers(root, 3);
    for (int broker = 0; broker < 3; broker++) {
      Folders.log(brokers.folder(broker), 4, EPOCHS);
      brokers.server(broker).announce(() -> true);
    }
    log = brokers.folder(0).path(Folders.LOG);
    segment = KafkaSegment.path(log, 0);
    whole = Files.readAllBytes(segment);
    known = new Known(whole.length, 8, false);
    var spans = KafkaSegment.scan(segment, 8, new Epochs(log)).spans();
    Seal seal = new Seal(whole.length, 8, Indexes.checksum(segment), spans);
    new Seals(new TreeMap<>(Map.of(0L, seal))).write(log);
  }

  @AfterEach
  void close() throws IOException {
    brokers.close();
  }

  @Test
  void thePatrolMendsAFlippedBitWithoutARestart() throws Exception {
    flip(0, BATCH_BYTES - 2);
    NavigableMap<Long, Known> segments =
        new TreeMap<>(Map.of(0L, known, 8L, new Known(BATCH_BYTES, KafkaSegment.OPEN, false)));
    CompletableFuture<String> restart = new CompletableFuture<>();
    try (SegmentScrubber patrol =
        new SegmentScrubber(
            brokers.folder(0),
            PeerBroker.of(brokers.options(0)),
            new RepairTurn(brokers.options(0), leaving -> {}),
            () -> Map.of(log, segments),
            UNCHANGED,
            restart::complete)) {
      patrol.suspect(segment);
      patrol.start();
      while (!restart.isDone() && !brokers.folder(0).distrusted().isEmpty()) {
        Thread.sleep(10);
      }
    }
    assertThat(restart).isNotDone();
    assertThat(segment).hasBinaryContent(whole);
  }

  /** The places are in its offset, length, epoch, format, checksum, count and value. */
  @Test
  void damageInAnyPartOfABatchIsMended() throws IOException {
    for (int batch : new int[] {0, 2, 3}) {
      for (int place : new int[] {7, 11, 15, 16, 20, 26, BATCH_BYTES - 2}) {
        flip(0, batch * BATCH_BYTES + place);
        assertThat(mend()).as("at %d in batch %d", place, batch).isTrue();
        assertThat(segment).hasBinaryContent(whole);
      }
    }
  }

  @Test
  void eachHoleComesFromABrokerThatHasIt() throws IOException {
    Files.write(segment, new byte[whole.length]);
    flip(1, 2 * BATCH_BYTES - 2);
    flip(2, 4 * BATCH_BYTES - 2);
    assertThat(mend()).isTrue();
    assertThat(segment).hasBinaryContent(whole);
  }

  @Test
  void nothingIsWrittenIfNobodyHasAHole() throws IOException {
    flip(0, BATCH_BYTES - 2);
    for (int broker = 0; broker < 3; broker++) {
      flip(broker, 3 * BATCH_BYTES - 2);
    }
    requireLeftAlone();
  }

  /** Its batch has the right size and a valid checksum, and fits between its neighbours. */
  @Test
  void aBatchOfAnotherBranchIsNotTaken() throws IOException {
    Folders.log(brokers.folder(1), 4, "11113");
    flip(0, 3 * BATCH_BYTES - 2);
    requireLeftAlone();
  }

  @Test
  void aSegmentThatKafkaHasChangedMeanwhileIsLeftAlone() throws IOException {
    byte[] damaged = flip(0, BATCH_BYTES - 2);
    assertThat(repair().mendInPlace(brokers.folder(0), (file, as, work) -> false)).isFalse();
    assertThat(segment).hasBinaryContent(damaged);
  }

  @Test
  void aFileOfAnotherSizeNeedsARestart() throws IOException {
    Files.write(segment, Arrays.copyOf(whole, 3 * BATCH_BYTES));
    requireLeftAlone();
    assertThat(repair().othersHaveTheRest()).isTrue();
  }

  @Test
  void damagedIndexesNeedARestart() throws IOException {
    flip(0, BATCH_BYTES - 2);
    Files.write(KafkaSegment.beside(segment, Indexes.OFFSETS), new byte[8]);
    requireLeftAlone();
  }

  @Test
  void aCompactedLogNeedsARestart() throws IOException {
    flip(0, BATCH_BYTES - 2);
    known = new Known(whole.length, 8, true);
    requireLeftAlone();
  }

  @Test
  void aStartReadsSegmentsWhoseSealsAreDoubted() throws IOException {
    flip(0, BATCH_BYTES - 2);
    assertThat(new LogFolder(brokers.dir(0)).survey(Folders.LOG, false).isWhole()).isTrue();
    brokers.folder(0).doubtSeals();
    assertThat(new LogFolder(brokers.dir(0)).survey(Folders.LOG, false).isWhole()).isFalse();
  }

  private void requireLeftAlone() throws IOException {
    byte[] damaged = Files.readAllBytes(segment);
    assertThat(mend()).isFalse();
    assertThat(segment).hasBinaryContent(damaged);
  }

  private boolean mend() throws IOException {
    return repair().mendInPlace(brokers.folder(0), UNCHANGED);
  }

  private SegmentRepair repair() throws IOException {
    return new SegmentRepair(segment, known, PeerBroker.of(brokers.options(0)));
  }

  private byte[] flip(int broker, int position) throws IOException {
    Path file = KafkaSegment.path(brokers.folder(broker).path(Folders.LOG), 0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[position] ^= 0x40;
    Files.write(file, bytes);
    return bytes;
  }
}
