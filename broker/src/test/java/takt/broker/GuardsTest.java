package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.knownbugs.KnownBug;

/** A bit flips in a closed segment, and Kafka reads it before the patrol does. */
class GuardsTest {
  private static final int OFFSET_LOW_BYTE = 7;
  private static final int LAST_VALUE = -2;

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
  @KnownBug(id = "N187", failsWith = "the refusal")
  void compactionGivesDamageNoNewChecksum() throws Exception {
    log.append(1, "a", "b");
    log.append(2, "a");
    log.roll();
    log.flip(0, LAST_VALUE, 1);
    requireRefused(() -> log.compact(() -> {}));
    requireRefused(() -> log.fetch(0));
  }

  @Test
  @KnownBug(id = "N188", failsWith = "the refusal")
  void aLookUpByTimeBelievesNoDamagedOffset() throws IOException {
    appendTwentyBatches();
    log.flip(10, OFFSET_LOW_BYTE, 64);
    requireRefused(() -> log.offsetAt(1_100));
  }

  @Test
  @KnownBug(id = "N189", failsWith = "the refusal")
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

  /** Batch n has the offsets 2n and 2n + 1, and the time 1,000 + 10n. */
  private void appendTwentyBatches() throws IOException {
    for (int batch = 0; batch < 20; batch++) {
      log.append(1_000 + 10 * batch, "a" + batch, "b" + batch);
    }
    log.roll();
  }

  private void requireRefused(ThrowingCallable read) throws IOException {
    assertThat(catchThrowable(read)).as("the refusal").isInstanceOf(KafkaStorageException.class);
    assertThat(log.suspects()).containsExactly(log.firstSegment());
  }
}
