package takt.kafka.source.fetch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogException;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaFailure;
import takt.kafka.TopicEnds;
import takt.kafka.Topics;
import takt.kafka.Topics.Offset;
import takt.kafka.source.cuts.CutTopic;

/**
 * Finds each partition's first record with a given timestamp or a later one. Blocks.
 *
 * <p>Kafka searches only the first segment that has reached the time, and counts records that have
 * been trimmed or compacted since. So it can answer "none" though later segments have some. That
 * answer is believed only if the partition's latest timestamp is earlier. Otherwise the partition
 * is read up to the record.
 */
public final class TimeSearch {
  private static final Logger LOG = LoggerFactory.getLogger(TimeSearch.class);
  private static final Offset NONE = new Offset(-1, -1);

  /** How often a replica asks. On a busy partition, about one answer in five names no record. */
  private static final int TRIES = 20;

  private final Topics topics;
  private final String topic;
  private final long timeMs;
  private final boolean gaps;
  private final List<Offset> found;
  private final List<Offset> starts;
  private final List<Offset> ends;

  /** The partitions for which "none" may be wrong. */
  private final Set<Integer> doubted = new TreeSet<>();

  /** Those of them whose latest timestamp is not known. */
  private final Set<Integer> untold = new TreeSet<>();

  private TimeSearch(Topics topics, String topic, long timeMs, boolean gaps, List<Offset> answers)
      throws IOException {
    this.topics = topics;
    this.topic = topic;
    this.timeMs = timeMs;
    this.gaps = gaps;
    found = new ArrayList<>(answers);
    starts = ask(OffsetSpec.earliest());
    ends = ask(OffsetSpec.latest());
    IntStream.range(0, found.size())
        .filter(at -> found.get(at).offset() < 0 && starts.get(at).offset() < ends.get(at).offset())
        .forEach(doubted::add);
    untold.addAll(doubted);
  }

  /**
   * Gives -1 for a partition that had no such record when the call began.
   *
   * @param gaps whether the topic may be compacted
   */
  public static List<Offset> firstFrom(
      Topics topics, String topic, int partitions, boolean gaps, long timeMs) throws IOException {
    List<Offset> answers = topics.offsets(topic, partitions, OffsetSpec.forTimestamp(timeMs));
    return answers.stream().allMatch(each -> each.offset() >= 0)
        ? answers
        : new TimeSearch(topics, topic, timeMs, gaps, answers).settle();
  }

  private List<Offset> settle() throws IOException {
    boolean tellsLatest = doubted.isEmpty() || askAsConsumer();
    if (doubted.isEmpty()) {
      return found;
    }
    try (BrokerRequests wire = new BrokerRequests(topics.connection(), topic)) {
      if (tellsLatest) {
        askAsReplica(wire);
      }
      for (int partition : doubted) {
        if (gaps || starts.get(partition).offset() > 0 || !untold.contains(partition)) {
          found.set(partition, read(wire, partition));
        }
      }
    }
    return found;
  }

  /** Returns false for brokers before Kafka 3.0, which cannot tell their latest timestamp. */
  private boolean askAsConsumer() throws IOException {
    try {
      take(ask(OffsetSpec.maxTimestamp()), ask(OffsetSpec.forTimestamp(timeMs)));
      return true;
    } catch (KafkaFailure e) {
      if (!e.is(UnsupportedVersionException.class)) {
        throw e;
      }
      return false;
    }
  }

  /**
   * A consumer is not told of a record that is still being replicated, as the latest of a busy
   * partition mostly is. A replica misses only one that comes while it asks.
   */
  private void askAsReplica(BrokerRequests wire) throws IOException {
    try {
      for (int tries = 0; tries < TRIES && !untold.isEmpty(); tries++) {
        take(
            TopicEnds.lookUp(wire, found.size(), ListOffsetsRequest.MAX_TIMESTAMP),
            TopicEnds.lookUp(wire, found.size(), timeMs));
      }
    } catch (LogException e) {
      LOG.debug("The latest timestamps of {} are not known: {}", wire, e.getMessage());
    }
  }

  /**
   * @param firsts asked for after the latest, which may have come since the last look-up
   */
  private void take(List<Offset> latest, List<Offset> firsts) {
    for (int partition : List.copyOf(doubted)) {
      Offset first = firsts.get(partition);
      Offset last = latest.get(partition);
      if (first.offset() >= starts.get(partition).offset()) {
        found.set(partition, first.offset() < ends.get(partition).offset() ? first : NONE);
        doubted.remove(partition);
      } else if (last.offset() >= 0 && last.timeMs() < timeMs) {
        doubted.remove(partition);
      }
      if (last.offset() >= 0 || !doubted.contains(partition)) {
        untold.remove(partition);
      }
    }
  }

  private Offset read(BrokerRequests wire, int partition) throws IOException {
    var cursor = new Cursor(partition, starts.get(partition).offset(), gaps, Fetches.limitBytes(1));
    try (Fetches fetches = new Fetches(wire, subject(wire), System::currentTimeMillis)) {
      while (cursor.offset() < ends.get(partition).offset()) {
        List<TopicRecord> records = fetches.awaitRecords(cursor);
        // A producer may send no timestamps, and its partition then has no latest one.
        boolean timeless = records.stream().allMatch(each -> each.timeMs() < 0);
        if (records.isEmpty() || (timeless && untold.contains(partition))) {
          break;
        }
        for (TopicRecord each : records) {
          if (each.timeMs() >= timeMs) {
            return new Offset(each.offset(), each.timeMs());
          }
        }
      }
    }
    return NONE;
  }

  private Fetches.Subject subject(BrokerRequests wire) {
    return new CutTopic.Incarnation(wire) {
      @Override
      public boolean isCompacted() throws IOException {
        return OffsetGaps.isCompacted(topics, topic);
      }

      @Override
      public IOException gapped(int partition, Cursor.Gap gap, String flaws) {
        return OffsetGaps.refusal(gap, partition, wire.topic());
      }

      @Override
      public IOException unreadable(int partition, long offset, String flaws) {
        return new IOException(
            "cannot search partition %d of %s by time: %s".formatted(partition, wire, flaws));
      }
    };
  }

  private List<Offset> ask(OffsetSpec which) throws IOException {
    return topics.offsets(topic, found.size(), which);
  }
}
