package takt.kafka.source.ends;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Keeps a partition's records from being sealed, from the first that is stamped in the future on.
 * The reader's clock cannot say that such a timestamp is wrong, since it may be behind itself. So
 * the record waits for its time, unless those behind it outvote it. It then goes on, and the seal
 * after it ignores its timestamp. No I/O.
 */
public final class FutureRecords {
  /** So many records vote, if there are as many, so that a few late ones decide nothing. */
  private static final int QUORUM = 16;

  private final Consumer<TopicRecord> onward;
  private final Deque<TopicRecord> waiting = new ArrayDeque<>();

  private long believedMs;
  private long limitMs;

  /**
   * @param onward gets every record, in order
   */
  public FutureRecords(Consumer<TopicRecord> onward) {
    this.onward = onward;
  }

  /** A record that has gone on with a later timestamp than this is to count as having none. */
  public long believedMs() {
    return believedMs;
  }

  /**
   * @param brokersTime whether one broker has stamped them all, so that there is nothing to vote on
   */
  public void add(List<TopicRecord> messages, boolean brokersTime, long nowMs) {
    limitMs = nowMs + CutRules.MAX_AHEAD_MS;
    long dueMs = brokersTime ? limitMs : nowMs + CutRules.AHEAD_MS;
    believedMs = Math.min(limitMs, Math.max(believedMs, dueMs));
    for (TopicRecord message : messages) {
      if (waiting.isEmpty() && !isInDoubt(message)) {
        onward.accept(message);
      } else {
        waiting.add(message);
      }
    }
    for (long offset = 0; offset >= 0; offset = outvotedBefore()) {
      releaseBefore(offset);
    }
  }

  /** Ends the wait in favour of the timestamps, as when there is no room to hear more records. */
  public void believeAll() {
    for (TopicRecord message : waiting) {
      believedMs = isInDoubt(message) ? message.timeMs() : believedMs;
    }
    releaseBefore(Long.MAX_VALUE);
  }

  /** Lets those before an offset go on, and all up to the next that is in doubt. */
  public void releaseBefore(long offset) {
    while (!waiting.isEmpty()
        && (waiting.getFirst().offset() < offset || !isInDoubt(waiting.getFirst()))) {
      onward.accept(waiting.removeFirst());
    }
  }

  /** The offset of the first record that waits, or else this one. */
  public long firstOffsetOr(long endOffset) {
    return waiting.isEmpty() ? endOffset : waiting.getFirst().offset();
  }

  public int size() {
    return waiting.size();
  }

  /** The first offset of those that are far older than the first, once they are half; else -1. */
  private long outvotedBefore() {
    long offset = -1;
    int heard = 0;
    int older = 0;
    for (TopicRecord message : waiting) {
      heard++;
      if (message.timeMs() < waiting.getFirst().timeMs() - CutRules.AHEAD_MS) {
        offset = older++ == 0 ? message.offset() : offset;
      }
      if (heard >= Math.min(QUORUM, waiting.size()) && 2 * older >= heard) {
        return offset;
      }
    }
    return -1;
  }

  private boolean isInDoubt(TopicRecord message) {
    return message.timeMs() > believedMs && message.timeMs() <= limitMs;
  }
}
