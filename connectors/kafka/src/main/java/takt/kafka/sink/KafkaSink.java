package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import takt.api.connector.LogException;
import takt.api.connector.Logs;
import takt.api.connector.RestorableLogs;
import takt.api.connector.RestorableLogs.Extension;
import takt.api.connector.ShardProgress;
import takt.api.connector.SinkContext;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.KafkaFailure;
import takt.kafka.TopicEnds;
import takt.kafka.Topics;
import takt.kafka.migrations.OldProgress;
import takt.kafka.migrations.UnclaimedRows;

/** A job's topics as a sink of logs. */
record KafkaSink(PinnedSink pinned, SinkContext job, EarlierMarkers earlier)
    implements RestorableLogs.Origin {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long RETRY_MS = 50;

  KafkaSink(PinnedSink pinned, SinkContext job) {
    this(pinned, job, new EarlierMarkers(pinned, job, EarlierMarkers.TURN));
  }

  @Override
  public Opening begin() throws IOException {
    return beginAt(pinned.inherits() == null ? 0 : filled().nextBatch());
  }

  @Override
  public Opening beginAt(long firstBatch) throws IOException {
    try (Topics topics = new Topics(pinned.connection())) {
      String progress = pinned.progress();
      Integer shards = pinned.shards();
      List<ShardProgress> old =
          progress == null || shards == null
              ? List.of()
              : OldProgress.takeOver(topics, pinned, progress, shards, job.jobId());
      boolean inherits =
          pinned.inherits() != null
              || old.stream().anyMatch(shard -> shard.nextBatch() > 0)
              || endsBefore(firstBatch);
      long nextWhole = old.isEmpty() ? 0 : old.get(0).nextWhole();
      UnclaimedRows unclaimed = new UnclaimedRows(pinned, Math.max(firstBatch, nextWhole));
      List<SinkPlan.Topic> planned = new ArrayList<>();
      List<Logs.Tip> tips = new ArrayList<>();
      List<TopicDescription> described = new ArrayList<>();
      for (String name : pinned.allTopics()) {
        described.add(describe(topics, name));
      }
      int total = described.stream().mapToInt(topic -> topic.partitions().size()).sum();
      for (TopicDescription topic : described) {
        String name = topic.name();
        long identity = SinkPartition.identity(topic.topicId());
        int present = name.equals(pinned.markers()) ? 1 : topic.partitions().size();
        int partitions = KeyedPartitions.of(pinned, job, name, identity, present);
        List<Long> ends = TopicEnds.of(pinned.connection(), name, partitions);
        if (!name.equals(pinned.markers())) {
          unclaimed.refuseIn(name, ends);
        }
        for (long end : ends) {
          boolean looksBack = name.equals(pinned.markers()) && end > 0;
          long from =
              looksBack ? earlier.firstLookAt(end, inherits, Math.max(firstBatch, nextWhole)) : end;
          tips.add(new Logs.Tip(0, from, identity));
        }
        planned.add(
            new SinkPlan.Topic(
                name,
                partitions,
                topics.maxBatchBytes(name),
                compression(topics.settings(name)),
                inherits
                    ? Inheritance.read(pinned.connection(), name, identity, ends, total)
                    : null));
      }
      SinkPlan plan =
          new SinkPlan(
              newProducerId(), planned, old.stream().map(ShardProgress::nextBatch).toList());
      long firstUnwritten = plan.oldShards().stream().reduce(nextWhole, Math::max);
      return new Opening(plan.write(), nextWhole, tips, firstUnwritten);
    }
  }

  @Override
  public Opening tiedToItsSystem(Opening opening) throws IOException {
    List<Logs.Tip> tips = opening.tips();
    try (Topics topics = new Topics(pinned.connection())) {
      String plan = SinkPlan.read(opening.plan()).in(topics.clusterId()).write();
      if (!ExportedTopics.hasIdentity(
          topics, pinned.markers(), tips.get(tips.size() - 1).identity())) {
        throw new IOException(
            "the topic '" + pinned.markers() + "' was replaced while the sink was opened");
      }
      return new Opening(plan, opening.firstBatch(), tips, opening.firstUnwritten());
    }
  }

  /** Publishers ask the brokers that do not answer now. */
  @Override
  public Opening withItsGate(Opening opening) throws IOException {
    SinkPlan plan = SinkPlan.read(opening.plan());
    SinkPlan.Topic first = plan.topics().get(0);
    SinkHome home = SinkHome.of(pinned, plan);
    try (var gate =
        new TopicGate(pinned.connection(), home, first.name(), first.partitions(), List.of())) {
      List<Integer> brokers =
          pinned.connection().await("ask for the brokers' gate", gate.brokersThatKnow());
      return new Opening(
          plan.gatedBy(brokers).write(),
          opening.firstBatch(),
          opening.tips(),
          opening.firstUnwritten());
    }
  }

  @Override
  public Logs open(String plan) throws IOException {
    SinkPlan whole = SinkPlan.read(extensionOf(plan).map(Extension::plan).orElse(plan));
    if (whole.topics().size() != pinned.allTopics().size()) {
      throw new IOException("an upgrade has given the sink other topics than " + pinned.topics());
    }
    return new KafkaLogs(pinned, job, whole);
  }

  @Override
  public Optional<Extension> extensionOf(String plan) throws IOException {
    return pinned.added() == null ? Optional.empty() : AddedTopic.extend(plan, pinned.added());
  }

  /** A stored progress as the next publisher will extend it. */
  Opening extended(Opening reached) throws IOException {
    return extensionOf(reached.plan())
        .map(more -> new Opening(more.plan(), reached.firstBatch(), more.tipsAmong(reached.tips())))
        .orElse(reached);
  }

  @Override
  public void reach() throws IOException {
    try (Topics topics = new Topics(pinned.connection())) {
      for (String name : pinned.allTopics()) {
        int partitions = describe(topics, name).partitions().size();
        TopicEnds.reach(pinned.connection(), name, partitions);
      }
    } catch (KafkaFailure e) {
      throw e.is(TimeoutException.class)
          ? new LogException(
              LogException.Kind.UNREACHABLE,
              "the sink's brokers (" + e.getMessage() + ")",
              TopicLink.MEND_BROKERS)
          : e;
    }
  }

  /** Also counts what went to one of the topics under another address. */
  @Override
  public ShardProgress filled() throws IOException {
    try (Topics topics = new Topics(pinned.connection())) {
      ShardProgress found = filled(topics, pinned.base());
      for (int i = 0; i < pinned.topics().size() && found.equals(ShardProgress.START); i++) {
        String topic = pinned.topics().get(i);
        String base = TopicNames.otherBase(pinned.base(), topic, job.outputs().get(i).name());
        if (base != null
            && topics.exists(topic)
            && hasRecords(topics, topic)
            && hasListing(topics, base + "._batches")) {
          found = filled(topics, base);
        }
      }
      return found;
    }
  }

  /**
   * A login has the topics under its sink's name. It must see any other only {@linkplain
   * ExportedTopics#requireListingsInSight at a submit from an export}.
   */
  private boolean hasListing(Topics topics, String name) throws IOException {
    if (name.startsWith(pinned.base() + ".")) {
      ExportedTopics.requireInSight(topics, name);
    }
    return topics.exists(name);
  }

  private boolean hasAnyRecords(Topics topics) throws IOException {
    for (String name : pinned.topics()) {
      if (topics.exists(name) && hasRecords(topics, name)) {
        return true;
      }
    }
    return false;
  }

  static boolean hasRecords(Topics topics, String name) throws IOException {
    int partitions = describe(topics, name).partitions().size();
    return TopicEnds.of(topics.connection(), name, partitions).stream().anyMatch(end -> end > 0);
  }

  private ShardProgress filled(Topics topics, String base) throws IOException {
    KafkaConnection connection = pinned.connection();
    String markers = base + "._batches";
    Header ours = Marker.header(job.jobId());
    AtomicReference<ShardProgress> found = new AtomicReference<>(ShardProgress.START);
    BackwardSearch.read(
        connection,
        markers,
        end(topics, markers),
        record -> {
          if (Arrays.asList(record.headers().toArray()).contains(ours)) {
            long next = Marker.decode(record.value()).lastBatch() + 1;
            found.set(new ShardProgress(next, next));
          }
        },
        () -> !ShardProgress.START.equals(found.get()));
    String old = base + "._progress";
    return ShardProgress.START.equals(found.get())
            && (topics.exists(old) || (hasAnyRecords(topics) && hasListing(topics, old)))
        ? OldProgress.read(connection, old, end(topics, old), 1, job.jobId()).get(0)
        : Objects.requireNonNull(found.get());
  }

  /** Whether the markers are an exported job's alone, which a pin of 0.2.0 does not say. */
  private boolean endsBefore(long firstBatch) throws IOException {
    long next = firstBatch == 0 ? 0 : filled().nextBatch();
    return next > 0 && next <= firstBatch;
  }

  /** Brokers hand out no id twice. One that has just started has none at first. */
  long newProducerId() throws IOException {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(null)
            .setTransactionTimeoutMs(Integer.MAX_VALUE);
    long startNanos = System.nanoTime();
    try (BrokerRequests wire = new BrokerRequests(pinned.connection(), pinned.markers())) {
      wire.takeDetours();
      while (true) {
        var answer =
            wire.ask(
                0,
                () -> new InitProducerIdRequest.Builder(request),
                InitProducerIdResponse.class,
                PATIENCE);
        Errors error = answer == null ? Errors.REQUEST_TIMED_OUT : answer.error();
        if (answer != null && error == Errors.NONE) {
          return answer.data().producerId();
        }
        if (!(error.exception() instanceof RetriableException)
            || System.nanoTime() - startNanos > PATIENCE.toNanos()) {
          throw pinned.connection().failure("get a producer id", error.exception());
        }
        wire.poll(RETRY_MS);
      }
    }
  }

  /** A broker would compress anew what is not as its topic wants it, and then find it too large. */
  String compression(Map<String, String> topicSettings) {
    String wanted = topicSettings.getOrDefault("compression.type", "producer");
    return switch (wanted) {
      case "uncompressed" -> "none";
      case "gzip", "snappy", "lz4", "zstd" -> wanted;
      default -> pinned.connection().settings().getOrDefault("compression.type", "lz4").strip();
    };
  }

  private static long end(Topics topics, String name) throws IOException {
    return topics.offsets(name, 1, OffsetSpec.latest()).get(0).offset();
  }

  static TopicDescription describe(Topics topics, String name) throws IOException {
    return topics
        .describe(name)
        .orElseThrow(() -> new IOException(topics.missing(name) + "; create it again"));
  }
}
