package takt.engine.log;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import takt.base.Metastore;
import takt.engine.job.JobMode;
import takt.engine.meta.MetastorePaths;

/**
 * Decides what may be removed from a job's log. A batch's output may go once it has expired, is
 * published and lies before the last checkpoint. Its lineage stays until no {@linkplain Anchors
 * replay} needs it. An iterative job's load shows with its first iteration, and goes only with
 * that.
 *
 * @param beforeMs batches that were committed before this have expired
 * @param aheadMs a stamp after this is of a clock that has since been set back. Its batch expires
 *     with the next that does.
 * @param published the last batch that the sink has
 * @param isFinished whether the job will never run again. Its last batch then stands for a
 *     checkpoint.
 */
public record Retention(
    JobMode mode, long beforeMs, long aheadMs, long published, boolean isFinished) {
  public Retention(JobMode mode, long beforeMs, long aheadMs, long published) {
    this(mode, beforeMs, aheadMs, published, false);
  }

  /**
   * What a log keeps from now on. It may be applied to a later head than it was made of.
   *
   * @param superseded the anchors that go
   */
  public record Trim(long firstOutput, long firstLineage, List<Checkpoint> superseded) {
    public Head apply(Head head) {
      long[] tail = head.tail();
      int gone = 0;
      while (gone + 1 < tail.length && tail[gone + 1] <= firstLineage) {
        gone++;
      }
      return head.withLog(
              head.pages().stream().dropWhile(page -> page.lastBatch() < firstLineage).toList(),
              Arrays.copyOfRange(tail, gone, tail.length),
              head.tailBytes())
          .withPast(
              firstOutput, head.anchors().stream().filter(a -> !superseded.contains(a)).toList());
    }
  }

  /**
   * The next step. What becomes needless by it goes in the step after, since a checkpoint that
   * counts meanwhile chooses anchors by the output that is still kept.
   *
   * @param tail the manifests from {@link #tailStart} on, or none if the head's tail must stay
   * @param isWhole whether a full layer is known to have all its blocks
   */
  public Trim next(Head head, List<Manifest> tail, Predicate<Checkpoint> isWhole) {
    LongStream pages =
        head.pages().stream()
            .takeWhile(page -> mayBeOld(page.committedAtMs()) && isSpare(head, page.lastBatch()))
            .filter(page -> page.committedAtMs() < beforeMs)
            .mapToLong(SegmentRef::lastBatch);
    LongStream entries =
        tail.stream()
            .takeWhile(m -> mayBeOld(m.committedAtMs()) && isSpare(head, m.lastBatch()))
            .filter(m -> m.committedAtMs() < beforeMs)
            .mapToLong(Manifest::lastBatch);
    LongStream restOfLastPage =
        tail.stream()
            .filter(m -> head.tail().length == 0 && m.committedAtMs() < beforeMs)
            .mapToLong(m -> m.batch() - 1)
            .filter(last -> isSpare(head, last));
    long lastExpired =
        LongStream.concat(LongStream.concat(pages, restOfLastPage), entries)
            .filter(last -> last >= head.shownZero(mode))
            .max()
            .orElse(-1);
    long firstOutput = Math.max(head.firstKept(), lastExpired + 1);
    long firstNeeded = hasWhollyExpired(head, tail) ? head.committed() + 1 : head.firstKept();
    List<Checkpoint> superseded = Anchors.superseded(head, firstNeeded, isWhole);
    Head without = new Trim(head.firstKept(), 0, superseded).apply(head);
    long firstLineage = Anchors.lineageFrom(without, firstNeeded, isWhole);
    if (tail.isEmpty() && head.tail().length > 0) {
      firstLineage = Math.min(firstLineage, head.tail()[0]);
    }
    return new Trim(firstOutput, firstLineage, superseded);
  }

  /**
   * The first batch whose manifest {@link #next} needs. A page that ends with the last batch never
   * goes whole, so its last manifest stands for the tail.
   */
  public long tailStart(Head head) {
    if (head.tail().length > 0) {
      return head.tail()[0];
    }
    boolean mayGoInPart = !head.pages().isEmpty() && isSpare(head, head.committed() - 1);
    return mayGoInPart ? head.committed() : head.committed() + 1;
  }

  /** The deletions of those tail entries that one head has and its shortened form lacks. */
  public static List<Metastore.Change> deletions(long job, Head before, Head after) {
    return Arrays.stream(before.tail())
        .filter(first -> first < after.firstLineage())
        .<Metastore.Change>mapToObj(first -> new Metastore.Delete(MetastorePaths.tail(job, first)))
        .toList();
  }

  /** Whether only its age keeps the oldest output of this log from being removed. */
  public boolean mayFreeMore(Head head) {
    long oldest = Math.max(head.firstKept(), head.shownZero(mode));
    return isSpare(
        head,
        head.pages().stream()
            .mapToLong(page -> Math.min(page.lastBatch(), head.committed() - 1))
            .filter(last -> last >= oldest)
            .findFirst()
            .orElse(oldest));
  }

  /**
   * Whether all that is left of a stopped job's output is its last batch, which has expired too.
   */
  private boolean hasWhollyExpired(Head head, List<Manifest> tail) {
    return head.firstKept() == head.committed()
        && head.checkpoint().batch() == head.committed()
        && head.committed() <= published
        && !tail.isEmpty()
        && tail.get(tail.size() - 1).committedAtMs() < beforeMs;
  }

  private boolean mayBeOld(long stampMs) {
    return stampMs < beforeMs || stampMs > aheadMs;
  }

  private boolean isSpare(Head head, long batch) {
    return batch <= published
        && batch < (isFinished ? head.committed() : head.checkpoint().batch());
  }
}
