package takt.engine.migrations;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.policy.CheckpointTuning;
import takt.engine.policy.RecomputeTuning;

/**
 * Gives the first batch that one try of a recomputation runs its {@link takt.engine.log.Owners},
 * where 0.2.0 left out the note after a checkpoint. The last note before it still holds, since an
 * attempt always makes one after another's commit. It reads the lineage backwards, in batch ranges
 * that double.
 */
public final class EarlierOwners {
  private static final byte[] NONE = {};

  private final LogReader reader;
  private boolean isSettled;
  private long batchRangeBatches = CheckpointTuning.PAIRED_ALIGNMENT;

  /** The batches that it has read and that were run. */
  private long seen;

  public EarlierOwners(LogReader reader) {
    this.reader = reader;
  }

  /** Takes the try's manifests in their order, and hands them on. */
  public void complete(List<Manifest> some, Head head, Consumer<List<Manifest>> then) {
    int at = (int) some.stream().takeWhile(Manifest::isSkipped).count();
    boolean lacksNote = !isSettled && at < some.size() && some.get(at).owners().length == 0;
    isSettled |= at < some.size();
    if (!lacksNote) {
      then.accept(some);
      return;
    }
    searchBefore(
        some.get(at).batch(),
        head,
        owners -> {
          List<Manifest> noted = new ArrayList<>(some);
          noted.set(at, some.get(at).withOwners(owners));
          then.accept(noted);
        });
  }

  private void searchBefore(long end, Head head, Consumer<byte[]> then) {
    long first = Math.max(head.firstLineage(), end - batchRangeBatches);
    batchRangeBatches *= 2;
    if (first >= end || seen > RecomputeTuning.MOST_BATCHES_AFTER_OWNERS) {
      then.accept(NONE);
    } else {
      read(first, first, end, NONE, then);
    }
  }

  /** Reads the rest of a batch range, in which {@code found} is the last note so far. */
  private void read(long first, long next, long end, byte[] found, Consumer<byte[]> then) {
    reader.read(
        next,
        result -> {
          if (result instanceof LogReader.Batches batches) {
            List<Manifest> some =
                batches.manifests().stream().filter(m -> m.batch() < end).toList();
            seen += some.stream().filter(m -> !m.isSkipped()).count();
            byte[] last =
                some.stream().map(Manifest::owners).reduce(found, (a, b) -> b.length > 0 ? b : a);
            long after = some.get(some.size() - 1).lastBatch() + 1;
            if (after < end) {
              read(first, after, end, last, then);
            } else if (last.length > 0) {
              then.accept(last);
            } else {
              searchBefore(first, batches.head(), then);
            }
          } else if (result instanceof LogReader.Trimmed trimmed) {
            searchBefore(end, trimmed.head(), then);
          } else {
            then.accept(NONE);
          }
        });
  }
}
