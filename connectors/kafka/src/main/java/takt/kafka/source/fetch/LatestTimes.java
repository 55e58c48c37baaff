package takt.kafka.source.fetch;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import takt.api.connector.Position;
import takt.kafka.Topics;
import takt.kafka.source.Beginning;
import takt.kafka.source.Timestamps;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.cuts.TopicRange;

/**
 * Finds the time of the last record before an offset, which is the highest timestamp up to there
 * that is believed. It reads the records if they are few, and otherwise asks the brokers. Blocks.
 *
 * @param nowMs from before the range's ends were read
 */
public record LatestTimes(
    Topics topics, String topic, Beginning beginning, Timestamps timestamps, long nowMs) {
  public static final long FEW_RECORDS = 5_000;

  private static final Duration READ_PATIENCE = Duration.ofSeconds(1);

  /** The time lies from {@link #reachedMs} on, and before {@link #beyondMs}. */
  private static final class Bounds {
    long reachedMs;
    long beyondMs;

    /** It looks near the present first, since brokers may keep old segments on slow storage. */
    long stepMs = 1;

    Bounds(long beyondMs) {
      this.beyondMs = beyondMs;
    }

    long next() {
      return Math.max(beyondMs - stepMs, reachedMs + (beyondMs - reachedMs) / 2);
    }

    boolean isExact() {
      return beyondMs - reachedMs <= 1;
    }
  }

  /**
   * By partition.
   *
   * @param sealed by partition, the offset before which the records do not matter
   */
  public Map<Integer, Long> before(
      Map<Integer, Long> ends, IntToLongFunction sealed, TopicRange range) throws IOException {
    // A producer's fast clock must not make running jobs wait.
    long believedMs = timestamps == Timestamps.BROKERS ? range.submitMs() : nowMs + sinceBeginMs();
    long limitMs = Math.min(believedMs, range.endMs() - 1);
    var starts = topics.offsets(topic, range.endOffsets().size(), OffsetSpec.earliest());
    Map<Integer, Long> times = new HashMap<>();
    Map<Integer, Bounds> open = new HashMap<>();
    try (RecordSearch search = beginning.search(READ_PATIENCE)) {
      for (var end : ends.entrySet()) {
        int partition = end.getKey();
        long from = Math.max(starts.get(partition).offset(), sealed.applyAsLong(partition));
        OptionalLong read =
            end.getValue() - from <= FEW_RECORDS
                ? search.latestMs(partition, from, end.getValue(), limitMs)
                : OptionalLong.empty();
        if (read.isPresent()) {
          times.put(partition, read.getAsLong());
        } else if (range.closingTimeMs(new Position(partition, end.getValue(), 0)) >= 0) {
          times.put(partition, limitMs); // The record at the end is later still.
        } else {
          open.put(partition, new Bounds(limitMs + 2));
        }
      }
    }
    while (!open.isEmpty()) {
      narrow(open, ends);
      open.forEach(
          (partition, its) -> {
            if (its.isExact()) {
              // A stamp that is not believed hides the others from the brokers' search.
              times.put(
                  partition, its.reachedMs > limitMs ? Math.min(nowMs, limitMs) : its.reachedMs);
            }
          });
      open.values().removeIf(Bounds::isExact);
    }
    return times;
  }

  private long sinceBeginMs() {
    return beginning.elapsedMs() + CutRules.AHEAD_MS;
  }

  private void narrow(Map<Integer, Bounds> open, Map<Integer, Long> ends) throws IOException {
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    open.forEach(
        (partition, its) ->
            asked.put(new TopicPartition(topic, partition), OffsetSpec.forTimestamp(its.next())));
    topics
        .askAnyBroker("search topic '" + topic + "'", any -> any.listOffsets(asked).all())
        .forEach(
            (at, first) -> {
              Bounds its = requireNonNull(open.get(at.partition()));
              if (first.offset() >= 0
                  && first.offset() < requireNonNull(ends.get(at.partition()))) {
                its.reachedMs = Math.max(its.next(), first.timestamp());
              } else {
                its.beyondMs = its.next();
                its.stepMs = Math.min(its.stepMs * 16, its.beyondMs + 1);
              }
            });
  }
}
