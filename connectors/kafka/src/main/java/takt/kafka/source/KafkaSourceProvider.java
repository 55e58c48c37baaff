package takt.kafka.source;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.MirroredLogs;
import takt.api.connector.Position;
import takt.api.connector.RestorableCuts;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.migrations.Rule;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaFailure;
import takt.kafka.ReservedTopics;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;
import takt.kafka.source.cuts.CutTopic;
import takt.kafka.source.cuts.CutTopicPins;
import takt.kafka.source.cuts.CutTopicSetup;
import takt.kafka.source.cuts.OriginChoice;
import takt.kafka.source.cuts.RangeEndSeal;
import takt.kafka.source.cuts.TopicOrigin;
import takt.kafka.source.cuts.TopicRange;
import takt.kafka.source.ends.ClockCheck;
import takt.kafka.source.fetch.LatestTimes;
import takt.kafka.source.fetch.OffsetGaps;
import takt.kafka.source.restore.Landmarks;
import takt.kafka.source.restore.LostKeys;
import takt.kafka.source.restore.MirrorSearch;
import takt.kafka.source.restore.OwnershipLog;
import takt.kafka.source.restore.TopicReading;
import takt.kafka.source.retention.Groups;
import takt.kafka.source.retention.InputHold;
import takt.kafka.source.retention.JobProgress;
import takt.kafka.source.schemas.Decoders;
import takt.kafka.source.schemas.DecodingSettings;
import takt.kafka.source.schemas.FieldUnits;
import takt.kafka.source.schemas.RegistryMoves;

/** Serves {@code kafka://HOST:PORT/TOPIC} as a source. See docs/kafka-options.md. */
public final class KafkaSourceProvider implements MirroredLogs, RestorableCuts.Provider {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSourceProvider.class);
  private static final List<String> OPTIONS =
      List.of(
          "format",
          "decoder",
          "registry",
          "config",
          "accept",
          "partitions",
          Timestamps.OPTION,
          "group",
          "backlog",
          "keep_hours",
          "grace_ms",
          "cap_bytes",
          "start",
          "end",
          "cuts",
          "cuts_config",
          "cut_logs");
  private static final long CAP_BYTES_A_SECOND = 8 << 20;
  private static final long MAX_CAP_BYTES = 256 << 20;
  public static final long USUAL_KEEP_MS = TimeUnit.DAYS.toMillis(7);

  @Override
  public String scheme() {
    return KafkaAddress.SCHEME;
  }

  @Override
  public String pin(String text, SourceContext job) throws IOException {
    return pin(text, job, null);
  }

  @Override
  public String facts(String pinned) throws IOException {
    return TopicFacts.of(pinned).write();
  }

  @Override
  public String pinFrom(String text, String facts, SourceContext job) throws IOException {
    return pin(text, job, facts);
  }

  /**
   * @param exported the facts of the job that this one goes on from, which are empty if its export
   *     has none; null for a new job
   */
  private static String pin(String text, SourceContext job, @Nullable String exported)
      throws IOException {
    KafkaAddress address = KafkaAddress.parse(text, OPTIONS);
    String format = address.format().toString();
    String decoder = address.option("decoder").orElse("");
    Decoders decoders = new Decoders(address.connection(), format, decoder, job, null);
    Map<String, String> timeUnits = decoders.check(address.topic());
    long graceMs = graceMs(address, 50);
    long usualCap = CAP_BYTES_A_SECOND * Math.max(1, job.intervalMs() / 1000);
    TopicFacts known = exported == null || exported.isEmpty() ? null : TopicFacts.read(exported);
    TopicReading before = known == null ? null : known.reading();
    long capBytes =
        address.number(
            "cap_bytes",
            1,
            1 << 30,
            before == null ? Math.min(usualCap, MAX_CAP_BYTES) : before.capBytes());
    if (exported != null) {
      DecodingSettings settings = DecodingSettings.of(address.connection());
      TopicReading.check(
          known, decoder, settings, decoders.optionNames(), capBytes, address.accepted());
    }
    long backlog = backlog(address, UsualBacklog.CHOSEN);
    Long keptMs = before == null ? null : before.keepMs();
    long keepMs = keepMs(address, keptMs == null ? USUAL_KEEP_MS : keptMs);
    Beginning.Start start = Beginning.parse(address.option("start").orElse("earliest"));
    Optional<Long> endMs = address.option("end").map(end -> Beginning.parseEnd(end, start));
    if (endMs.isPresent() && address.option("cut_logs").isPresent()) {
      throw new IllegalArgumentException(
          "a range with end= stores only its last cut; remove cut_logs");
    }
    if (endMs.isEmpty()) {
      ReservedTopics.refuseAsLiveInput(address.topic());
    }
    Optional<Timestamps> asked = Timestamps.askedBy(address);
    try (Topics topics = new Topics(address.connection())) {
      TopicDescription topic = find(address, topics, asked.orElse(Timestamps.BROKERS));
      Timestamps timestamps = Timestamps.of(topics, topic.name());
      asked.ifPresent(wanted -> wanted.require(timestamps, topic.name()));
      new TopicRisks(topics, topic).asInput(job.rereadMs()).refuseUnless(address.accepted());
      String usualGroup = JobProgress.usualGroup(job.jobName());
      String group = address.option("group").orElse(usualGroup);
      boolean gaps = OffsetGaps.areAcceptedBy(address);
      boolean ours = topics.copiesIfOurs().isPresent();
      if (ours) {
        InputHold.takeOnTrial(topics, topic.name(), job.jobName(), job.jobId());
      }
      LongSupplier clockMs = ClockCheck.ofSubmit(topics, timestamps, System::currentTimeMillis);
      long beganMs = clockMs.getAsLong();
      Beginning beginning = new Beginning(topics, topic, gaps, beganMs);
      List<Long> offsets = exported == null ? beginning.offsets(start, group) : List.of();
      OriginChoice origins = new OriginChoice(topics, topic, gaps, clockMs.getAsLong());
      TopicRange range = endMs.isPresent() ? beginning.rangeUntil(endMs.get()) : null;
      // Under older semantics, some nodes may not read the latest version.
      boolean isLatest = Rule.RANGES_HAVE_CLOSINGS.holdsIn(job.semantics());
      if (range != null && isLatest) {
        range = beginning.withClosings(range, offsets);
      }
      CutTopic.Pin cuts = null;
      if (range == null) {
        cuts = CutTopicSetup.pin(address, topics, topic, origins, job.rereadMs()).orElse(null);
        if (cuts != null && !Rule.CUTS_ARE_PINNED_BY_ID.holdsIn(job.semantics())) {
          cuts = cuts.withId(null);
        }
        if (exported == null && start == Beginning.Place.LATEST) {
          // A new topic of cuts may have counted all up to now as lost.
          offsets = beginning.offsets(start, group);
        }
      } else if (exported == null || TopicFacts.followsCuts(exported)) {
        CutTopicSetup.Found found = CutTopicSetup.find(address, topic, origins);
        TopicFacts same =
            known != null && known.topicId().equals(topic.topicId().toString()) ? known : null;
        if (found != null && (same == null || !same.endsLike(range))) {
          var times = new LatestTimes(topics, topic.name(), beginning, timestamps, beganMs);
          found =
              new RangeEndSeal(address, topics, topic, origins, times, job.rereadMs())
                  .store(range, same == null ? offsets : same.firstOffsets(), found);
        }
        cuts = found == null ? null : found.pin();
        range = range.following(found == null ? null : found.stored());
      } else if (exported.isEmpty() && !address.option("cuts").orElse("").equals("none")) {
        range = range.presumedWithoutCuts();
      }
      TopicOrigin origin = cuts == null ? origins.ofRecords() : cuts.origin();
      TopicFacts facts;
      if (exported == null) {
        facts = beginning.facts(start, offsets, origin, range);
      } else {
        // Such a job's backlog ended at its own submit, which is over by the time of most exports.
        long backlogEndMs = cuts == null && range == null ? 0 : origin.firstSubmitMs();
        facts =
            beginning.inherited(exported, new TopicOrigin(origin.openMs(), backlogEndMs), range);
      }

      PinnedTopic pinned =
          new PinnedTopic(
              topics.connection(),
              topic.name(),
              topic.topicId().toString(),
              format,
              decoder,
              Decoders.fields(job),
              facts.firstOffsets(),
              facts.originMs() - facts.originMs() % job.intervalMs(),
              graceMs,
              capBytes,
              start == Beginning.Place.GROUP ? usualGroup : group,
              backlog,
              ours ? topics.clusterId() : "",
              keepMs,
              facts.backlogEndMs(),
              gaps,
              cuts,
              facts.range(),
              facts.startMs(),
              facts.firstWitnesses(),
              exported == null ? timeUnits : facts.timeUnits(),
              null,
              address.accepted().contains(TopicIngest.KEYLESS),
              address.accepted().stream().sorted().toList(),
              facts.units(),
              lacksKeysUntilMs(facts, address, job));
      String followed = RegistryMoves.followed(pinned.write(), facts.registryAddress());
      return exported != null
          ? followed
          : FieldUnits.ofNewJob(
              RegistryMoves.ofNewJob(
                  followed, address.option("start").equals(Optional.of("latest"))),
              job);
    }
  }

  private static long lacksKeysUntilMs(TopicFacts facts, KafkaAddress address, SourceContext job) {
    long untilMs = facts.lacksKeysUntilMs();
    if (facts.range() != null
        || !LostKeys.matter(untilMs, address.accepted(), System.currentTimeMillis())) {
      return 0;
    }
    if (!Rule.LOST_KEYS_ARE_KNOWN.holdsIn(job.semantics())) {
      throw new IllegalArgumentException(
          ("topic '%s' lacks any idempotency keys of the exported job's first input, and some of this cluster's nodes would store a repeat twice."
                  + " Finish the upgrade of Takt; or once no client sends an earlier request again, add accept=%s to the address")
              .formatted(address.topic(), LostKeys.RISK));
    }
    return untilMs;
  }

  static long graceMs(KafkaAddress address, long otherwise) {
    return address.number("grace_ms", 0, 3_600_000, otherwise);
  }

  static long backlog(KafkaAddress address, long otherwise) {
    return address.number("backlog", 1, Long.MAX_VALUE, otherwise);
  }

  static long keepMs(KafkaAddress address, long otherwise) {
    return TimeUnit.HOURS.toMillis(
        address.number("keep_hours", 0, 1_000_000, TimeUnit.MILLISECONDS.toHours(otherwise)));
  }

  @Override
  public String nameOfCopy() {
    return KafkaSource.TOPIC_ID;
  }

  @Override
  public String landmarks(String text, List<Position> positions) throws IOException {
    PinnedTopic pinned = PinnedTopic.read(text);
    try (InputTopic topic = new InputTopic(pinned)) {
      return pinned.range() == null ? Landmarks.of(topic, positions).write() : "";
    }
  }

  @Override
  public void requireInput(String text, String copy, List<Position> positions) throws IOException {
    PinnedTopic pinned = PinnedTopic.read(text);
    if (pinned.topicId().equals(copy)) {
      try (InputTopic topic = new InputTopic(pinned)) {
        topic.requireRecordsFrom(positions);
      }
    }
  }

  @Override
  public boolean acceptsLostSkips(String address) {
    return KafkaAddress.parse(address, OPTIONS).accepted().contains(MirrorSearch.LOST_SKIPS);
  }

  @Override
  public Optional<List<Position>> find(
      String address,
      String text,
      List<Position> positions,
      String landmarks,
      Consumer<String> notices)
      throws IOException {
    PinnedTopic pinned = PinnedTopic.read(text);
    Landmarks known = Landmarks.read(landmarks);
    if (known.topicId().equals(pinned.topicId())) {
      return Optional.empty();
    }
    Set<String> accepted = KafkaAddress.parse(address, OPTIONS).accepted();
    if (known.hasKeys() && !accepted.contains(LostKeys.RISK)) {
      throw new IllegalArgumentException(
          "topic '%s' is not the exported job's, and lacks its idempotency keys, so a request that is sent again would be stored twice. Once no client sends an earlier request again, add accept=%s to the address"
              .formatted(pinned.topic(), LostKeys.RISK));
    }
    boolean acceptsInexact = accepted.contains(MirrorSearch.RISK);
    try (InputTopic mirror = new InputTopic(pinned)) {
      return Optional.of(new MirrorSearch(mirror, acceptsInexact, notices).find(positions, known));
    }
  }

  @Override
  public Optional<RestorableCuts> cutsOf(String pinned) throws IOException {
    PinnedTopic input = PinnedTopic.read(pinned);
    return Optional.ofNullable(input.sharedCuts()).map(pin -> new OwnershipLog(input, pin));
  }

  /** Whether {@link #pinCuts} has something to add. Connects to nothing. */
  public boolean lacksPinOfCuts(String pinned) {
    try {
      return CutTopicPins.isMissingIn(PinnedTopic.read(pinned));
    } catch (IOException e) {
      return false; // The job says so when it is loaded.
    }
  }

  /** Ties a source of an earlier release to the topic of cuts that it uses now. */
  public String pinCuts(String pinned) throws IOException {
    return CutTopicPins.added(pinned);
  }

  /**
   * Tells the brokers of an address that its topic has been cut, if one of these pinned sources
   * shows that. Call it before {@link #pin}, which explains whatever is wrong with the address.
   */
  public void recallCuts(String address, List<String> others) throws IOException {
    try {
      CutTopicPins.recall(KafkaAddress.parse(address, OPTIONS), others);
    } catch (KafkaFailure e) {
      Groups.passIfNotAllowed(e);
    } catch (IllegalArgumentException e) {
      LOG.debug("The address is left to the submit: {}", e.getMessage());
    }
  }

  @Override
  public String repin(String pinned, String text, SourceContext job) throws IOException {
    return Relogin.of(pinned, KafkaAddress.parse(text, OPTIONS), job);
  }

  @Override
  public Source open(String pinned, SourceContext job) throws IOException {
    return new KafkaSource(PinnedTopic.read(pinned), job);
  }

  private static TopicDescription find(KafkaAddress address, Topics topics, Timestamps ifNew)
      throws IOException {
    int partitions = (int) address.number("partitions", 1, 10_000, 0);
    if (partitions > 0) {
      return topics.createIfMissing(address.topic(), partitions, ifNew.settings());
    }
    return topics
        .describe(address.topic())
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    topics.missing(address.topic())
                        + "; to have it created, add partitions=N to its address"));
  }
}
