package takt.kafka.sink;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.api.connector.SinkContext;
import takt.connectors.Pins;

/**
 * What an export says of a sink. The first two are its {@link TopicNames}.
 *
 * @param earlierJobs null if the job had not begun to publish
 * @param earlierPage see {@link PinnedSink}
 * @param writing null in version 1
 */
record SinkFacts(
    String base,
    @Nullable String main,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<EarlierJob> earlierJobs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EarlierPage earlierPage,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Writing writing) {
  private static final int VERSION = 3;

  /** Each output, and the id of its schema in the registry. */
  record Schemas(List<SinkContext.Output> outputs, List<Integer> ids) {}

  /** What a restored job must keep, to write the same records. See {@link PinnedSink}. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Writing(
      String format,
      @Nullable String key,
      @Nullable Accepted accepted,
      @Nullable List<PinnedSink.EarlierSchema> earlierSchemas,
      @Nullable Schemas schemas,
      @Nullable List<RowLimits> limits,
      @Nullable List<AddedTopic> added) {
    boolean fitsVersion2() {
      return (accepted == null || accepted.cluster() == null)
          && schemas == null
          && limits == null
          && added == null;
    }

    void requireKept(String topic, String newFormat, @Nullable String newKey) {
      if (!format.equals(newFormat) || !Objects.equals(key, newKey)) {
        throw new IllegalArgumentException(
            "the job wrote topic '%s' with format=%s and %s; give the address as it was"
                .formatted(topic, format, key == null ? "no key" : "key=" + key));
      }
    }
  }

  static SinkFacts of(
      TopicNames names, @Nullable List<EarlierJob> jobs, @Nullable EarlierPage page) {
    return new SinkFacts(names.base(), names.main(), jobs, page, null);
  }

  SinkFacts writtenAs(PinnedSink pinned, SinkContext job) {
    Schemas schemas =
        pinned.schemaIds() == null ? null : new Schemas(job.outputs(), pinned.schemaIds());
    return new SinkFacts(
        base,
        main,
        earlierJobs,
        earlierPage,
        new Writing(
            pinned.format(),
            pinned.key(),
            pinned.accepted(),
            pinned.earlierSchemas(),
            schemas,
            pinned.limits(),
            pinned.added()));
  }

  static SinkFacts read(String facts) throws IOException {
    return Pins.read(facts, VERSION, SinkFacts.class);
  }

  String write() throws IOException {
    return Pins.write(writing == null ? 1 : writing.fitsVersion2() ? 2 : VERSION, this);
  }

  TopicNames names() {
    return new TopicNames(base, main);
  }
}
