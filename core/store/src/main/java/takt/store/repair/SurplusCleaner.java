package takt.store.repair;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import takt.base.EventLoop;
import takt.store.disk.BlockSegment;
import takt.store.disk.IndexRun;
import takt.store.disk.LocalBlocks;

/**
 * Drops segments that hold only blocks of which this worker is no longer a holder.
 *
 * <p>Old confirmations are not enough for that. Every holder must confirm every block again, within
 * a short time, and under the same roster as this worker has. So two workers can never each drop a
 * block because the other has it: a holder that confirmed under one roster drops only under a later
 * one, and only after that one's holders have confirmed.
 */
final class SurplusCleaner {
  /** How old a confirmation may be when its block is dropped. */
  private static final long FRESH_MS = 30_000;

  /** Few enough to be confirmed in that time. */
  private static final int MOST_BLOCKS_AT_ONCE = 50_000;

  private static final long LOOK_EVERY_MS = 5000;

  private final EventLoop loop;
  private final LocalBlocks storage;
  private final PendingReplicas pendingReplicas;

  /** The segments that are being confirmed for the last time, and by when that must end. */
  private final Map<BlockSegment, Long> leaving = new LinkedHashMap<>();

  /** Segments with an unreadable block that a holder lacks, and when to try them again. */
  private final Map<BlockSegment, Long> kept = new LinkedHashMap<>();

  private final Set<Integer> droppedShelves = new HashSet<>();
  private long nextLookMs = Long.MIN_VALUE;

  SurplusCleaner(EventLoop loop, LocalBlocks storage, PendingReplicas pendingReplicas) {
    this.loop = loop;
    this.storage = storage;
    this.pendingReplicas = pendingReplicas;
  }

  void rosterChanged() {
    leaving.clear();
    // This worker holds a shelf again that it had dropped. A peer that missed the rosters in
    // between would still count on its old confirmations.
    if (droppedShelves.stream().anyMatch(pendingReplicas::holds)) {
      droppedShelves.clear();
      storage.nextGeneration();
    }
  }

  /** Whether a confirmation by a peer with this roster counts. */
  boolean mayCount(IndexRun run, long rosterVersion) {
    return !leaving.containsKey(run.segment)
        || rosterVersion == pendingReplicas.placement().roster().version();
  }

  void keep(BlockSegment segment) {
    leaving.remove(segment);
    kept.put(segment, loop.millis() + 10 * FRESH_MS);
  }

  void tick() {
    long nowMs = loop.millis();
    leaving.values().removeIf(untilMs -> nowMs > untilMs);
    kept.values().removeIf(untilMs -> nowMs > untilMs);
    if (!leaving.isEmpty() || nowMs < nextLookMs) {
      return;
    }
    nextLookMs = nowMs + LOOK_EVERY_MS;
    int blocks = 0;
    for (BlockSegment segment :
        pendingReplicas.surplusRuns().stream().map(r -> r.segment).distinct().toList()) {
      if (blocks < MOST_BLOCKS_AT_ONCE && mayLeave(segment)) {
        leaving.put(segment, nowMs + FRESH_MS);
        for (IndexRun run : segment.runs) {
          pendingReplicas.gained(run, 0);
          blocks += run.count();
        }
      }
    }
  }

  void dropConfirmed() {
    for (Map.Entry<BlockSegment, Long> entry : List.copyOf(leaving.entrySet())) {
      BlockSegment segment = entry.getKey();
      if (loop.millis() <= entry.getValue() && mayLeave(segment)) {
        leaving.remove(segment);
        segment.runs.forEach(run -> droppedShelves.add(run.key.shelf()));
        storage.drop(segment);
      }
    }
  }

  private boolean mayLeave(BlockSegment segment) {
    return segment.isSealed()
        && !kept.containsKey(segment)
        && segment.runs.stream()
            .allMatch(run -> pendingReplicas.isSurplus(run) && pendingReplicas.isConfirmed(run));
  }
}
