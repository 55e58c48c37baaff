package takt.kafka.source;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Position;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;

/**
 * A small topic beside the cuts, which says how far any job has read the input. It shows {@link
 * LostCuts} where consumer groups cannot: those expire, and need a right on the input's brokers.
 * Each record has the highest offsets that its writer knew of. Thread-safe; every call blocks.
 */
final class ReachLog implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ReachLog.class);
  private static final String KEPT_BYTES = String.valueOf(16 << 20);

  /** So many of the last records are read, since jobs that write at once miss each other's. */
  private static final int TAIL_RECORDS = 64;

  private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMinutes(10);

  private final KafkaConnection connection;
  private final String name;
  private final Links links;
  private final NavigableMap<Integer, Long> known = new TreeMap<>();
  private @Nullable Cursor cursor;
  private long tryAtNanos = System.nanoTime();

  /** Does not wait for the network. */
  ReachLog(KafkaConnection connection, String topicOfCuts) {
    this.connection = connection;
    name = topicOfCuts.replaceFirst(CutTopicSetup.PREFIX, DeletedJobs.TRACE_PREFIX);
    links = new Links(connection, name);
  }

  /**
   * Raises these offsets, by partition, to the stored ones. False if the login may not read them.
   */
  static boolean addTo(Map<Integer, Long> offsets, Topics topics, String topicOfCuts)
      throws IOException {
    try (ReachLog log = new ReachLog(topics.connection(), topicOfCuts)) {
      if (topics.describeAtOnce(log.name).isPresent()) {
        if (!topics.lacking(log.name, Set.of(AclOperation.READ)).isEmpty()) {
          return false;
        }
        log.readOn(log.tail(topics));
        log.known.forEach((partition, offset) -> offsets.merge(partition, offset, Math::max));
      }
      return true;
    } catch (KafkaFailure e) {
      Groups.passIfNotAllowed(e);
      return false;
    }
  }

  /** A job needs no trace to run, so it goes on without one that the brokers refuse. */
  synchronized void raiseTo(List<Position> positions) throws IOException {
    if (System.nanoTime() - tryAtNanos < 0 || !isBefore(positions)) {
      return;
    }
    try {
      Cursor at = cursor == null ? open() : cursor;
      cursor = null; // After a failure, the topic may be another.
      readOn(at);
      if (isBefore(positions)) {
        write(positions);
      }
      cursor = at;
    } catch (KafkaFailure e) {
      if (e.is(RetriableException.class)) {
        throw e;
      }
      rest(e);
    } catch (IllegalArgumentException e) {
      rest(e);
    }
  }

  @Override
  public void close() {
    links.close();
  }

  private void rest(Exception refusal) {
    LOG.warn("Without '{}', a loss of the cuts may go unnoticed: {}", name, refusal.getMessage());
    tryAtNanos = System.nanoTime() + PAUSE_AFTER_REFUSAL.toNanos();
  }

  private boolean isBefore(List<Position> positions) {
    return positions.stream().anyMatch(at -> at.offset() > known.getOrDefault(at.partition(), 0L));
  }

  private Cursor open() throws IOException {
    Map<String, String> settings = CutTopicSetup.keptFor(-1);
    settings.put("retention.bytes", KEPT_BYTES);
    settings.put("segment.bytes", KEPT_BYTES);
    try (Topics topics = new Topics(connection)) {
      var unused = topics.createIfMissing(name, 1, settings);
      return tail(topics);
    }
  }

  private Cursor tail(Topics topics) throws IOException {
    long end = topics.offsets(name, 1, OffsetSpec.latest()).get(0).offset();
    long start = topics.offsets(name, 1, OffsetSpec.earliest()).get(0).offset();
    return CutTopic.cursor(0, Math.max(start, end - TAIL_RECORDS));
  }

  private void readOn(Cursor at) throws IOException {
    BrokerRequests wire = links.borrow();
    try (var fetches =
        new Fetches(wire, new CutTopic.Incarnation(wire), System::currentTimeMillis)) {
      List<TopicRecord> records;
      do {
        records = fetches.awaitRecords(at);
        for (TopicRecord record : records) {
          long[] offsets =
              Groups.numbers(
                  new String(
                      record.bytes(), record.start(), record.length(), StandardCharsets.UTF_8));
          IntStream.range(0, offsets.length)
              .forEach(each -> known.merge(each, offsets[each], Math::max));
        }
      } while (!records.isEmpty() && at.offset() < at.highWatermark());
    } finally {
      links.giveBack(wire);
    }
  }

  private void write(List<Position> positions) throws IOException {
    NavigableMap<Integer, Long> all = new TreeMap<>(known);
    positions.forEach(at -> all.merge(at.partition(), at.offset(), Math::max));
    String text =
        Groups.note(
            IntStream.rangeClosed(0, all.lastKey())
                .mapToLong(each -> all.getOrDefault(each, 0L))
                .toArray());
    BrokerRequests wire = links.borrow();
    try {
      PlainWrites.append(
          wire,
          connection,
          0,
          new SimpleRecord(System.currentTimeMillis(), text.getBytes(StandardCharsets.UTF_8)));
    } finally {
      links.giveBack(wire);
    }
  }
}
