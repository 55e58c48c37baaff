package takt.kafka.sink;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import takt.api.connector.SinkContext;
import takt.connectors.format.Format;
import takt.connectors.registry.FramedRows;
import takt.connectors.registry.Registry;
import takt.kafka.KafkaConnection;
import takt.kafka.RegistrySettings;

/** Rows keep their schemas' ids for life, so each registry of a sink must have the same. Blocks. */
final class SchemaIds {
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
      requireEqual(
          before.topics(),
          ids,
          register(Format.named(before.format()), next, before.topics(), job.outputs()));
    }
  }

  /**
   * For a job that goes on in the very topics of an exported or archived one.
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
      List<String> topics = facts.names().topicsOf(schemas.outputs());
      requireEqual(
          topics,
          schemas.ids(),
          register(Format.named(next.format()), next.connection(), topics, schemas.outputs()));
    } else if (otherwise != null) {
      requireIdsOfLastRows(requireNonNull(facts.earlierJobs()).get(0), next, otherwise);
    }
  }

  private static void requireEqual(
      List<String> topics, List<Integer> ids, @Nullable List<Integer> found) {
    if (!ids.equals(found)) {
      throw new IllegalArgumentException(
          "the rows of the topics %s have the schema ids %s, and the new registry has those schemas as %s; give a registry that has kept the ids"
              .formatted(topics, ids, found));
    }
  }

  private static void requireIdsOfLastRows(EarlierJob job, PinnedSink next, String otherwise)
      throws IOException {
    List<Integer> replaced =
        Stream.ofNullable(next.earlierSchemas())
            .flatMap(List::stream)
            .map(PinnedSink.EarlierSchema::id)
            .toList();
    for (int output = 0; output < next.topics().size(); output++) {
      String topic = next.topics().get(output);
      int fresh = requireNonNull(next.schemaIds()).get(output);
      for (int id :
          Samples.from(
              next.connection(),
              topic,
              job.someLastRowIn(topic),
              (partition, batch) ->
                  job.producerIds().contains(batch.producerId()) ? idOf(batch) : fresh)) {
        if (id != fresh && !replaced.contains(id)) {
          throw new IllegalArgumentException(
              "the rows of topic '%s' have the schema id %d, and new ones would have %d; give a registry that has kept the ids%s"
                  .formatted(topic, id, fresh, otherwise));
        }
      }
    }
  }

  /** The id follows a value's first byte. */
  private static int idOf(RecordBatch batch) {
    ByteBuffer value = batch.iterator().next().value();
    return value.getInt(value.position() + 1);
  }
}
