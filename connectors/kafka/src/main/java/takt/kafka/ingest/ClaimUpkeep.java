package takt.kafka.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.ingest.ClaimEntry.Tick;

/** Writes the ticks of a {@link ClaimLog}, and looks after its {@link KeyRoom}, on one thread. */
final class ClaimUpkeep {
  private static final Logger LOG = LoggerFactory.getLogger(ClaimUpkeep.class);
  private static final Duration STEP = Duration.ofSeconds(1);

  /** A longer step counts as this, so a clock that jumps gains nothing. */
  static final Duration LONGEST_STEP = Duration.ofSeconds(5);

  private final ClaimLog log;
  private @Nullable Tick awaited;
  private long waitedNanos;

  ClaimUpkeep(ClaimLog log) {
    this.log = log;
  }

  /** Returns once the log is closed. */
  void run(KeyRoom room) {
    long lastNanos = System.nanoTime();
    while (!log.isClosed()) {
      try {
        log.awaitRead(0, Deadline.after(KeyedCall.PATIENCE));
        room.provide(log.rememberedBytes());
        long stepNanos = System.nanoTime() - lastNanos;
        lastNanos += stepNanos;
        pass(stepNanos);
      } catch (IOException | KafkaException e) {
        LOG.debug("The keys' upkeep is tried again: {}", e.getMessage());
      }
      LockSupport.parkNanos(STEP.toNanos());
    }
  }

  /** Hears that this process has run for so long since the last call. */
  void pass(long nanos) throws IOException {
    Tick next = log.nextTick();
    boolean isSame = next != null && next.equals(awaited);
    waitedNanos = isSame ? waitedNanos + Math.min(Math.max(0, nanos), LONGEST_STEP.toNanos()) : 0;
    awaited = next;
    if (next != null && (next.agedBefore() == 0 || waitedNanos >= ClaimAges.PERIOD.toNanos())) {
      log.add(next, Deadline.after(LONGEST_STEP));
    }
  }
}
