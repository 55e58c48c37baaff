package takt.kafka.source;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceReader;
import takt.api.migrations.Rule;
import takt.connectors.Pins;
import takt.kafka.KafkaFailure;
import takt.kafka.source.cuts.CutNotes;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.cuts.CutTopic;
import takt.kafka.source.cuts.LostCuts;
import takt.kafka.source.cuts.RangeReader;
import takt.kafka.source.cuts.SealedRangeReader;
import takt.kafka.source.cuts.SharedCuts;
import takt.kafka.source.cuts.TopicRange;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.fetch.ReaderPartitions;
import takt.kafka.source.fetch.Replayer;
import takt.kafka.source.fetch.TimeSearch;
import takt.kafka.source.retention.InputHold;
import takt.kafka.source.retention.JobProgress;
import takt.kafka.source.schemas.Decoders;
import takt.kafka.source.schemas.SchemaLog;

/** A pinned topic, in one process. */
final class KafkaSource implements Source {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);

  static final String TOPIC_ID = "topic id";

  private final PinnedTopic pinned;
  private final SourceContext job;
  private final Decoders decoders;
  private final InputTopic topic;
  private final SchemaLog schemas;
  private final @Nullable CutTopic cuts;
  private final @Nullable SharedCuts shared;
  private final @Nullable CutNotes notes;
  private final JobProgress progress;
  private final long openedAtMs = System.currentTimeMillis();
  private final long openedAtNanos = System.nanoTime();
  private volatile @Nullable InputHold hold;

  KafkaSource(PinnedTopic pinned, SourceContext job) {
    this.pinned = pinned;
    this.job = job;
    decoders =
        new Decoders(
            pinned.connection(),
            pinned.format(),
            pinned.decoder(),
            job,
            Rule.UNITS_ARE_PINNED.holdsIn(job.semantics()) && pinned.units() != null
                ? pinned.units()
                : pinned.timeUnits());
    topic = new InputTopic(pinned);
    if (job.readsMessages()) {
      topic.keepMetadata();
    }
    CutTopic.Pin pin = pinned.sharedCuts();
    progress = new JobProgress(topic, job.jobName(), job.jobId());
    CutTopic.Pin read = pinned.range() == null ? pin : pinned.cuts();
    cuts = read == null ? null : new CutTopic(read);
    shared = cuts == null || pin == null ? null : new SharedCuts(cuts, topic, job.jobId());
    notes = cuts == null ? null : new CutNotes(cuts);
    schemas = new SchemaLog(topic, job.semantics());
    topic.activity.join(job.jobId());
  }

  @Override
  public int partitions() throws IOException {
    int partitions = topic.verify();
    if (pinned.range() != null) {
      return pinned.range().endOffsets().size();
    }
    if (cuts != null) {
      var unused = cuts.verify(topic);
      requireNonNull(notes).renew();
      stayAlive();
      if (pinned.usesRegistry()) {
        SchemaLog.provide(cuts);
      }
    }
    return partitions;
  }

  @Override
  public void checkStart(List<Position> resumed) throws IOException {
    TopicRange range = pinned.range();
    // A range that goes by timestamps names no batch in its positions, and a live job does.
    if (range != null && range.presumed() && !resumed.stream().allMatch(Marks::isUncut)) {
      throw new IllegalArgumentException(
          "the export is of an earlier release, so a range from it cannot follow the exported job's"
              + " cuts, and could give other rows. Export the job with this release, leave out"
              + " end=, or add cuts=none to cut the range by its timestamps alone");
    }
    if (cuts != null && !cuts.pin.acceptsLoss()) {
      Map<Integer, Position> from = new TreeMap<>();
      IntStream.range(0, pinned.firstOffsets().size()).forEach(each -> from.put(each, start(each)));
      resumed.forEach(at -> from.put(at.partition(), at));
      LostCuts.refuseAt(List.copyOf(from.values()), topic, cuts);
    }
  }

  @Override
  public void checkOrigin(long originMs) throws IOException {
    EarlyRecords.refuseBefore(originMs, pinned, topic.topics());
  }

  @Override
  public List<String> notices() throws IOException {
    return bounded() || Timestamps.of(topic.topics(), pinned.topic()) == Timestamps.BROKERS
        ? List.of()
        : List.of(Timestamps.costOfWaits(pinned.topic()));
  }

  @Override
  public OptionalLong origin(long nowMs) throws IOException {
    hold().confirm();
    progress.announce();
    return OptionalLong.of(pinned.originMs());
  }

  @Override
  public long backlogEndMs() {
    return pinned.backlogEndMs();
  }

  @Override
  public Map<String, String> identity() {
    Map<String, String> identity =
        new TreeMap<>(Map.of(TOPIC_ID, pinned.topicId(), "format", pinned.format()));
    TopicRange range = pinned.range();
    if (range != null) {
      String end =
          range.endMs() == Long.MAX_VALUE
              ? Pins.fingerprint(range.endOffsets().toString())
              : Instant.ofEpochMilli(range.endMs()).toString();
      identity.put("end", end);
    }
    return identity;
  }

  @Override
  public boolean paced() {
    return !bounded();
  }

  @Override
  public boolean repeatsLiveCuts() {
    return bounded() && cuts != null && !pinned.isRangeWithoutCuts();
  }

  @Override
  public boolean hasArrivalTimes() {
    return true;
  }

  @Override
  public boolean cutsRepeatably() {
    return shared != null;
  }

  @Override
  public boolean bounded() {
    return pinned.range() != null;
  }

  @Override
  public OptionalLong estimatedRecords() {
    TopicRange range = pinned.range();
    if (range == null) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        IntStream.range(0, range.endOffsets().size())
            .mapToLong(p -> range.endOffsets().get(p) - pinned.firstOffset(p))
            .sum());
  }

  @Override
  public Position start(int partition) {
    return pinned.start(partition);
  }

  @Override
  public boolean hasJoined(Position end) {
    return !Marks.isAbsent(end);
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) {
    return decoders.make(type, partition, schemas);
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext context) {
    return open(from, context, ReaderPartitions.USUAL_KEPT_BYTES, context.partitions());
  }

  SourceReader open(List<Position> from, ReaderContext context, long keptBytes, int jobPartitions) {
    CutRules rules =
        new CutRules(
            context.originMs(),
            job.intervalMs(),
            pinned.graceMs(),
            pinned.capBytes(),
            pinned.backlogEndMs(),
            pinned.originMs(),
            pinned.firstOffsets().size());
    TopicRange range = pinned.range();
    if (range != null) {
      Replayer records = new Replayer(topic, from.size());
      return repeatsLiveCuts()
          ? new SealedRangeReader(range, rules, records, requireNonNull(cuts), from)
          : new RangeReader(range, rules, records);
    }
    return KafkaReader.open(topic, shared, rules, from, context, keptBytes, jobPartitions);
  }

  @Override
  public void committed(List<Position> positions) throws IOException {
    progress.store(positions);
  }

  @Override
  public void released(List<Position> positions) throws IOException {
    int partitions = topic.verify();
    long nowMs = openedAtMs + (System.nanoTime() - openedAtNanos) / 1_000_000;
    if (hold().release(positions, nowMs) && cuts != null) {
      var oldest =
          TimeSearch.firstFrom(topic.topics(), pinned.topic(), partitions, topic.hasGaps(), 0);
      cuts.trim(oldest, nowMs - pinned.keepMs());
    }
  }

  /** The job needs no consumer group to run, so it goes on without. */
  private void stayAlive() throws IOException {
    try {
      progress.stayAlive();
    } catch (KafkaFailure e) {
      LOG.debug("The job gave no sign of life: {}", e.getMessage());
    }
  }

  private synchronized InputHold hold() throws IOException {
    if (hold == null) {
      hold = new InputHold(topic.topics(), pinned, job.jobName(), job.jobId());
    }
    return hold;
  }

  @Override
  public void close() {
    InputHold held = hold;
    if (held != null) {
      held.close();
    }
    topic.close();
    schemas.close();
    if (cuts != null) {
      cuts.close();
    }
  }
}
