package takt.kafka.source;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.connectors.Pins;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;
import takt.kafka.KafkaConnection;
import takt.kafka.RegistrySettings;
import takt.kafka.migrations.Version1Source;
import takt.kafka.source.cuts.CutTopic;
import takt.kafka.source.cuts.TopicOrigin;
import takt.kafka.source.cuts.TopicRange;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.retention.JobProgress;

/**
 * All that is fixed about a job's input when it is submitted.
 *
 * @param topicId tells the topic from a later one of the same name
 * @param decoder the user's own class; if empty, the format decodes
 * @param fields of the record class that the job reads
 * @param firstOffsets of the partitions that there were; later ones start at 0
 * @param graceMs how long after its interval a batch waits for records in a quiet partition
 * @param capBytes the most that a batch takes from one partition
 * @param group gives its name to the job's {@link JobProgress#lagGroup}
 * @param backlog how many records may wait before producers are held back, or {@link
 *     UsualBacklog#CHOSEN}
 * @param ownCluster the brokers' cluster id if Takt runs them, or else empty
 * @param keepMs how long input outlasts the job's need for it, if so
 * @param backlogEndMs see {@link TopicOrigin#firstSubmitMs}; 0 in version 1
 * @param gaps whether offsets may be missing, since the user has accepted compaction; null in
 *     version 1
 * @param cuts where the cuts are shared; null if the job keeps them to itself, and in version 1
 *     until they are pinned. A range only reads them.
 * @param range null unless the job ends
 * @param startMs each partition begins with its first record of this time or later; 0 if the job
 *     does not begin at a time, and before version 3
 * @param firstWitnesses of the records before the first offsets, as in {@link Marks}; null before
 *     version 3
 * @param timeUnits by field, the unit in which the input had its times; null before version 3
 * @param firstRegistry the address under which the registry's answers are stored, if it has moved
 * @param takesKeyless see {@link TopicIngest#KEYLESS}; false before version 4
 * @param accepted the address's accepted risks; null before version 5
 * @param units take the place of {@code timeUnits} from semantics V6 on; null unless it is Avro
 * @param lacksKeysUntilMs until when a request could repeat one that the topic has taken of which
 *     this is a mirror; else 0
 */
public record PinnedTopic(
    KafkaConnection connection,
    String topic,
    String topicId,
    String format,
    String decoder,
    List<InputField> fields,
    List<Long> firstOffsets,
    long originMs,
    long graceMs,
    long capBytes,
    String group,
    long backlog,
    String ownCluster,
    long keepMs,
    long backlogEndMs,
    @Nullable Boolean gaps,
    CutTopic.@Nullable Pin cuts,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TopicRange range,
    long startMs,
    @Nullable List<Integer> firstWitnesses,
    @Nullable Map<String, String> timeUnits,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String firstRegistry,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean takesKeyless,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> accepted,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, String> units,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lacksKeysUntilMs) {
  public static final int VERSION = 6;

  public PinnedTopic {
    connection = ownCluster.isEmpty() ? connection : asTakt(connection);
  }

  /** On brokers that Takt runs, backpressure slows every client that has another id than Takt's. */
  public static KafkaConnection asTakt(KafkaConnection connection) {
    Map<String, String> settings = new TreeMap<>(connection.settings());
    return settings.remove("client.id") == null
        ? connection
        : new KafkaConnection(connection.bootstrap(), settings);
  }

  public static PinnedTopic read(String pinned) throws IOException {
    return Pins.read(pinned, VERSION, PinnedTopic.class);
  }

  public String write() throws IOException {
    boolean pinsCuts = cuts != null && cuts.topicId() != null;
    return Pins.write(
        pinsCuts || units != null || lacksKeysUntilMs != 0 ? VERSION : accepted == null ? 4 : 5,
        this);
  }

  public boolean usesRegistry() {
    return decoder.isEmpty() && Format.named(format).isFramed();
  }

  /** Under which the registry's answers are stored, or null if there is none. */
  public @Nullable String registryAddress() {
    if (firstRegistry != null) {
      return firstRegistry;
    }
    return usesRegistry() ? new RegistrySettings(connection).address() : null;
  }

  /** Under which a registry has the schemas of the topic's values. */
  public String subject() {
    return topic + "-value";
  }

  public boolean isRangeWithoutCuts() {
    return range != null && range.cuts() == null;
  }

  public boolean ours() {
    return !ownCluster.isEmpty();
  }

  /** Null if the job keeps its cuts to itself, as a range does. */
  public CutTopic.@Nullable Pin sharedCuts() {
    if (range != null) {
      return null;
    }
    return cuts == null ? Version1Source.impliedCuts(this) : cuts;
  }

  public Position start(int partition) {
    int witness =
        firstWitnesses != null && partition < firstWitnesses.size()
            ? firstWitnesses.get(partition)
            : Marks.NO_WITNESS;
    return Marks.start(partition, firstOffset(partition), witness, startMs > 0);
  }

  public long firstOffset(int partition) {
    return partition < firstOffsets.size() ? firstOffsets.get(partition) : 0;
  }

  @Override
  public String toString() {
    return connection + "/" + topic;
  }
}
