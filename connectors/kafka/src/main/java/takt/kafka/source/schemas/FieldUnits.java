package takt.kafka.source.schemas;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.connector.SourceContext;
import takt.api.migrations.Rule;
import takt.connectors.Pins;
import takt.connectors.format.Format;
import takt.connectors.format.FramedDecoders;
import takt.connectors.registry.Registry;
import takt.kafka.RegistrySettings;
import takt.kafka.source.InputTopic;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.fetch.TopicScan;

/**
 * Fixes {@link PinnedTopic#units}: one for each field that any revision reads as a number. An entry
 * never changes, so a later revision cannot change what an earlier one has read. All calls block.
 */
public final class FieldUnits {
  private static final int SAMPLED_PARTITIONS = 64;
  private static final int SAMPLED_OFFSETS = 64;

  private record Use(int schemaId, long timeMs) {}

  private final InputTopic topic;
  private final SchemaLog log;
  private final Registry registry;
  private final SourceContext job;

  private FieldUnits(InputTopic topic, SchemaLog log, SourceContext job) {
    this.topic = topic;
    this.log = log;
    this.job = job;
    registry = new RegistrySettings(topic.pinned.connection()).registry();
  }

  /** The pinned source with the units of the subject's latest schema, or of the latest records. */
  public static String ofNewJob(String pinned, SourceContext job) throws IOException {
    return added(pinned, job, null, Map.of());
  }

  /**
   * The pinned source with units for all the fields of a job's next code.
   *
   * @param before the rules by which the job has read so far; null for a new job
   * @param reached by partition, the offset up to which it has read
   */
  public static String added(
      String pinned, SourceContext job, @Nullable Semantics before, Map<Integer, Long> reached)
      throws IOException {
    PinnedTopic given = PinnedTopic.read(pinned);
    boolean isAvro = given.usesRegistry() && Format.named(given.format()) == Format.AVRO;
    if (!isAvro || !Rule.UNITS_ARE_PINNED.holdsIn(job.semantics())) {
      return pinned;
    }
    try (InputTopic topic = new InputTopic(given);
        SchemaLog log = new SchemaLog(topic)) {
      Map<String, String> units = new FieldUnits(topic, log, job).all(before, reached);
      return units.equals(given.units()) ? pinned : with(pinned, units);
    }
  }

  private static String with(String pinned, Map<String, String> units) throws IOException {
    return Pins.with(Pins.with(pinned, "", "units", units), "", "version", PinnedTopic.VERSION);
  }

  private Map<String, String> all(@Nullable Semantics before, Map<Integer, Long> reached)
      throws IOException {
    PinnedTopic pinned = topic.pinned;
    FramedDecoders reader = readerBy(job.semantics());
    Map<String, String> units = new TreeMap<>(Objects.requireNonNullElse(pinned.units(), Map.of()));
    Set<String> open = new TreeSet<>(reader.numberFields());
    open.removeAll(units.keySet());
    if (open.isEmpty()) {
      return units;
    }
    Map<String, String> found = new HashMap<>();
    if (pinned.units() == null && pinned.timeUnits() != null) {
      found.putAll(pinned.timeUnits());
    }
    List<SchemaLog.Entry> stored = log.schemas();
    List<Registry.Schema> known = new ArrayList<>();
    stored.forEach(entry -> known.add(Objects.requireNonNull(entry.schema())));
    if (before != null) {
      known.addAll(registry.history(pinned.subject()));
    }
    if (pinned.units() == null && before != null && Rule.AVRO_VALUES_ARE_CHECKED.holdsIn(before)) {
      // Those rules have rejected the records of any other unit, perhaps the latest too.
      FramedDecoders earlier = readerBy(before);
      known.forEach(schema -> earlier.unitsOf(schema).forEach(found::putIfAbsent));
    }
    for (int id : latestIds(before == null ? null : reached)) {
      Registry.Schema schema =
          stored.stream()
              .filter(entry -> entry.id() == id)
              .findAny()
              .map(SchemaLog.Entry::schema)
              .orElse(null);
      if (schema == null) {
        schema = registry.byId(id, pinned.subject()).orElse(null);
      }
      if (schema != null) {
        reader.unitsOf(schema).forEach(found::putIfAbsent);
      }
    }
    // Where the records are gone, a job can only have read a unit that some schema has.
    Map<String, String> undisputed = new HashMap<>();
    for (Registry.Schema schema : known) {
      reader
          .unitsOf(schema)
          .forEach(
              (field, unit) ->
                  undisputed.merge(
                      field,
                      unit,
                      (one, other) -> one.equals(other) ? one : FramedDecoders.USUAL_UNIT));
    }
    undisputed.forEach(found::putIfAbsent);
    open.forEach(field -> units.put(field, found.getOrDefault(field, FramedDecoders.USUAL_UNIT)));
    return units;
  }

  private FramedDecoders readerBy(Semantics rules) {
    var context =
        new SourceContext(
            job.jobName(),
            job.jobId(),
            job.intervalMs(),
            job.recordType(),
            job.optionalFields(),
            rules);
    return new FramedDecoders(Format.AVRO, registry, job.recordType(), context, Map.of());
  }

  /**
   * The schemas of the last records before these offsets, the newest first.
   *
   * @param reached null for the topic's end
   */
  private List<Integer> latestIds(@Nullable Map<Integer, Long> reached) throws IOException {
    List<Use> uses = new ArrayList<>();
    try (TopicScan scan = new TopicScan(topic)) {
      int sampled = 0;
      for (int partition = 0;
          partition < scan.partitions && sampled < SAMPLED_PARTITIONS;
          partition++) {
        long end = reached == null ? scan.end(partition) : reached.getOrDefault(partition, 0L);
        long from = Math.max(scan.start(partition), end - SAMPLED_OFFSETS);
        if (from < end) {
          sampled++;
          scan.read(
              partition,
              from,
              end,
              TopicScan.GLANCE_BYTES,
              record -> {
                int id = FramedDecoders.schemaIdOf(record.bytes(), record.start(), record.length());
                uses.add(0, new Use(id, record.timeMs()));
                return true;
              });
        }
      }
    }
    return uses.stream()
        .sorted(Comparator.comparingLong(Use::timeMs).reversed())
        .map(Use::schemaId)
        .filter(id -> id >= 0)
        .distinct()
        .toList();
  }
}
