package takt.kafka.source.cuts;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.InputLostException;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.KafkaFailure;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;
import takt.kafka.migrations.Version1Source;
import takt.kafka.source.InputTopic;
import takt.kafka.source.Links;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.SecondOpinion;
import takt.kafka.source.fetch.TimeSearch;
import takt.kafka.source.restore.OwnershipLog;

/**
 * The topic in which all jobs on an input keep its {@link Seal seals}. It has a few partitions,
 * called {@link CutLog logs}, which the input's partitions share. Thread-safe.
 */
public final class CutTopic implements Closeable {
  /** How much longer seals are kept than the records that they are about. */
  public static final Duration MARGIN = Duration.ofDays(1);

  private static final Logger LOG = LoggerFactory.getLogger(CutTopic.class);
  private static final int FETCH_BYTES = 256 << 10;
  private static final Duration MAX_AHEAD = Duration.ofHours(27);

  /** How many entries at each end of a log are searched for a job's own. */
  private static final int SEARCHED_ENTRIES = 256;

  /** So many of the input's partitions share a log, at least. */
  private static final int PARTITIONS_A_LOG = 4;

  /**
   * What a job stores of it.
   *
   * @param settings with which it is made, or made again once its loss is accepted
   * @param home a hash of its brokers' cluster id, which tells other jobs where the cuts are
   * @param acceptsLoss whether the job may read input whose cuts were {@link LostCuts lost} before
   *     this topic began
   * @param acceptsOtherAnswers see {@link OwnershipLog#acceptsOtherAnswers}. It gains a way on in
   *     the same sink. It is off because callers may have other rows of that batch. A reconnect
   *     turns it on, if the original job is known to have been stuck too. See
   *     journal/bugs/N723-fence-in-the-cuts.md.
   * @param topicId the job uses no other topic of that name. Null before version 6, and for a
   *     range, which has it in {@link TopicRange#cuts}.
   */
  public record Pin(
      KafkaConnection connection,
      String topic,
      Map<String, String> settings,
      TopicOrigin origin,
      int home,
      boolean acceptsLoss,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean acceptsOtherAnswers,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String topicId) {
    public Pin acceptingLoss() {
      return new Pin(connection, topic, settings, origin, home, true, acceptsOtherAnswers, topicId);
    }

    public Pin withId(@Nullable String id) {
      return new Pin(
          connection, topic, settings, origin, home, acceptsLoss, acceptsOtherAnswers, id);
    }

    /** Whether the job may use the topic of that name that has this id. */
    public boolean allows(Uuid id) {
      return topicId == null || topicId.equals(id.toString());
    }

    /**
     * @param fate what has become of the topic
     */
    String lost(String fate) {
      return ("the job's cuts are lost: their topic '%s' at %s %s. Without them it could put"
              + " records in other batches than another job on its input, or go on beside a job"
              + " that was restored from its archive. To accept that, give 'takt reconnect' its"
              + " source's address with accept=%s, and resume it")
          .formatted(topic, connection, fate, LostCuts.RISK);
    }

    public String notHome() {
      return ("the brokers at %s are another Kafka cluster than the one with the job's cuts. Lead"
              + " the address back. If the cuts are gone for good, reconnect with accept=%s")
          .formatted(connection, LostCuts.RISK);
    }
  }

  /**
   * One topic of this name, identified by the id that a wire first finds. Offsets mean nothing in a
   * later one of the same name.
   */
  public static class Incarnation implements Fetches.Subject {
    private final BrokerRequests wire;
    private @Nullable Uuid id;

    public Incarnation(BrokerRequests wire) {
      this.wire = wire;
    }

    @Override
    public Uuid id() {
      if (id == null && wire.knowsTopic()) {
        id = wire.topicId();
      }
      return id == null ? Uuid.ZERO_UUID : id;
    }

    /** Throws an error after which a new reader can go on, if the topic is another by now. */
    @Override
    public void doubted() throws IOException {
      if (wire.knowsTopic() && !wire.topicId().equals(id())) {
        throw new IOException(wire + " has been made anew");
      }
    }

    @Override
    public IOException unreadable(int partition, long offset, String flaws) {
      return new IOException(
          "cannot read partition %d of %s: %s. If this lasts, delete that topic, and reconnect its jobs with accept=%s"
              .formatted(partition, wire, flaws, LostCuts.RISK));
    }
  }

  public final Links links;
  public final Pin pin;

  /** The topic that was last found to be the job's. */
  private volatile @Nullable Uuid verified;

  public CutTopic(Pin pin) {
    this.pin = pin;
    links = new Links(pin.connection(), pin.topic());
  }

  public static Cursor cursor(int partition, long offset) {
    return new Cursor(partition, offset, false, FETCH_BYTES);
  }

  /**
   * How many logs a new topic gets. Each process appends to every log that it needs, so few logs
   * suit a few workers. A log takes its appends one after another, so hundreds of workers need
   * many. The number of brokers is the best guide to the number of workers. See
   * journal/measurements/broker-rounds.md.
   */
  static int usualLogs(Topics topics, int partitions) throws IOException {
    int brokers = topics.brokers().size();
    return Math.max(1, Math.min(partitions / PARTITIONS_A_LOG, brokers * brokers));
  }

  /**
   * Makes sure that the topic is the job's own, and gives its id.
   *
   * @throws InputLostException if that is gone
   */
  public Uuid verify(InputTopic input) throws IOException {
    Topics topics = links.topics();
    TopicDescription found = topics.describe(pin.topic()).orElse(null);
    if (found != null && found.topicId().equals(verified)) {
      return found.topicId();
    }
    if (topics.clusterId().hashCode() != pin.home() && (found == null || !hasMoved(input))) {
      throw new IOException(pin.notHome());
    }
    if (Version1Source.mayNeverHaveHad(pin, input.pinned)) {
      found = CutLogStarts.afterLoss(topics, pin, input);
    } else if (found == null) {
      SecondOpinion.confirmMissing(topics, pin.topic());
      throw new InputLostException(pin.lost("has been deleted"));
    } else if (!pin.allows(found.topicId())
        || (pin.topicId() == null && !CutLogStarts.haveBegun(topics, found))) {
      throw new InputLostException(pin.lost("has been deleted and made anew"));
    }
    verified = found.topicId();
    return found.topicId();
  }

  /** Throws unless what a wire has found is the job's own topic. It blocks only in doubt. */
  void verify(InputTopic input, BrokerRequests wire) throws IOException {
    if (!wire.knowsTopic()) {
      return;
    }
    String cluster = wire.clusterId();
    Uuid id = wire.topicId();
    boolean isHome = cluster == null || cluster.hashCode() == pin.home();
    if (isHome ? pin.allows(id) : pin.topicId() == null && id.equals(verified)) {
      return;
    }
    wire.refresh(); // Its next user must see that the address leads back.
    if (!verify(input).equals(id) || (!isHome && knowsHome(input))) {
      throw new IOException(isHome ? wire + " has been made anew" : pin.notHome());
    }
  }

  /** Before version 5, a reconnect that moved the cuts left their home as it was. */
  private boolean knowsHome(InputTopic input) {
    return pin.topicId() != null || input.pinned.accepted() != null;
  }

  /** Whether such a reconnect has led the job here, where its entries then have its origin. */
  private boolean hasMoved(InputTopic input) throws IOException {
    if (knowsHome(input)) {
      return false;
    }
    long start = links.topics().offsets(pin.topic(), 1, OffsetSpec.earliest()).get(0).offset();
    long end = links.topics().offsets(pin.topic(), 1, OffsetSpec.latest()).get(0).offset();
    try (BrokerRequests wire = new BrokerRequests(pin.connection(), pin.topic());
        Fetches fetches = new Fetches(wire, new Incarnation(wire), System::currentTimeMillis)) {
      for (long from : List.of(start, Math.max(start, end - SEARCHED_ENTRIES))) {
        if (CutEntry.readAll(fetches.awaitRecords(cursor(0, from))).stream()
            .anyMatch(entry -> !entry.isOffer() && entry.origin().equals(pin.origin()))) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Lets entries be stamped ahead of the brokers' clocks by as much as a wrong time zone explains.
   * Beyond that the refusal stands, since a seal in the far future could never be taken back.
   */
  public static void allowEarlyEntries(Topics topics, String topic) throws IOException {
    var limit = new ConfigEntry("message.timestamp.after.max.ms", "" + MAX_AHEAD.toMillis());
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var change = List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET));
    try {
      if (!limit.value().equals(topics.settings(topic).get(limit.name()))) {
        LOG.warn("This cluster's clock is far ahead of the brokers' at {}", topics.connection());
        topics.askAnyBroker(
            "set %s of topic '%s'".formatted(limit.name(), topic),
            any -> any.incrementalAlterConfigs(Map.of(resource, change)).all());
      }
    } catch (KafkaFailure e) {
      LOG.debug("{}", e.getMessage());
    }
  }

  /** Those of its present settings, unless it is missing. */
  public Optional<TopicRisks> risks(InputTopic input, long rereadMs) throws IOException {
    Topics topics =
        pin.connection().equals(input.pinned.connection()) ? input.topics() : links.topics();
    TopicDescription found = topics.describeAtOnce(pin.topic()).orElse(null);
    return found == null
        ? Optional.empty()
        : Optional.of(new TopicRisks(topics, found).asInput(rereadMs));
  }

  /** The time of the latest seals among the last entries before these offsets, or 0. */
  long lastSealedMs(List<Long> ends) throws IOException {
    long start = links.topics().offsets(pin.topic(), 1, OffsetSpec.earliest()).get(0).offset();
    try (BrokerRequests wire = new BrokerRequests(pin.connection(), pin.topic());
        Fetches fetches = new Fetches(wire, new Incarnation(wire), System::currentTimeMillis)) {
      // Offers and ownership records may follow them.
      for (long end = ends.get(0), width = 1; end > start; end -= width, width *= 4) {
        var entries =
            CutEntry.readAll(fetches.awaitRecords(cursor(0, Math.max(start, end - width))));
        long sealedMs = entries.stream().mapToLong(CutEntry::latestMs).max().orElse(0);
        if (sealedMs > 0) {
          return sealedMs;
        }
      }
      return 0;
    }
  }

  /** 0 if the topic is missing. */
  int logs() throws IOException {
    return links.topics().describe(pin.topic()).map(its -> its.partitions().size()).orElse(0);
  }

  /**
   * Deletes the seals that were written well before the input's oldest records.
   *
   * @param oldest the first record that is left of each partition
   * @param keptFromMs later seals stay in any case
   */
  public void trim(List<Topics.Offset> oldest, long keptFromMs) throws IOException {
    long neededMs =
        oldest.stream()
            .filter(first -> first.offset() >= 0)
            .mapToLong(Topics.Offset::timeMs)
            .reduce(keptFromMs, Math::min);
    long fromMs = Math.max(0, neededMs - MARGIN.toMillis());
    var firstKept = TimeSearch.firstFrom(links.topics(), pin.topic(), logs(), false, fromMs);
    Map<TopicPartition, RecordsToDelete> spent = new HashMap<>();
    for (TopicPartition log : Topics.partitions(pin.topic(), firstKept.size())) {
      long first = firstKept.get(log.partition()).offset();
      if (first > 0) {
        spent.put(log, RecordsToDelete.beforeOffset(first));
      }
    }
    var deleted = links.topics().admin().deleteRecords(spent).all();
    pin.connection().await("trim topic '" + pin.topic() + "'", deleted);
  }

  @Override
  public void close() {
    links.close();
  }
}
