package takt.engine.commit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.log.Head;
import takt.engine.log.Holdup;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.log.Totals;
import takt.runtime.Counts;

/**
 * What one write of a {@link LogWriter} adds to the commit log. It has no bytes if the write only
 * edits the head.
 *
 * @param manifests those of the batches that are taken, as they are stored
 */
record TailEntry(List<LogWriter.Entry> taken, List<Manifest> manifests, byte[] bytes) {
  /**
   * @param lastHoldup that of the last batch in the log that was run
   * @param owed null unless the first batch that was run must name its attempt's owners
   */
  static TailEntry of(
      List<LogWriter.Entry> taken,
      Head head,
      Fence fence,
      long nowMs,
      @Nullable Holdup lastHoldup,
      @Nullable OwnerNotes owed) {
    if (taken.isEmpty()) {
      return new TailEntry(taken, List.of(), new byte[0]);
    }
    List<Manifest> manifests = new ArrayList<>();
    OwnerNotes owners = owed;
    Holdup before = lastHoldup;
    Counts counts = head.counts();
    for (LogWriter.Entry entry : taken) {
      counts = counts.plus(entry.added());
      Holdup wait = new Holdup(Holdup.Kind.METASTORE, nowMs - entry.readyAtMs(), -1, -1, 0);
      Manifest manifest =
          entry
              .manifest()
              .committed(fence.attempt(), nowMs, wait)
              .following(before)
              .withCounts(counts);
      if (manifest.isSkipped()) {
        manifests.add(manifest);
      } else {
        before = manifest.holdup();
        manifests.add(owners == null ? manifest : owners.note(manifest));
        owners = null;
      }
    }
    return new TailEntry(
        taken, manifests, LogSegment.FORMAT.encode(new LogSegment(manifests, List.of())));
  }

  /**
   * The head once this entry follows its log.
   *
   * @param onOneHost see {@link Head#heldForHost}
   */
  Head appendedTo(Head from, Fence writer, boolean onOneHost) {
    long committed = from.committed();
    long firstIteration = from.firstIteration();
    boolean ended = from.ended();
    Totals totals = from.totals();
    for (LogWriter.Entry entry : taken) {
      if (entry.manifest().batch() != committed + 1) {
        throw new IllegalStateException(
            "batch " + entry.manifest().batch() + " does not follow " + committed);
      }
      committed = entry.manifest().lastBatch();
      firstIteration = firstIteration < 0 && entry.iteration() ? committed : firstIteration;
      ended = entry.last();
      totals = totals.plus(entry.manifest().totals());
    }
    long[] tail = from.tail();
    if (!taken.isEmpty()) {
      tail = Arrays.copyOf(tail, tail.length + 1);
      tail[tail.length - 1] = from.committed() + 1;
    }
    return new Head(
        writer,
        committed,
        ended,
        firstIteration,
        totals,
        from.checkpoint(),
        from.older(),
        from.pages(),
        tail,
        from.tailBytes() + bytes.length,
        from.firstOutput(),
        from.anchors(),
        from.held(),
        taken.isEmpty() ? from.budgets() : taken.get(taken.size() - 1).budgets(),
        from.heldForHost() || onOneHost,
        taken.isEmpty() ? from.counts() : manifests.get(manifests.size() - 1).counts(),
        taken.isEmpty() ? from.basis() : taken.get(taken.size() - 1).basis());
  }
}
