package takt.kafka.sink;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.connectors.Pins;

/**
 * What an export says of a sink. The first two are its {@link TopicNames}.
 *
 * @param earlierJobs null if the job had not begun to publish
 * @param earlierPage see {@link PinnedSink}
 */
record SinkFacts(
    String base,
    @Nullable String main,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<EarlierJob> earlierJobs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EarlierPage earlierPage) {
  private static final int VERSION = 1;

  static SinkFacts of(
      TopicNames names, @Nullable List<EarlierJob> jobs, @Nullable EarlierPage page) {
    return new SinkFacts(names.base(), names.main(), jobs, page);
  }

  static SinkFacts read(String facts) throws IOException {
    return Pins.read(facts, VERSION, SinkFacts.class);
  }

  String write() throws IOException {
    return Pins.write(VERSION, this);
  }

  TopicNames names() {
    return new TopicNames(base, main);
  }
}
