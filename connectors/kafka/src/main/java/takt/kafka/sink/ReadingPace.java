package takt.kafka.sink;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Knows who waits for a {@link GapWatch}, which then reads at full speed. A stop waits for all of a
 * reading. Rows wait only for its beginning, since each broker's restart would otherwise halt a
 * large sink for hours. See journal/bugs/R4-D9-rows-behind-a-gap.md. Guarded by its watch.
 */
final class ReadingPace {
  /**
   * Rows wait for so many of a topic's fetches, and for more while they take no longer than that.
   */
  private static final int HELD_FETCHES = 64;

  private static final Duration HELD = Duration.ofSeconds(1);

  /** Old records may be out of reach, as in tiered storage, while a partition takes new ones. */
  private static final Duration LONGEST_HELD = Duration.ofSeconds(5);

  /** A stop that still waits says so more often. */
  private static final Duration HURRY = Duration.ofSeconds(3);

  private final Map<Integer, CompletableFuture<Void>> held = new HashMap<>();
  private long heldSinceNanos;
  private int fetches;
  private long hurriedNanos = System.nanoTime() - HURRY.toNanos();

  /** Has a partition's rows wait. */
  void hold(int partition) {
    if (held.isEmpty()) {
      heldSinceNanos = System.nanoTime();
      fetches = 0;
    }
    held.computeIfAbsent(
        partition,
        first ->
            new CompletableFuture<Void>()
                .completeOnTimeout(null, LONGEST_HELD.toMillis(), TimeUnit.MILLISECONDS));
  }

  boolean holds(int partition) {
    return held.containsKey(partition);
  }

  CompletableFuture<Void> released(int partition) {
    return held.getOrDefault(partition, CompletableFuture.completedFuture(null));
  }

  void release(int partition) {
    CompletableFuture<Void> waiting = held.remove(partition);
    if (waiting != null) {
      waiting.complete(null);
    }
  }

  void releaseAll() {
    List.copyOf(held.keySet()).forEach(this::release);
  }

  /** Counts a fetch, and returns the partitions whose rows have waited long enough. */
  List<Integer> fetched() {
    long nanos = System.nanoTime() - heldSinceNanos;
    Duration limit = ++fetches >= HELD_FETCHES ? HELD : LONGEST_HELD;
    return nanos >= limit.toNanos() ? List.copyOf(held.keySet()) : List.of();
  }

  void hurry() {
    hurriedNanos = System.nanoTime();
  }

  boolean holdsAny() {
    return !held.isEmpty();
  }

  boolean isAwaited() {
    return holdsAny() || System.nanoTime() - hurriedNanos < HURRY.toNanos();
  }
}
