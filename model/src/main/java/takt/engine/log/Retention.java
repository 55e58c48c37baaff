package takt.engine.log;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import takt.base.Metastore;
import takt.engine.meta.MetastorePaths;

/**
 * Decides which batches may be removed from a job's log: those that have expired, are published,
 * and are needed by no recovery.
 *
 * @param beforeMs batches that were committed before this have expired
 * @param published the last batch that the sink has
 * @param keepsFallback whether the older checkpoint stays usable, and not only the latest
 */
public record Retention(long beforeMs, long published, boolean keepsFallback) {
  /**
   * The head without the batches that may be removed.
   *
   * @param tail the manifests of the head's tail, or none if that must stay
   */
  public Head apply(Head head, List<Manifest> tail) {
    LongStream pages =
        head.pages().stream()
            .takeWhile(page -> page.committedAtMs() < beforeMs && isSpare(head, page.lastBatch()))
            .mapToLong(SegmentRef::lastBatch);
    LongStream entries =
        tail.stream()
            .takeWhile(m -> m.committedAtMs() < beforeMs && isSpare(head, m.lastBatch()))
            .mapToLong(Manifest::lastBatch);
    return keepingFrom(LongStream.concat(pages, entries).max().orElse(-1) + 1, head);
  }

  /** The head without the pages and the entries of its tail that end before a batch. */
  public static Head keepingFrom(long batch, Head head) {
    long[] tail = head.tail();
    int gone = 0;
    while (gone + 1 < tail.length && tail[gone + 1] <= batch) {
      gone++;
    }
    Head less =
        head.withLog(
            head.pages().stream().dropWhile(page -> page.lastBatch() < batch).toList(),
            Arrays.copyOfRange(tail, gone, tail.length));
    return less.firstKept() > Math.max(head.firstKept(), head.older().batch())
        ? less.withCheckpoints(head.checkpoint(), head.checkpoint())
        : less;
  }

  /** The deletions of those tail entries that one head has and its shortened form lacks. */
  public static List<Metastore.Change> deletions(long job, Head before, Head after) {
    return Arrays.stream(before.tail())
        .filter(first -> first < after.firstKept())
        .<Metastore.Change>mapToObj(first -> new Metastore.Delete(MetastorePaths.tail(job, first)))
        .toList();
  }

  /** Whether only its age keeps the oldest part of this log from being removed. */
  public boolean mayFreeMore(Head head) {
    if (!head.pages().isEmpty()) {
      return isSpare(head, head.pages().get(0).lastBatch());
    }
    return head.tail().length > 1 && isSpare(head, head.tail()[1] - 1);
  }

  private boolean isSpare(Head head, long batch) {
    return batch <= published && batch < (keepsFallback ? head.older() : head.checkpoint()).batch();
  }
}
