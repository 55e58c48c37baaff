package takt.kafka.sink;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.connectors.Pins;
import takt.kafka.KafkaConnection;

/**
 * All that is fixed about a job's sink when it is submitted. The last three are only in version 1,
 * which published in transactions; see {@link OldProgress}.
 *
 * @param topics one for each of the job's outputs, in their order
 * @param markers the topic that lists whole batches
 * @param key the column whose text is a record's key
 * @param schemaIds each topic's in the registry, if the format has one
 * @param earlierSchemas those that upgrades have replaced, oldest first
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record PinnedSink(
    KafkaConnection connection,
    List<String> topics,
    String markers,
    String format,
    @Nullable String key,
    @Nullable List<Integer> schemaIds,
    @Nullable List<EarlierSchema> earlierSchemas,
    @Nullable String progress,
    @Nullable String progressId,
    @Nullable Integer shards) {
  private static final int VERSION = 2;

  /** The schema that an output had while it had this many columns. */
  record EarlierSchema(String output, int columns, int id) {}

  PinnedSink withSchemas(List<Integer> ids, List<EarlierSchema> earlier) {
    return new PinnedSink(
        connection, topics, markers, format, key, ids, earlier, progress, progressId, shards);
  }

  static PinnedSink read(String pinned) throws IOException {
    return Pins.read(pinned, VERSION, PinnedSink.class);
  }

  String write() throws IOException {
    return Pins.write(VERSION, this);
  }

  List<String> allTopics() {
    return Stream.concat(topics.stream(), Stream.of(markers)).toList();
  }
}
