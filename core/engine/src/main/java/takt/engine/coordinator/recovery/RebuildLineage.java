package takt.engine.coordinator.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import takt.engine.job.JobSpec;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Countdown;
import takt.engine.policy.RecoveryTuning;

/**
 * What a rebuild needs of the log: the checkpoint's indexes, and the manifests from its batch on.
 * After a loss it is read while the workers stop.
 */
final class RebuildLineage {
  /** Reading a manifest takes as long as writing it into the starts of this many workers. */
  private static final int READING_POINTS = 8;

  private final LogReader log;
  private final CheckpointFallback fallback;
  private final Head head;
  private final Checkpoint base;
  private final long lastBatch;
  private final int workers;

  /** The job's spec, with the revisions that workers still have loaded. */
  private final JobSpec loaded;

  private final Checkpoint.Index[] indexes;

  /** Each page's manifests and the tail's, by the first batch that is wanted of them. */
  private final NavigableMap<Long, List<Manifest>> parts = new TreeMap<>();

  private final Runnable arrived;
  private BiConsumer<List<Checkpoint.Index>, List<Manifest>> done = (unused, alsoUnused) -> {};
  private final boolean iterates;
  private boolean reading;
  private boolean isRefused;
  private long weightBytes;
  private long points;

  RebuildLineage(LogReader log, FencedJob fenced, int workers) {
    this.log = log;
    this.workers = workers;
    head = fenced.head();
    iterates = fenced.job().mode().iterates();
    loaded = fenced.job().spec().afterCheckpoint(head.checkpoint().batch());
    base = fenced.base();
    lastBatch = fenced.head().committed();
    fallback = fenced.fallback();
    indexes = new Checkpoint.Index[base.layers().size()];
    long first = Math.max(0, base.batch());
    parts.put(first, List.of());
    head.pages().stream()
        .filter(page -> page.lastBatch() >= first && page.lastBatch() < lastBatch)
        .forEach(page -> parts.put(page.lastBatch() + 1, List.of()));
    arrived =
        Countdown.of(
            indexes.length + parts.size() + 1,
            () ->
                done.accept(
                    Arrays.asList(indexes),
                    parts.values().stream().flatMap(List::stream).toList()));
  }

  void read() {
    if (reading) {
      return;
    }
    reading = true;
    for (int i = 0; i < indexes.length; i++) {
      int layer = i;
      log.fetch(
          base.layers().get(layer).index(),
          Checkpoint.Index.FORMAT,
          index -> {
            indexes[layer] = index;
            arrived.run();
          });
    }
    for (long first : List.copyOf(parts.keySet())) {
      Long next = parts.higherKey(first);
      List<Manifest> manifests = new ArrayList<>();
      log.readEach(
          head,
          first,
          next == null ? lastBatch : next - 1,
          manifest -> keep(manifest, manifests),
          () -> {
            if (!isRefused) {
              parts.put(first, manifests);
              arrived.run();
            }
          });
    }
  }

  private void keep(Manifest manifest, List<Manifest> into) {
    if (isRefused) {
      return;
    }
    // The notes of owners show where an iterative job's replay may take a checkpoint.
    into.add(iterates ? manifest.lineage().withOwners(manifest.owners()) : manifest.lineage());
    if (manifest.lastBatch() <= base.batch()) {
      return;
    }
    weightBytes += Manifest.lineageBytes(manifest.cuts().size(), manifest.carry().length, workers);
    points += READING_POINTS + workers;
    if (base.batch() == head.checkpoint().batch()) {
      if (weightBytes > RecoveryTuning.MAX_LINEAGE_BYTES) {
        isRefused = true;
        parts.clear();
        fallback.lineageIsTooLong();
      }
    } else if (!loaded.continues(manifest.revision())) {
      refuse("the job has been upgraded since");
    } else if (weightBytes > RecoveryTuning.MAX_LINEAGE_BYTES
        || points > RecoveryTuning.MAX_FALLBACK_POINTS) {
      refuse(CheckpointFallback.TOO_LONG);
    }
  }

  private void refuse(String why) {
    isRefused = true;
    fallback.isTooFarBack(why);
  }

  /** May be called once. */
  void whenRead(BiConsumer<List<Checkpoint.Index>, List<Manifest>> action) {
    done = action;
    read();
    arrived.run();
  }
}
