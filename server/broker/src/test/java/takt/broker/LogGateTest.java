package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gate of one copy of a log. {@code BrokersGateTest} has it on whole brokers. */
class LogGateTest {
  private static final long JOB = 1;
  private static final long STRANGER = 2;

  private record Batch(long offset, int rows, int mark) {}

  @TempDir Path root;

  @BeforeAll
  static void patch() {
    Patches.apply();
  }

  @Test
  void appendsCutsAndANewReadingAllHoldWhatTheMarksSay() throws IOException {
    Random random = new Random(7);
    List<Batch> batches = new ArrayList<>();
    long end = 0;
    try (var log = new GuardedLog(root)) {
      for (int step = 0; step < 1_000; step++) {
        if (random.nextInt(25) == 0 && !batches.isEmpty()) {
          int kept = Math.max(0, batches.size() - 1 - random.nextInt(4));
          end = batches.get(kept).offset;
          batches.subList(kept, batches.size()).clear();
          log.truncateTo(end);
        } else {
          boolean isStrangers = random.nextInt(3) == 0;
          int strangers = heldFrom(batches) == HeldRows.NONE ? Marks.OPEN : Marks.BEHIND;
          var batch =
              new Batch(
                  end,
                  1 + random.nextInt(isStrangers ? 50 : 6),
                  isStrangers ? strangers : random.nextInt(9));
          log.followMarked(isStrangers ? STRANGER : JOB, batch.rows, batch.mark);
          batches.add(batch);
          end += batch.rows;
        }
        if (random.nextInt(40) == 0) {
          log.roll();
        }
        LogGate.Held read = log.gate().heldByMarks();
        assertThat(log.gate().heldFrom())
            .as("step %d", step)
            .isEqualTo(heldFrom(batches))
            .isEqualTo(read == null ? HeldRows.NONE : read.from());
      }
    }
  }

  @Test
  void retentionStopsAtHeldRows() throws IOException {
    Map<String, Object> tiny = Map.of("cleanup.policy", "delete", "retention.bytes", 1);
    try (var log = new GuardedLog(root, tiny, new AgreedClock(List.of()))) {
      for (int mark : new int[] {Marks.OPEN, 1, 2, 3}) {
        log.roll();
        log.followMarked(JOB, 1, mark);
      }
      log.expire();
      assertThat(log.offsets()).containsExactly(1L, 2L, 3L);

      log.gate().open(JOB, 3);
      log.expire();
      assertThat(log.offsets()).containsExactly(3L);
    }
  }

  /** The first of the job's batches that no mark, its own or a later one, opens. */
  private static long heldFrom(List<Batch> batches) {
    long from = HeldRows.NONE;
    long rowsBeyondAMark = Long.MIN_VALUE / 2;
    for (int index = batches.size() - 1; index >= 0; index--) {
      Batch batch = batches.get(index);
      if (batch.mark == Marks.OPEN) {
        break;
      }
      if (batch.mark != Marks.BEHIND) {
        rowsBeyondAMark = Math.max(rowsBeyondAMark, -(1L << (batch.mark - 1)));
        if (rowsBeyondAMark >= 0) {
          break;
        }
        rowsBeyondAMark += batch.rows;
        from = batch.offset;
      }
    }
    return from;
  }
}
