package takt.kafka.source.cuts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import takt.api.connector.Position;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;
import takt.kafka.source.Beginning;
import takt.kafka.source.InputTopic;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TimeSearch;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.retention.DeletedJobs;
import takt.kafka.source.retention.Groups;
import takt.kafka.source.retention.InputHold;

/**
 * Finds input that an earlier job has cut, and whose cuts are not in the topic of cuts. A job that
 * read it could make other batches. Earlier jobs are known by their consumer groups, of which a
 * {@link DeletedJobs trace} outlasts them, and by the {@link CutMark}.
 */
public final class LostCuts {
  /**
   * For {@code accept=}. It gains a job over input whose cuts are gone; there is no figure, since
   * the job is otherwise refused. Off because late records may land in other batches than in the
   * earlier job. Turn it on if the two need not agree. See journal/bugs/W10-jobs-on-one-topic.md.
   */
  public static final String RISK = "lost_cuts";

  static final String BEFORE_TOPIC = "the topic of cuts has been made or deleted since";

  private static final long UNKNOWN = -1;

  /** How far a job has read a partition, and the group that says so. */
  private record Reach(long offset, String group) {}

  private LostCuts() {}

  /**
   * By partition, the offset before which a topic of cuts that begins now lacks earlier jobs' cuts.
   * If the input has had such a topic, nothing says how far that one had come.
   */
  static Map<Integer, Long> beforeNewTopic(
      Topics inputs, String input, int partitions, Topics cuts, String topicOfCuts)
      throws IOException {
    return CutMark.exists(cuts, topicOfCuts)
        ? all(inputs, input, partitions)
        : readSoFar(Groups.all(inputs), input);
  }

  /** By partition, the furthest that a job can have cut the input by now. */
  static Map<Integer, Long> all(Topics inputs, String input, int partitions) throws IOException {
    Map<Integer, Long> offsets = new HashMap<>();
    Beginning.stableEnds(inputs, input, partitions)
        .forEach(end -> offsets.put(offsets.size(), end));
    return offsets;
  }

  /** By partition, how far the groups show that any job has read the input. */
  private static Map<Integer, Long> readSoFar(
      Map<String, Map<TopicPartition, OffsetAndMetadata>> groups, String topic) throws IOException {
    Map<Integer, Long> offsets = new HashMap<>();
    reaches(groups, topic, home -> true)
        .forEach((partition, its) -> offsets.put(partition, its.offset()));
    return offsets;
  }

  /**
   * A message for the user if the login may not read earlier jobs' groups, which brokers then leave
   * out of their lists. A login whose cuts are kept elsewhere need only read the input, if it may
   * see the {@link CutMark} there.
   */
  static Optional<String> whyUnknown(Topics inputs, String topicId, Topics cuts, String topicOfCuts)
      throws IOException {
    try {
      if (cuts.connection().equals(inputs.connection()) || !CutMark.isVisible(cuts, topicOfCuts)) {
        var unused = Groups.offsets(inputs, DeletedJobs.TRACE_PREFIX + topicId);
      }
      return Optional.empty();
    } catch (KafkaFailure e) {
      Groups.passIfNotAllowed(e);
      return Optional.of(
          "%s\nTakt's consumer groups tell whether earlier jobs' cuts are lost. Allow it Read on groups that start with %s. Where other brokers keep the cuts, Create, Read and Write on their topics that start with %s will do"
              .formatted(e.getMessage(), Groups.PREFIX, DeletedJobs.TRACE_PREFIX));
    }
  }

  static void refuseIfUnknown(Topics inputs, String topicId, Topics cuts, String topicOfCuts)
      throws IOException {
    Optional<String> why = whyUnknown(inputs, topicId, cuts, topicOfCuts);
    if (why.isPresent()) {
      throw new IllegalArgumentException(why.get());
    }
  }

  /** Throws a message for the user if a job that begins here would cross lost cuts. */
  public static void refuseAt(List<Position> from, InputTopic input, CutTopic cuts)
      throws IOException {
    refuseIfUnknown(input.topics(), input.pinned.topicId(), cuts.links.topics(), cuts.pin.topic());
    OptionalLong home = OptionalLong.of(cuts.pin.home());
    var groups = Groups.all(input.topics());
    var elsewhere = reaches(groups, input.pinned.topic(), its -> !its.equals(home));
    Map<Integer, Long> read = readSoFar(groups, input.pinned.topic());
    for (Position at : from) {
      Reach other = elsewhere.get(at.partition());
      if (other != null) {
        refuseBefore(
            other.offset(),
            at,
            DeletedJobs.isTrace(other.group())
                ? "a job that has been deleted kept them to itself, or on other brokers"
                : "the job of the consumer group '%s' keeps them to itself, or on other brokers"
                    .formatted(other.group()));
      }
    }
    Topics topics = cuts.links.topics();
    int logs = input.pinned.isRangeWithoutCuts() ? 0 : cuts.logs();
    if (logs == 0) {
      from.forEach(at -> refuseBefore(read.getOrDefault(at.partition(), 0L), at, BEFORE_TOPIC));
      return;
    }
    List<Topics.Offset> starts = topics.offsets(cuts.pin.topic(), logs, OffsetSpec.earliest());
    Map<Integer, Long> expired = null;
    try (BrokerRequests wire = new BrokerRequests(cuts.pin.connection(), cuts.pin.topic())) {
      Fetches fetches =
          new Fetches(wire, new CutTopic.Incarnation(wire), System::currentTimeMillis);
      for (int log = 0; log < logs; log++) {
        long start = starts.get(log).offset();
        Cursor cursor = CutTopic.cursor(log, start);
        List<CutEntry> first = new ArrayList<>(CutEntry.readAll(fetches.awaitRecords(cursor)));
        for (Position at : from) {
          if (at.partition() % logs != log) {
            continue;
          }
          if (start > 0) {
            long lost = firstSealed(first, at.partition());
            while (lost == UNKNOWN) {
              List<TopicRecord> more = fetches.awaitRecords(cursor);
              if (more.isEmpty()) {
                break;
              }
              first.addAll(CutEntry.readAll(more));
              lost = firstSealed(first, at.partition());
            }
            if (lost == UNKNOWN) {
              expired = expired == null ? olderThanAllCuts(input, cuts, starts) : expired;
              lost =
                  Math.max(
                      read.getOrDefault(at.partition(), 0L),
                      expired.getOrDefault(at.partition(), 0L));
            }
            refuseBefore(lost, at, "they have expired from the topic of cuts, or were deleted");
          } else if (first.isEmpty()) {
            refuseBefore(read.getOrDefault(at.partition(), 0L), at, BEFORE_TOPIC);
          } else {
            refuseBefore(first.get(0).lostBefore(at.partition()), at, BEFORE_TOPIC);
          }
        }
      }
    }
  }

  /**
   * By partition, the offset before which records may have had cuts, in a log that has lost all
   * seals that name an offset. Unless the {@link CutNotes} show that those have expired, that is
   * any record.
   */
  private static Map<Integer, Long> olderThanAllCuts(
      InputTopic input, CutTopic cuts, List<Topics.Offset> starts) throws IOException {
    String topic = input.pinned.topic();
    int partitions = input.verify();
    Map<Integer, Long> offsets = all(input.topics(), topic, partitions);
    Topics topics = cuts.links.topics();
    long keptMs =
        Long.parseLong(topics.settings(cuts.pin.topic()).getOrDefault("retention.ms", "-1"));
    TopicDescription found = topics.describe(cuts.pin.topic()).orElse(null);
    long coversMs = CutNotes.COVERS.toMillis();
    // The addition allows for a broker's clock that is ahead.
    long notedMs = Math.max(0, System.currentTimeMillis() - keptMs + coversMs);
    if (keptMs >= 0 && found != null && CutNotes.lostOnlyBefore(notedMs, topics, found, starts)) {
      long fromMs = notedMs + coversMs;
      var young = TimeSearch.firstFrom(input.topics(), topic, partitions, input.hasGaps(), fromMs);
      offsets.replaceAll(
          (partition, end) ->
              young.get(partition).offset() < 0
                  ? end
                  : Math.min(end, young.get(partition).offset()));
    }
    return offsets;
  }

  static String explain(int partition, long from, long to, String why) {
    return ("an earlier job may have cut offsets %d to %d of the input's partition %d into batches, and"
            + " those cuts are lost: %s. This job could put late records in other batches, and so"
            + " give other rows.")
        .formatted(from, to - 1, partition, why);
  }

  private static void refuseBefore(long offset, Position at, String why) {
    if (at.offset() < offset) {
      throw new IllegalArgumentException(
          explain(at.partition(), at.offset(), offset, why)
              + " Begin later, as with start=latest, or add accept=%s to the source's address."
                  .formatted(RISK));
    }
  }

  /**
   * The first offset that the entries name, or {@link #UNKNOWN}. A seal's offset of 0 may stand for
   * that of a lost seal before it, unless one that must name its offset has 0 too.
   */
  private static long firstSealed(List<CutEntry> entries, int partition) {
    Seal first = null;
    boolean isZero = false;
    for (CutEntry entry : entries) {
      Seal seal = entry.sealOf(partition);
      if (entry.isOfLiveJob() && seal != null) {
        if (seal.offset() > 0) {
          return seal.offset();
        }
        first = first == null ? seal : first;
        isZero |= seal.implied() || PartitionSealer.restatesBetween(first, seal);
      }
    }
    return isZero ? 0 : UNKNOWN;
  }

  /**
   * How far each partition has been read, by the jobs whose {@link CutTopic.Pin#home} passes the
   * test.
   */
  private static Map<Integer, Reach> reaches(
      Map<String, Map<TopicPartition, OffsetAndMetadata>> groups,
      String topic,
      Predicate<OptionalLong> counts)
      throws IOException {
    Map<Integer, Reach> furthest = new HashMap<>();
    for (var group : groups.entrySet()) {
      String name = group.getKey();
      if (name.startsWith(InputHold.PREFIX) || name.startsWith(OriginChoice.GROUP_PREFIX)) {
        continue;
      }
      for (var each : group.getValue().entrySet()) {
        if (each.getKey().topic().equals(topic)
            && Groups.number(each.getValue(), 0).isPresent()
            && counts.test(Groups.number(each.getValue(), 1))) {
          furthest.merge(
              each.getKey().partition(),
              new Reach(each.getValue().offset(), name),
              (one, other) -> one.offset() >= other.offset() ? one : other);
        }
      }
    }
    return furthest;
  }
}
