package takt.engine.commit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import takt.base.Metastore;
import takt.base.Wire;
import takt.engine.log.Head;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.CommitTuning;

/**
 * Joins entries of a log's tail while it cannot be sealed, as when a second host is down. Every
 * commit rewrites the list of entries, so their number has a limit, which most jobs would reach
 * long before that of their size.
 */
final class TailPacker {
  private final long job;
  private final LogWriter log;
  private final Runnable rested;

  /** The entries before this batch are as full as they get. */
  private long looseFrom;

  private boolean busy;

  TailPacker(long job, LogWriter log, Runnable rested) {
    this.job = job;
    this.log = log;
    this.rested = rested;
  }

  /**
   * Joins some entries if that is due, and says whether the tail is being changed.
   *
   * @param unsealed the manifests of the last entries, which no seal under way will delete
   */
  boolean maybePack(List<Manifest> unsealed) {
    long[] tail = log.head().tail();
    while (!busy && tail.length >= CommitTuning.PACK_AT && !unsealed.isEmpty()) {
      long from = Math.max(looseFrom, unsealed.get(0).batch());
      long[] loose = Arrays.stream(tail).filter(first -> first >= from).toArray();
      if (loose.length <= CommitTuning.PACK) {
        break;
      }
      List<Manifest> manifests = unsealed.stream().filter(m -> m.batch() >= loose[0]).toList();
      int count = fittingEntries(loose, manifests);
      if (count < 2) {
        looseFrom = loose[1];
      } else {
        pack(Arrays.copyOf(loose, count), loose[count], manifests);
      }
    }
    return busy;
  }

  /** How many of the first entries fit into one. The last is left out. */
  private static int fittingEntries(long[] loose, List<Manifest> manifests) {
    int count = 0;
    long sizeBytes = 0;
    for (Manifest manifest : manifests) {
      sizeBytes += Wire.encode(manifest).length;
      if (sizeBytes > CommitTuning.ENTRY_BYTES || count == CommitTuning.PACK) {
        break;
      }
      count += manifest.lastBatch() + 1 == loose[count + 1] ? 1 : 0;
    }
    return count;
  }

  private void pack(long[] entries, long endBatch, List<Manifest> manifests) {
    busy = true;
    List<Metastore.Change> changes = new ArrayList<>();
    for (long first : entries) {
      changes.add(new Metastore.Delete(MetastorePaths.tail(job, first)));
    }
    LogSegment joined =
        new LogSegment(manifests.stream().filter(m -> m.batch() < endBatch).toList(), List.of());
    changes.add(
        new Metastore.Create(
            MetastorePaths.tail(job, entries[0]), LogSegment.FORMAT.encode(joined)));
    log.edit(
        new LogWriter.Edit(
            head -> without(head, entries[1], endBatch),
            changes,
            () -> {
              looseFrom = endBatch;
              busy = false;
              rested.run();
            }));
  }

  private static Head without(Head head, long fromBatch, long endBatch) {
    long[] tail =
        Arrays.stream(head.tail())
            .filter(first -> first < fromBatch || first >= endBatch)
            .toArray();
    return head.withLog(head.pages(), tail, head.tailBytes());
  }
}
