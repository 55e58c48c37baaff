package takt.broker;

import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bit flips in a closed segment, and Kafka reads it before the patrol does. */
class GuardsTest {
  private static final int OFFSET_LOW_BYTE = 7;
  private static final int LAST_VALUE = -2;
  private static final int FIRST_ABORTED_LOW_BYTE = 17;

  private GuardedLog log;

  @BeforeEach
  void open(@TempDir Path root) throws IOException {
    Patches.apply();
    log = new GuardedLog(root);
  }

  @AfterEach
  void close() throws IOException {
    log.close();
  }

  @Test
  void compactionGivesDamageNoNewChecksum() throws Exception {
    log.append(1, "a", "b");
    log.append(2, "a");
    log.roll();
    log.flip(0, LAST_VALUE, 1);
    requireNotCompacted(() -> {});
    requireRefused(() -> log.fetch(0));
  }

  /** The wrong start would hide the record before the transaction. */
  @Test
  void aCompactedSegmentsAbortsAreNotReadFromItsFileLater() throws Exception {
    log.append(1, "a");
    log.appendAborted("b");
    log.roll();
    log.compact(() -> {});
    GuardedLog.flip(
        KafkaSegment.beside(log.firstSegment(), Indexes.ABORTS), FIRST_ABORTED_LOW_BYTE, 1);

    assertThat(log.abortedFrom()).containsExactly(1L);
  }

  @Test
  void aCompactedSegmentsAbortsAreNotReadBackFromItsFile() throws Exception {
    log.append(1, "a");
    log.appendAborted("b");
    log.roll();
    log.append(1, "c");
    log.roll();
    Path made = KafkaSegment.beside(log.firstSegment(), Indexes.ABORTS + ".cleaned");
    var flips = new AtomicInteger();
    log.compact(
        () -> {
          if (made.toFile().length() > 0 && flips.getAndIncrement() == 0) {
            assertThatCode(() -> GuardedLog.flip(made, FIRST_ABORTED_LOW_BYTE, 1))
                .doesNotThrowAnyException();
          }
        });

    assertThat(flips).hasPositiveValue();
    assertThat(log.abortedFrom()).containsExactly(1L);
  }

  /** The wrong offset would make the older value of its key the newest. */
  @Test
  void compactionBelievesNoDamagedOffset() throws Exception {
    log.append(1, "a");
    log.append(2, "a");
    log.roll();
    log.flip(0, OFFSET_LOW_BYTE, 1);
    requireNotCompacted(() -> {});
  }

  /** The cleaner's first read maps the keys, and its second copies the records. */
  @ParameterizedTest
  @CsvSource({"1, -2", "2, -2", "1, 7", "2, 7"})
  void damageDuringACompactionEndsIt(int read, int place) throws Exception {
    log.append(1, "a", "b");
    log.append(2, "a");
    log.roll();
    var reads = new AtomicInteger();
    requireNotCompacted(
        () -> {
          if (reads.incrementAndGet() == read) {
            assertThatCode(() -> log.flip(0, place, 1)).doesNotThrowAnyException();
          }
        });
  }

  @Test
  void aFetchThatRacesACompactionFindsNoDamage() throws Exception {
    log.append(1, "first");
    var done = new AtomicBoolean();
    var reader =
        new FutureTask<>(
            () -> {
              while (!done.get()) {
                assertThat(log.fetch(0)).startsWith("0=first");
              }
              return true;
            });
    new Thread(reader).start();
    try {
      for (int round = 0; round < 20; round++) {
        log.append(1, "a", "b" + round);
        log.roll();
        log.compact(() -> {});
      }
    } finally {
      done.set(true);
    }
    assertThat(reader.get()).isTrue();
    assertThat(log.suspects()).isEmpty();
  }

  /** Times go back and forth or stay the same, and compaction leaves gaps. */
  @ParameterizedTest
  @ValueSource(ints = {1, 70})
  void aSoundLogIsCompactedAndSearchedByTime(int tickMs) throws Exception {
    Random random = new Random(1);
    List<Long> times = new ArrayList<>();
    for (int batch = 1; batch <= 200; batch++) {
      long timeMs = (5L * batch + random.nextInt(60)) / tickMs * tickMs;
      log.append(timeMs, "a" + random.nextInt(40), "b" + random.nextInt(40));
      times.addAll(List.of(timeMs, timeMs));
      if (batch % 45 == 0) {
        log.roll();
        log.compact(() -> {});
      }
      List<Long> kept = log.offsets();
      for (long wanted = batch % 7; wanted < 5L * batch + 70; wanted += 7) {
        long least = wanted;
        long first =
            kept.stream().filter(at -> times.get(at.intValue()) >= least).findFirst().orElse(-1L);
        assertThat(log.offsetAt(wanted)).isEqualTo(first);
      }
      assertThat(log.offsetAt(MAX_TIMESTAMP)).isNotNegative();
    }
    assertThat(log.offsets()).hasSizeLessThan(150);
    assertThat(log.suspects()).isEmpty();
  }

  /** The places are in its length, format, newest timestamp and value. */
  @ParameterizedTest
  @ValueSource(ints = {11, 16, 41, LAST_VALUE})
  void aLookUpByTimeBelievesNoDamagedBatch(int place) throws IOException {
    appendTwentyBatches();
    log.flip(10, place, 4);
    requireRefused(() -> log.offsetAt(1_100));
  }

  @Test
  void aLookUpByTimeBelievesNoDamagedIndex() throws IOException {
    appendTwentyBatches();
    int firstOffsetsLowByte = 11;
    GuardedLog.flip(KafkaSegment.beside(log.firstSegment(), ".timeindex"), firstOffsetsLowByte, 16);
    requireRefused(() -> log.offsetAt(1_040));
  }

  @Test
  void aLookUpOfTheLatestRecordBelievesNoDamagedOffset() throws IOException {
    appendTwentyBatches();
    log.flip(19, OFFSET_LOW_BYTE, 32);
    requireRefused(() -> log.offsetAt(MAX_TIMESTAMP));
  }

  @Test
  void aLookUpByTimeBelievesNoDamagedOffset() throws IOException {
    appendTwentyBatches();
    log.flip(10, OFFSET_LOW_BYTE, 64);
    requireRefused(() -> log.offsetAt(1_100));
  }

  @Test
  void aBatchThatHasMovedIntoAGapIsNotServed() throws Exception {
    log.append(1, "first");
    log.append(2, "a", "b", "c", "d", "e");
    log.append(3, "a", "b", "c", "d", "e");
    log.append(4, "last");
    log.roll();
    log.compact(() -> {});
    assertThat(log.fetch(9)).containsExactly("9=d", "10=e", "11=last");
    log.flip(1, OFFSET_LOW_BYTE, 2);
    requireRefused(() -> log.fetch(8));
  }

  @Test
  void aLookUpByTimeGoesOnPastASegmentWhoseLatestRecordIsTrimmed() throws IOException {
    log.append(9_000, "trimmed");
    log.append(1_000, "early");
    log.roll();
    log.append(5_000, "wanted");
    log.trimTo(1);

    assertThat(log.offsetAt(2_000)).as("the first record that is late enough").isEqualTo(2);
  }

  @Test
  void aLookUpByTimeBelievesNoIndexThatNamesALaterBatchOfTheSameTime() throws IOException {
    for (int batch = 0; batch < 20; batch++) {
      log.append(1_000, "a" + batch);
    }
    log.roll();
    assertThat(log.offsetAt(1_000)).isZero();
    int secondIndexed = Files.readAllBytes(KafkaSegment.beside(log.firstSegment(), ".index"))[11];
    GuardedLog.flip(KafkaSegment.beside(log.firstSegment(), ".timeindex"), 11, secondIndexed);

    requireRefused(() -> log.offsetAt(1_000));
  }

  /** Batch n has the offsets 2n and 2n + 1, and the time 1,000 + 10n. */
  private void appendTwentyBatches() throws IOException {
    for (int batch = 0; batch < 20; batch++) {
      log.append(1_000 + 10 * batch, "a" + batch, "b" + batch);
    }
    log.roll();
  }

  private void requireNotCompacted(Runnable step) throws IOException {
    assertThat(catchThrowable(() -> log.compact(step)))
        .hasStackTraceContaining(CorruptRecordException.class.getName());
    assertThat(log.suspects()).containsExactly(log.firstSegment());
  }

  private void requireRefused(ThrowingCallable read) throws IOException {
    assertThat(catchThrowable(read)).as("the refusal").isInstanceOf(KafkaStorageException.class);
    assertThat(log.suspects()).containsExactly(log.firstSegment());
  }
}
