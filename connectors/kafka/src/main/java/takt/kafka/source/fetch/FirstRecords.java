package takt.kafka.source.fetch;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.internals.ThreadUtils;
import takt.kafka.source.InputTopic;

/**
 * Tells which stored records a job passes over. One that begins at a time passes over all before a
 * partition's first of that time, so also new ones that a slow clock has stamped. Thread-safe.
 */
public final class FirstRecords {
  /**
   * The job passes over all of a partition before this offset.
   *
   * @param isFinal whether it reads all from there on
   */
  private record Passed(long offset, boolean isFinal) {}

  private final InputTopic topic;
  private final Map<Integer, Passed> known = new ConcurrentHashMap<>();

  /** A scan is dear to open, so it serves all partitions that wait for one. */
  private final Set<Integer> asked = ConcurrentHashMap.newKeySet();

  /** Each question is of a request under way, and those are bounded. */
  private final Executor searcher =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          ThreadUtils.createThreadFactory("first-records-%d", true));

  public FirstRecords(InputTopic topic) {
    this.topic = topic;
  }

  /** Completes at once if the partition's first record is known. */
  public CompletableFuture<Boolean> passesOver(int partition, long offset) {
    if (isKnown(partition, offset)) {
      return CompletableFuture.completedFuture(offset < passed(partition).offset);
    }
    asked.add(partition);
    return CompletableFuture.supplyAsync(() -> search(partition, offset), searcher);
  }

  private Passed passed(int partition) {
    return known.computeIfAbsent(
        partition, at -> new Passed(topic.pinned.firstOffset(at), topic.pinned.startMs() == 0));
  }

  private boolean isKnown(int partition, long offset) {
    Passed passed = passed(partition);
    return passed.isFinal || offset < passed.offset;
  }

  private boolean search(int partition, long offset) {
    if (!isKnown(partition, offset)) {
      try (TopicScan scan = new TopicScan(topic)) {
        asked.remove(partition);
        readOn(scan, partition);
        readOnInOthers(scan);
        if (!isKnown(partition, offset)) {
          throw new IOException("an open transaction hides where the job begins to read");
        }
      } catch (IOException e) {
        throw new CompletionException(e);
      }
    }
    return offset < passed(partition).offset;
  }

  private void readOnInOthers(TopicScan scan) {
    try {
      for (int other : List.copyOf(asked)) {
        asked.remove(other);
        if (!passed(other).isFinal) {
          readOn(scan, other);
        }
      }
    } catch (IOException | IndexOutOfBoundsException expected) {
      // That partition is away, or newer than the scan. Its own search follows.
    }
  }

  private void readOn(TopicScan scan, int partition) throws IOException {
    long from = passed(partition).offset;
    if (from < scan.start(partition)) { // The job's beginning is so old that it has been trimmed.
      known.put(partition, new Passed(from, true));
      return;
    }
    scan.read(
        partition,
        from,
        Long.MAX_VALUE,
        TopicScan.GLANCE_BYTES,
        record -> {
          boolean isFirst = record.timeMs() >= topic.pinned.startMs();
          known.put(partition, new Passed(record.offset() + (isFirst ? 0 : 1), isFirst));
          return !isFirst;
        });
  }
}
