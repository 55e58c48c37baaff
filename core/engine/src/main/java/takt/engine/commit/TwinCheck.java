package takt.engine.commit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import takt.engine.log.Digests;
import takt.engine.log.Manifest;
import takt.runtime.JobFailedException;

/**
 * Compares an attempt's batches with those that its twin has committed. An attempt commits a batch
 * only once all its earlier ones have matched, so its state is always that of the committed
 * history.
 */
final class TwinCheck {
  /** Bounded by how far the coordinator lets a twin fall behind. */
  private final Deque<Manifest> committed = new ArrayDeque<>();

  private final Function<byte[], List<String>> stagesOfCarry;

  TwinCheck(Function<byte[], List<String>> stagesOfCarry) {
    this.stagesOfCarry = stagesOfCarry;
  }

  void committed(List<Manifest> manifests) {
    manifests.forEach(manifest -> committed.add(manifest.lineage()));
  }

  /**
   * Takes from the queue, and returns, the entries that are committed already. The twins may have
   * skipped different runs of empty batches, so a part of such a run may stay in the queue.
   *
   * @throws JobFailedException if one differs
   */
  List<LogWriter.Entry> confirm(Deque<LogWriter.Entry> own) {
    List<LogWriter.Entry> confirmed = new ArrayList<>();
    while (!own.isEmpty() && !committed.isEmpty()) {
      LogWriter.Entry entry = own.remove();
      Manifest mine = entry.manifest();
      Manifest theirs = committed.element();
      compare(mine, theirs);
      if (theirs.lastBatch() <= mine.lastBatch()) {
        committed.remove();
      }
      if (theirs.lastBatch() >= mine.lastBatch()) {
        confirmed.add(entry);
      } else {
        own.addFirst(entry.after(theirs.lastBatch()));
      }
    }
    return confirmed;
  }

  private void compare(Manifest mine, Manifest theirs) {
    String batch = "batch " + Math.max(mine.batch(), theirs.batch());
    Digests ours = mine.replay();
    Digests other = theirs.replay();
    if (ours.input() != other.input()) {
      throw new JobFailedException(
          "the twins read different input for " + batch + "; the source has changed or is damaged");
    }
    int stage = ours.firstStageUnlike(other);
    boolean carriesDiffer =
        mine.lastBatch() == theirs.lastBatch() && !Arrays.equals(mine.carry(), theirs.carry());
    if (stage >= 0 || carriesDiffer || mine.digest() != theirs.digest()) {
      List<String> names = stagesOfCarry.apply(mine.carry());
      int culprit = stage >= 0 ? stage : names.size() - 1;
      throw new JobFailedException(
          "stage %d (%s) is not deterministic: the twins got different results for %s; %s"
              .formatted(culprit, names.get(culprit), batch, Digests.DETERMINISM_RULE));
    }
  }
}
