package takt.kafka.source;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.kafka.KafkaFailure;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;
import takt.kafka.source.cuts.PartitionCount;
import takt.kafka.source.cuts.TopicRange;
import takt.kafka.source.ends.TopicActivity;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.fetch.OffsetGaps;
import takt.kafka.source.fetch.SecondOpinion;

/**
 * One process's connections to a job's topic. It also decides when input counts as lost.
 * Thread-safe.
 */
public final class InputTopic implements Closeable, Fetches.Subject {
  /** A backlog counts as coming in for this long after each part of it. */
  private static final long FLOWING_MS = 1_000;

  public final PinnedTopic pinned;
  public final Links links;
  public final TopicHistory history;
  public final PartitionCount count;
  public final TopicActivity activity;
  public final TimestampsWatch timestamps = new TimestampsWatch();
  private final AtomicInteger fetchesShrunk = new AtomicInteger(1);
  private volatile @Nullable Boolean gaps;
  private volatile long flowsUntilMs;
  private volatile boolean keepsMetadata;

  public InputTopic(PinnedTopic pinned) {
    this.pinned = pinned;
    gaps = pinned.gaps();
    links = new Links(pinned.connection(), pinned.topic());
    history = new TopicHistory(links);
    count = new PartitionCount(pinned.topicId());
    activity = new TopicActivity(links, pinned, count);
  }

  public Topics topics() throws IOException {
    return links.topics();
  }

  /** From now on, all records are unpacked with their keys and headers. */
  public void keepMetadata() {
    keepsMetadata = true;
  }

  @Override
  public boolean keepsMetadata() {
    return keepsMetadata;
  }

  /** A cursor for a reader of so many partitions. */
  public Cursor cursor(Position from, int partitions) throws IOException {
    var cursor =
        new Cursor(from.partition(), from.offset(), hasGaps(), Fetches.limitBytes(partitions));
    cursor.size.learnWith(fetchesShrunk);
    return cursor
        .after(Marks.witness(from))
        .since(Marks.isSeeking(from) ? pinned.startMs() : Long.MIN_VALUE);
  }

  /** Hears that a reader has fetched records, and that more follow them. */
  public void fetchedBacklog(long nowMs) {
    flowsUntilMs = nowMs + FLOWING_MS;
  }

  /** Whether any reader here is fetching one. The others' seals wait for it too. */
  boolean backlogFlows(long nowMs) {
    return nowMs < flowsUntilMs;
  }

  /** Makes sure that the topic is still the one that was pinned, and counts its partitions. */
  public int verify() throws IOException {
    return describe().partitions().size();
  }

  /** Those of its present settings. */
  public TopicRisks risks(long rereadMs) throws IOException {
    return new TopicRisks(topics(), describe()).asInput(rereadMs);
  }

  @Override
  public boolean isCompacted() throws IOException {
    return OffsetGaps.isCompacted(topics(), pinned.topic());
  }

  public TopicDescription describe() throws IOException {
    TopicDescription found = topics().describe(pinned.topic()).orElse(null);
    if (found == null) {
      SecondOpinion.confirmMissing(topics(), pinned.topic());
      throw new InputLostException("the job's input, " + pinned + ", has been deleted");
    }
    if (!found.topicId().toString().equals(pinned.topicId())) {
      throw new InputLostException(
          ("the job's input, %s, has been deleted and made anew (its id was %s, and is now %s);"
                  + " submit a new job to read the new topic")
              .formatted(pinned, pinned.topicId(), found.topicId()));
    }
    return found;
  }

  public long endOffset(int partition) throws IOException {
    TopicPartition its = new TopicPartition(pinned.topic(), partition);
    var answer =
        topics().admin().listOffsets(Map.of(its, OffsetSpec.latest())).partitionResult(its);
    return pinned.connection().await("find the end of " + its, answer).offset();
  }

  @Override
  public Uuid id() {
    return Uuid.fromString(pinned.topicId());
  }

  @Override
  public void doubted() throws IOException {
    try {
      verify();
    } catch (KafkaFailure e) {
      if (!e.is(RetriableException.class)) {
        throw e;
      }
    }
  }

  @Override
  public InputLostException gapped(int partition, Cursor.Gap gap, String flaws) throws IOException {
    if (gap.first() < firstOffset(partition)) {
      return unreadable(partition, gap.first(), flaws);
    }
    return new InputLostException(
        "%s To pass over all gaps, give 'takt reconnect' the source's address with accept=%s, and resume the job."
            .formatted(OffsetGaps.explain(gap, partition, pinned.topic()), OffsetGaps.RISK));
  }

  /**
   * Refuses a job from an export. Without a position, a partition is needed from the job's start.
   */
  void requireRecordsFrom(List<Position> positions) throws IOException {
    Map<Integer, Long> needed = new TreeMap<>();
    pinned.firstOffsets().forEach(first -> needed.put(needed.size(), first));
    positions.forEach(at -> needed.put(at.partition(), at.offset()));
    TopicRange range = pinned.range();
    var starts = topics().offsets(pinned.topic(), verify(), OffsetSpec.earliest());
    for (int partition = 0; partition < starts.size(); partition++) {
      long start = starts.get(partition).offset();
      long from = needed.getOrDefault(partition, 0L);
      boolean hasEnded =
          range != null
              && (partition >= range.endOffsets().size() || from >= range.endFrom(partition, from));
      if (from < start && !hasEnded) {
        throw new IllegalArgumentException(
            "the job needs offsets %d to %d of partition %d of %s, which have been trimmed; give it a mirror that has them, or submit it anew with a later start"
                .formatted(from, start - 1, partition, pinned));
      }
    }
  }

  private long firstOffset(int partition) throws IOException {
    return topics()
        .offsets(pinned.topic(), verify(), OffsetSpec.earliest())
        .get(partition)
        .offset();
  }

  @Override
  public InputLostException unreadable(int partition, long offset, String flaws)
      throws IOException {
    long first = firstOffset(partition);
    String place = "partition " + partition + " of " + pinned;
    return new InputLostException(
        offset < first
            ? "offsets %d to %d of %s were trimmed while the job still needed them"
                .formatted(offset, first - 1, place)
            : "the job has read %s up to offset %d, but the brokers have lost records of it: %s"
                .formatted(place, offset, flaws));
  }

  @Override
  public void close() {
    activity.leave();
    links.close();
  }

  /** Version 1 did not store whether the user accepted compaction, which it otherwise refused. */
  public boolean hasGaps() throws IOException {
    Boolean known = gaps;
    if (known == null) {
      known = isCompacted();
      gaps = known;
    }
    return known;
  }
}
