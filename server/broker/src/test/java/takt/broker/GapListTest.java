package takt.broker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.broker.KafkaSegment.Batch;

/** The lists of gaps show each batch that has moved, and none that has not. */
class GapListTest {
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

  /** Many batches are the same byte for byte, and offsets are used again after a truncation. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void noHistoryMakesASoundLogLookDamagedOrHidesAMove(int seed) throws Exception {
    Random random = new Random(seed);
    for (int step = 0; step < 120; step++) {
      String key = "k" + random.nextInt(12);
      List<Long> offsets = log.offsets();
      switch (offsets.size() < 3 ? 0 : random.nextInt(9)) {
        case 0, 1 -> log.append(1, key, "k" + random.nextInt(12));
        case 2, 3 -> log.follow(key, random.nextInt(4), random.nextInt(4), 0);
        case 4 -> log.roll();
        case 5 -> log.compact(() -> {});
        case 6 -> log.restart();
        case 7 -> {
          log.truncateTo(lastBatchOffset());
          log.restart();
          log.follow(key, 0, 0, 0, 0);
        }
        default -> {
          int gap = 1 + random.nextInt(3);
          log.rollAt(log.end() + gap);
          log.follow(key, gap, 0);
        }
      }
      for (long offset : log.offsets()) {
        assertThat(log.fetch(offset)).isNotEmpty();
        assertThat(log.fetch(Math.max(0, offset - 1))).isNotEmpty();
      }
      assertThat(log.suspects()).isEmpty();
      assertThat(log.survey().isWhole()).as("whole after step %d", step).isTrue();
    }
    log.roll();
    requireEveryMoveFound();
  }

  @Test
  void aFollowerListsTheGapsThatItCopies() throws IOException {
    log.follow("a", 0, 3, 3);
    log.follow("b", 3, 0);
    log.roll();
    log.follow("c", 3, 3, 0);
    requireEveryMoveFound();
  }

  @Test
  void aGapMayBeFilledAfterATruncation() throws IOException {
    log.follow("a", 0, 5, 0);
    log.truncateTo(1);
    log.follow("b", 0, 0);

    assertThat(log.fetch(0)).containsExactly("0=a", "1=b", "2=b");
    assertThat(log.survey().isWhole()).isTrue();
  }

  @Test
  void aStartListsTheGapsOfAFolderThatHasNoLists() throws IOException {
    log.follow("a", 0, 3, 3, 0);
    Files.delete(GapList.beside(log.firstSegment()));
    log.restart();
    requireEveryMoveFound();
  }

  /** The reader comes from the gap at the end of the segment before. */
  @Test
  void aBatchThatHasMovedBelowItsSegmentIsNotSkipped() throws Exception {
    log.append(1, "a");
    log.rollAt(4);
    log.follow("b", 3, 0);
    assertThat(log.fetch(1)).containsExactly("4=b", "5=b");
    move(log.segments().get(1), 0, 0);

    assertThatThrownBy(() -> log.fetch(1)).isInstanceOf(KafkaStorageException.class);
  }

  @Test
  void aListKeepsItsFormAndItsDamageCondemnsNothing() throws IOException {
    log.follow("a", 0, 3, 0);
    Path list = GapList.beside(log.firstSegment());
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(list)))
        .isEqualTo("01" + "0000000000000001" + "0000000000000004" + "b6ad3ee1");

    for (int bit = 0; bit < 8 * GapList.ENTRY_BYTES; bit++) {
      GuardedLog.flip(list, bit / 8, 1 << bit % 8);
      assertThat(log.fetch(0)).containsExactly("0=a", "4=a", "5=a");
      GuardedLog.flip(list, bit / 8, 1 << bit % 8);
    }
  }

  private long lastBatchOffset() throws IOException {
    List<Batch> all = new ArrayList<>();
    for (Path segment : log.segments()) {
      all.addAll(batches(segment));
    }
    return all.get(all.size() - 1).offset();
  }

  /** A fetch from just before a batch's true place must not get past it. */
  private void requireEveryMoveFound() throws IOException {
    for (Path segment : log.segments()) {
      for (Batch batch : batches(segment)) {
        for (int by : new int[] {-2, -1, 1, 2}) {
          move(segment, batch.position(), batch.offset() + by);
          Files.deleteIfExists(segment.resolveSibling(Seals.FILE));
          assertThat(log.survey().isWhole()).as("%s moved by %d", batch, by).isFalse();
          for (long from = Math.max(0, batch.offset() - 3); from < batch.nextOffset(); from++) {
            requireNotPassed(from, batch);
          }
          move(segment, batch.position(), batch.offset());
        }
      }
    }
  }

  private void requireNotPassed(long from, Batch batch) throws IOException {
    try {
      assertThat(log.fetch(from))
          .as("from %d, with %s moved", from, batch)
          .allMatch(got -> Long.parseLong(got.substring(0, got.indexOf('='))) < batch.offset());
    } catch (KafkaStorageException refused) {
      assertThat(log.suspects()).isNotEmpty();
    }
  }

  private static List<Batch> batches(Path segment) throws IOException {
    List<Batch> all = new ArrayList<>();
    try (var file = new KafkaSegment(segment)) {
      for (long position = 0; position < file.sizeBytes(); ) {
        all.add(requireNonNull(file.at(position)));
        position = all.get(all.size() - 1).end();
      }
    }
    return all;
  }

  private static void move(Path segment, long position, long offset) throws IOException {
    try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(position);
      file.writeLong(offset);
    }
  }
}
