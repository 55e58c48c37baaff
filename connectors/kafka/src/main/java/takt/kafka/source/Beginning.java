package takt.kafka.source;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.Topics;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.cuts.TopicOrigin;
import takt.kafka.source.cuts.TopicRange;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.OffsetGaps;
import takt.kafka.source.fetch.RecordSearch;
import takt.kafka.source.fetch.TimeSearch;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.restore.LostKeys;
import takt.kafka.source.retention.Groups;

/** Finds where in a topic a new job begins, by the address's {@code start}. */
public final class Beginning implements Fetches.Subject {
  /** What the address says. */
  sealed interface Start permits Place, Time {}

  enum Place implements Start {
    EARLIEST,
    LATEST,
    GROUP
  }

  record Time(Instant at) implements Start {}

  public static final int FETCH_BYTES = 16 << 10;

  /** Most transactions last under a second, and the whole submit has 20. */
  private static final Duration TRANSACTION_PATIENCE = Duration.ofSeconds(5);

  static final Duration SEARCH_PATIENCE = Duration.ofSeconds(3);

  private final Topics topics;
  private final TopicDescription topic;
  private final boolean gaps;
  private final long nowMs;
  private final long madeNanos = System.nanoTime();

  Beginning(Topics topics, TopicDescription topic, boolean gaps, long nowMs) {
    this.topics = topics;
    this.topic = topic;
    this.gaps = gaps;
    this.nowMs = nowMs;
  }

  static Start parse(String text) {
    return switch (text) {
      case "earliest" -> Place.EARLIEST;
      case "latest" -> Place.LATEST;
      case "group" -> Place.GROUP;
      default -> new Time(parseTime("start", "earliest, latest, group", text));
    };
  }

  /** The Unix time of the address's {@code end}, which for "latest" is the greatest there is. */
  static long parseEnd(String text, Start start) {
    if (text.equals("latest")) {
      return Long.MAX_VALUE;
    }
    Instant at = parseTime("end", "latest", text);
    if (start instanceof Time time && !at.isAfter(time.at())) {
      throw new IllegalArgumentException("end=" + text + " must lie after start");
    }
    return at.toEpochMilli();
  }

  private static Instant parseTime(String option, String words, String text) {
    Instant at;
    try {
      at = OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "%s=%s must be %s, or a time with its zone such as 2026-03-01T08:00:00Z"
              .formatted(option, text, words),
          e);
    }
    if (at.isAfter(Instant.now())) {
      throw new IllegalArgumentException(
          "%s=%s lies in the future; for the present, use %s=latest"
              .formatted(option, text, option));
    }
    return at.isBefore(Instant.EPOCH) ? Instant.EPOCH : at;
  }

  /** The first offset to read in each partition. */
  List<Long> offsets(Start start, String group) throws IOException {
    if (start instanceof Time time) {
      // The ends are read first, so that a record written during the search is not skipped.
      List<Long> offsets = new ArrayList<>(stableEnds());
      List<Topics.Offset> found =
          TimeSearch.firstFrom(
              topics, topic.name(), offsets.size(), gaps, time.at().toEpochMilli());
      for (int partition = 0; partition < offsets.size(); partition++) {
        long first = found.get(partition).offset();
        if (first >= 0) {
          offsets.set(partition, Math.min(offsets.get(partition), first));
        }
      }
      return offsets;
    }
    return switch ((Place) start) {
      case EARLIEST -> offsets(OffsetSpec.earliest());
      case LATEST -> stableEnds();
      case GROUP -> ofGroup(group);
    };
  }

  /** The facts of a new job that begins at these offsets. */
  TopicFacts facts(Start start, List<Long> offsets, TopicOrigin origin, @Nullable TopicRange range)
      throws IOException {
    return new TopicFacts(
        topic.topicId().toString(),
        offsets,
        start == Place.EARLIEST ? List.of() : witnesses(offsets),
        start instanceof Time time ? time.at().toEpochMilli() : 0,
        Math.max(origin.openMs(), timeMs(start, offsets)),
        origin.firstSubmitMs(),
        range,
        Map.of(),
        null,
        null,
        null,
        0);
  }

  /**
   * The facts of a job from an export. Partitions that the exported job did not know are read
   * whole.
   *
   * @param exported empty if the export has none; the origin and the range then stand in for them
   */
  TopicFacts inherited(String exported, TopicOrigin origin, @Nullable TopicRange range)
      throws IOException {
    String id = topic.topicId().toString();
    TopicFacts old = exported.isEmpty() ? null : TopicFacts.read(exported);
    if (old != null && old.topicId().equals(id)) {
      return old.ending(range);
    }
    List<Long> whole = Collections.nCopies(topic.partitions().size(), 0L);
    if (old != null) { // It must be a mirror, or the job is refused later.
      return new TopicFacts(
          id,
          whole,
          List.of(),
          old.startMs(),
          old.originMs(),
          old.backlogEndMs(),
          range,
          old.timeUnits(),
          null,
          null,
          old.units(),
          LostKeys.untilMs(System.currentTimeMillis()));
    }
    return new TopicFacts(
        id,
        whole,
        List.of(),
        0,
        origin.openMs(),
        origin.firstSubmitMs(),
        range,
        Map.of(),
        null,
        null,
        null,
        0);
  }

  private List<Integer> witnesses(List<Long> offsets) throws IOException {
    List<Cursor> cursors = new ArrayList<>();
    for (long offset : offsets) {
      cursors.add(new Cursor(cursors.size(), offset, gaps, FETCH_BYTES).after(Cursor.ANY_RECORD));
    }
    try (BrokerRequests wire = new BrokerRequests(topics.connection(), topic.name());
        Fetches fetches = new Fetches(wire, this, System::currentTimeMillis)) {
      fetches.awaitChecked(cursors);
    }
    return cursors.stream().map(Cursor::witness).toList();
  }

  /** When the job's batch 0 opens, unless the topic's opens later. */
  private long timeMs(Start start, List<Long> offsets) throws IOException {
    if (start instanceof Time time) {
      return time.at().toEpochMilli();
    }
    return switch ((Place) start) {
      case EARLIEST -> 0;
      case LATEST -> nowMs;
      case GROUP -> oldestAt(offsets);
    };
  }

  TopicRange rangeUntil(long endMs) throws IOException {
    return rangeOf(endMs == Long.MAX_VALUE ? stableEnds() : stableEndsPast(endMs), endMs);
  }

  /** Waits until no open transaction hides a record from before this time. */
  private List<Long> stableEndsPast(long endMs) throws IOException {
    List<Long> written = offsets(OffsetSpec.latest());
    List<Long> stable = stableEnds();
    List<Topics.Offset> later = List.of();
    long endNanos = System.nanoTime() + TRANSACTION_PATIENCE.toNanos();
    for (int partition = 0; partition < written.size(); partition++) {
      if (stable.get(partition) < written.get(partition)) {
        if (later.isEmpty()) {
          later = TimeSearch.firstFrom(topics, topic.name(), written.size(), gaps, endMs);
        }
        if (endsBefore(stable.get(partition), partition, later.get(partition).offset(), endMs)) {
          continue;
        }
      }
      while (stable.get(partition) < written.get(partition)) {
        if (System.nanoTime() > endNanos) {
          throw new IllegalArgumentException(
              "a transaction is open at offset %d of partition %d of topic '%s', and may hide records from before the end; submit again once it has ended, or give an earlier end"
                  .formatted(stable.get(partition), partition, topic.name()));
        }
        Pause.briefly("a transaction was open");
        stable = stableEnds();
      }
    }
    return stable;
  }

  /**
   * Whether a committed record ends the range before this offset.
   *
   * @param from what a search by time has found, or -1. It may be a marker or an aborted record.
   */
  private boolean endsBefore(long stable, int partition, long from, long endMs) throws IOException {
    if (from < 0) {
      return false;
    }
    try (RecordSearch search = search(Duration.ofDays(1))) {
      return search.first(partition, from, stable, rangeOf(List.of(), endMs)::endsAt) != null;
    }
  }

  /**
   * Notes the records at which the partitions end. Any that is not found is left to the readers.
   *
   * @param firstOffsets empty if they are not known
   */
  TopicRange withClosings(TopicRange range, List<Long> firstOffsets) throws IOException {
    List<Long> offsets = new ArrayList<>();
    List<Long> timesMs = new ArrayList<>();
    if (range.endMs() < Long.MAX_VALUE) {
      try (RecordSearch search = search(SEARCH_PATIENCE)) {
        var found = search.firstOfEach(range, firstOffsets, range.endMs(), range.submitMs());
        for (long end : range.endOffsets()) {
          var closing = found.getOrDefault(offsets.size(), new Topics.Offset(end, -1));
          offsets.add(closing.offset());
          timesMs.add(closing.timeMs());
        }
      }
    }
    return range.closedAt(offsets, timesMs);
  }

  public RecordSearch search(Duration patience) throws IOException {
    return new RecordSearch(topics, topic.name(), this, gaps, patience);
  }

  /** It believes a timestamp as far as a live job does that reads these ends now. */
  private TopicRange rangeOf(List<Long> ends, long endMs) {
    long readMs = nowMs + elapsedMs();
    return new TopicRange(ends, endMs, readMs + CutRules.MAX_AHEAD_MS, null, false, null, null);
  }

  /** Since it was made. */
  public long elapsedMs() {
    return (System.nanoTime() - madeNanos) / 1_000_000;
  }

  private List<Long> stableEnds() throws IOException {
    return stableEnds(topics, topic.name(), topic.partitions().size());
  }

  /** Where the partitions end for a reader of committed records: before any open transaction. */
  public static List<Long> stableEnds(Topics topics, String topic, int partitions)
      throws IOException {
    // Waits until the brokers know the topic, which may be new.
    List<Long> ends = new ArrayList<>();
    topics.offsets(topic, partitions, OffsetSpec.latest()).forEach(end -> ends.add(end.offset()));
    Map<TopicPartition, OffsetSpec> all = new HashMap<>();
    Topics.partitions(topic, ends.size()).forEach(at -> all.put(at, OffsetSpec.latest()));
    var committed = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
    topics
        .askAnyBroker(
            "find the end of topic '" + topic + "'", any -> any.listOffsets(all, committed).all())
        .forEach((at, end) -> ends.set(at.partition(), end.offset()));
    return ends;
  }

  private List<Long> offsets(OffsetSpec which) throws IOException {
    return topics.offsets(topic.name(), topic.partitions().size(), which).stream()
        .map(Topics.Offset::offset)
        .toList();
  }

  /** A partition of which the group has read nothing is read whole. */
  private List<Long> ofGroup(String group) throws IOException {
    var committed = Groups.offsets(topics, group);
    if (committed.keySet().stream().noneMatch(each -> each.topic().equals(topic.name()))) {
      throw new IllegalArgumentException(
          ("start=group, but group '%s' has no offsets in topic '%s'; name another with"
                  + " group=NAME, or use start=earliest or start=latest")
              .formatted(group, topic.name()));
    }
    List<Long> offsets = new ArrayList<>(offsets(OffsetSpec.earliest()));
    List<Long> ends = stableEnds();
    for (int partition = 0; partition < offsets.size(); partition++) {
      OffsetAndMetadata at = committed.get(new TopicPartition(topic.name(), partition));
      if (at == null) {
        continue;
      }
      if (at.offset() < offsets.get(partition) || at.offset() > ends.get(partition)) {
        throw new IllegalArgumentException(
            ("group '%s' is at offset %d in partition %d of topic '%s', which starts at %d and"
                    + " ends at %d, before any open transaction; use start=earliest or start=latest")
                .formatted(
                    group,
                    at.offset(),
                    partition,
                    topic.name(),
                    offsets.get(partition),
                    ends.get(partition)));
      }
      offsets.set(partition, at.offset());
    }
    return offsets;
  }

  private long oldestAt(List<Long> offsets) throws IOException {
    long oldestMs = nowMs;
    try (BrokerRequests wire = new BrokerRequests(topics.connection(), topic.name());
        Fetches fetches = new Fetches(wire, this, System::currentTimeMillis)) {
      for (int partition = 0; partition < offsets.size(); partition++) {
        Cursor cursor = new Cursor(partition, offsets.get(partition), gaps, FETCH_BYTES);
        List<TopicRecord> messages = fetches.awaitRecords(cursor);
        if (!messages.isEmpty()) {
          oldestMs = Math.min(oldestMs, messages.get(0).timeMs());
        }
      }
    }
    return oldestMs;
  }

  @Override
  public Uuid id() {
    return topic.topicId();
  }

  /** A broker may not have heard of a new topic yet; the wait for it ends by itself. */
  @Override
  public void doubted() {}

  @Override
  public boolean isCompacted() throws IOException {
    return OffsetGaps.isCompacted(topics, topic.name());
  }

  @Override
  public IOException gapped(int partition, Cursor.Gap gap, String flaws) {
    return OffsetGaps.refusal(gap, partition, topic.name());
  }

  @Override
  public IOException unreadable(int partition, long offset, String flaws) {
    return new IOException(
        "cannot read partition %d of topic '%s': %s".formatted(partition, topic.name(), flaws));
  }
}
