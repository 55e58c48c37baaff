package takt.kafka.sink;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import takt.api.connector.SinkContext;
import takt.connectors.format.Format;
import takt.connectors.registry.FramedRows;
import takt.connectors.registry.Registry;
import takt.kafka.KafkaConnection;
import takt.kafka.RegistrySettings;
import takt.kafka.TopicEnds;
import takt.kafka.Topics;
import takt.kafka.sink.PinnedSink.EarlierSchema;

/** Rows keep their schemas' ids for life, so each registry of a sink must have the same. Blocks. */
final class SchemaIds {
  private static final int NO_ID = -1;
  private static final int MOST_SAMPLED = 8;

  private SchemaIds() {}

  /**
   * The ids are pinned, so that a row has the same bytes for life, and publishing needs no
   * registry.
   */
  static @Nullable List<Integer> register(
      Format format,
      KafkaConnection connection,
      List<String> topics,
      List<SinkContext.Output> outputs)
      throws IOException {
    if (!format.isFramed()) {
      return null;
    }
    Registry registry = new RegistrySettings(connection).registry();
    List<String> schemas =
        outputs.stream().map(output -> FramedRows.schema(format, output)).toList();
    List<Integer> ids = new ArrayList<>();
    for (int i = 0; i < topics.size(); i++) {
      ids.add(registry.register(topics.get(i) + "-value", format.name(), schemas.get(i)));
    }
    return ids;
  }

  /** For a reconnect. */
  static void requireKept(PinnedSink before, KafkaConnection next, SinkContext job)
      throws IOException {
    List<Integer> ids = before.schemaIds();
    if (ids != null
        && !new RegistrySettings(next)
            .address()
            .equals(new RegistrySettings(before.connection()).address())) {
      requireKept(
          before.with(next, before.accepted()),
          before.topics(),
          new SinkFacts.Schemas(job.outputs(), ids),
          before.earlierSchemas());
    }
  }

  /**
   * For a job that goes on after the rows of an exported or archived one, or after a mirror's.
   *
   * @param otherwise what else to do if the facts are of an earlier release; null to check no such
   */
  static void requireKept(SinkFacts facts, PinnedSink next, @Nullable String otherwise)
      throws IOException {
    SinkFacts.Writing was = facts.writing();
    if (next.schemaIds() == null || (was != null && !was.format().equals(next.format()))) {
      return;
    }
    SinkFacts.Schemas schemas = was == null ? null : was.schemas();
    if (schemas != null) {
      // The new code may have other columns, so the registry is asked for the old schemas.
      List<String> topics = new TopicNames(next.base(), facts.main()).topicsOf(schemas.outputs());
      requireKept(next, topics, schemas, requireNonNull(was).earlierSchemas());
    } else if (otherwise != null) {
      requireIdsOfLastRows(next, otherwise, requireNonNullElse(facts.earlierJobs(), List.of()));
    }
  }

  /**
   * Whether a topic begins with rows of one of the exported job's schemas, as a mirror does that
   * lacks the list of batches.
   */
  static boolean areInRows(SinkFacts facts, PinnedSink next) throws IOException {
    SinkFacts.Writing was = facts.writing();
    if (was == null || was.schemas() == null) {
      return false;
    }
    List<Integer> ids = new ArrayList<>(was.schemas().ids());
    orNone(was.earlierSchemas()).forEach(schema -> ids.add(schema.id()));
    for (String topic : next.topics()) {
      Map<Integer, Long> firsts = new TreeMap<>();
      lastRowsIn(next, topic).keySet().forEach(partition -> firsts.put(partition, 0L));
      if (Samples.from(next.connection(), topic, firsts, (partition, batch) -> idOf(batch)).stream()
          .anyMatch(ids::contains)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Notes the exported job's schemas that the new code has widened, so that a later registry is
   * compared for them too.
   */
  static PinnedSink inherited(SinkFacts facts, PinnedSink next, SinkContext job) {
    SinkFacts.Writing was = facts.writing();
    if (was == null || was.schemas() == null || !was.format().equals(next.format())) {
      return next;
    }
    List<EarlierSchema> all = new ArrayList<>();
    for (int i = 0; i < was.schemas().ids().size(); i++) {
      SinkContext.Output had = was.schemas().outputs().get(i);
      List<EarlierSchema> its = new ArrayList<>(orNone(was.earlierSchemas()));
      its.removeIf(schema -> !schema.output().equals(had.name()));
      its.add(new EarlierSchema(had.name(), had.columns().size(), was.schemas().ids().get(i)));
      its.stream().filter(schema -> widens(job, narrowed(had, schema))).forEach(all::add);
    }
    return all.isEmpty() ? next : next.withSchemas(requireNonNull(next.schemaIds()), all);
  }

  private static boolean widens(SinkContext job, SinkContext.Output narrow) {
    int count = narrow.columns().size();
    return job.outputs().stream()
        .filter(output -> output.name().equals(narrow.name()) && output.columns().size() > count)
        .anyMatch(output -> output.columns().subList(0, count).equals(narrow.columns()));
  }

  /** The replaced schemas come first, as they did in the registry that has them. */
  private static void requireKept(
      PinnedSink next,
      List<String> topics,
      SinkFacts.Schemas schemas,
      @Nullable List<EarlierSchema> earlier)
      throws IOException {
    List<String> names = schemas.outputs().stream().map(SinkContext.Output::name).toList();
    List<String> allTopics = new ArrayList<>();
    List<SinkContext.Output> outputs = new ArrayList<>();
    List<Integer> ids = new ArrayList<>();
    for (EarlierSchema schema : orNone(earlier)) {
      int index = names.indexOf(schema.output());
      allTopics.add(topics.get(index));
      outputs.add(narrowed(schemas.outputs().get(index), schema));
      ids.add(schema.id());
    }
    allTopics.addAll(topics);
    outputs.addAll(schemas.outputs());
    ids.addAll(schemas.ids());
    requireEqual(
        allTopics,
        ids,
        register(Format.named(next.format()), next.connection(), allTopics, outputs));
  }

  private static SinkContext.Output narrowed(SinkContext.Output output, EarlierSchema schema) {
    return new SinkContext.Output(output.name(), output.columns().subList(0, schema.columns()));
  }

  private static List<EarlierSchema> orNone(@Nullable List<EarlierSchema> schemas) {
    return requireNonNullElse(schemas, List.of());
  }

  private static void requireEqual(
      List<String> topics, List<Integer> ids, @Nullable List<Integer> found) {
    if (!ids.equals(found)) {
      throw new IllegalArgumentException(
          "the rows of the topics %s have the schema ids %s, and the new registry has those schemas as %s; give a registry that has kept the ids"
              .formatted(topics, ids, found));
    }
  }

  /** In a mirror, neither the offsets nor the producer tell the job's rows, so all count. */
  private static void requireIdsOfLastRows(PinnedSink next, String otherwise, List<EarlierJob> line)
      throws IOException {
    List<Integer> replaced = orNone(next.earlierSchemas()).stream().map(EarlierSchema::id).toList();
    EarlierJob job = line.isEmpty() || !hasMarkersOf(line.get(0), next) ? null : line.get(0);
    for (int output = 0; output < next.topics().size(); output++) {
      String topic = next.topics().get(output);
      int fresh = requireNonNull(next.schemaIds()).get(output);
      for (int id :
          Samples.from(
              next.connection(),
              topic,
              job == null ? lastRowsIn(next, topic) : job.someLastRowIn(topic),
              (partition, batch) ->
                  job == null || job.producerIds().contains(batch.producerId())
                      ? idOf(batch)
                      : NO_ID)) {
        if (id != NO_ID && id != fresh && !replaced.contains(id)) {
          throw new IllegalArgumentException(
              "the rows of topic '%s' have the schema id %d, and new ones would have %d; give a registry that has kept the ids%s"
                  .formatted(topic, id, fresh, otherwise));
        }
      }
    }
  }

  private static boolean hasMarkersOf(EarlierJob job, PinnedSink next) throws IOException {
    EarlierJob.Tips listed = job.topics().get(next.markers());
    try (Topics topics = new Topics(next.connection())) {
      return listed != null
          && ExportedTopics.hasIdentity(topics, next.markers(), listed.identity());
    }
  }

  /** The last offsets of some of a topic's partitions that have records, by partition. */
  private static Map<Integer, Long> lastRowsIn(PinnedSink sink, String topic) throws IOException {
    try (Topics topics = new Topics(sink.connection())) {
      int partitions = KafkaSink.describe(topics, topic).partitions().size();
      List<Long> ends = TopicEnds.of(sink.connection(), topic, partitions);
      return IntStream.range(0, partitions)
          .filter(partition -> ends.get(partition) > 0)
          .limit(MOST_SAMPLED)
          .boxed()
          .collect(Collectors.toMap(partition -> partition, partition -> ends.get(partition) - 1));
    }
  }

  /** The id follows a value's first byte, which is zero. */
  private static int idOf(RecordBatch batch) {
    var records = batch.iterator();
    ByteBuffer value = batch.isControlBatch() || !records.hasNext() ? null : records.next().value();
    return value != null && value.remaining() > Integer.BYTES && value.get(value.position()) == 0
        ? value.getInt(value.position() + 1)
        : NO_ID;
  }
}
