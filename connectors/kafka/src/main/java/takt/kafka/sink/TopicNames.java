package takt.kafka.sink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.SinkContext;
import takt.kafka.Topics;

/**
 * Which topic each output goes to. An export carries this, since the order in which a job defines
 * its outputs may have changed since its submit.
 *
 * @param base the topic in the address; each output but one adds a dot and its name
 * @param main the output that goes to {@code base} itself; null if the job no longer has it
 */
record TopicNames(String base, @Nullable String main) {
  /** For a new sink, whose base takes the first output. */
  static TopicNames byOrder(String base, SinkContext job) {
    return new TopicNames(base, job.outputs().get(0).name());
  }

  static TopicNames of(PinnedSink pinned, SinkContext job) {
    int main = pinned.topics().indexOf(pinned.base());
    return new TopicNames(pinned.base(), main < 0 ? null : job.outputs().get(main).name());
  }

  /**
   * For a sink that was filled by a job whose export does not say. The main output is the one that
   * has no topic of its own name.
   */
  static TopicNames byTopics(String base, SinkContext job, Topics topics) throws IOException {
    List<SinkContext.Output> outputs = job.outputs();
    List<String> without = new ArrayList<>();
    // The last is the rejects, which are the main output only of a sink that takes no other.
    for (SinkContext.Output output : outputs.subList(0, Math.max(1, outputs.size() - 1))) {
      if (!topics.exists(base + "." + output.name())) {
        without.add(output.name());
      }
    }
    if (without.size() != 1) {
      throw new IllegalArgumentException(
          ("the export does not say which output went to topic '%1$s', and the topics do not show it;"
                  + " export the job again with this release, or see to it that a topic '%1$s.OUTPUT' exists for each other output, and none for that one."
                  + " If the job no longer has that one, only a new export or a new sink will do")
              .formatted(base));
    }
    return new TopicNames(base, without.get(0));
  }

  /** The base of another sink that would give an output the same topic, if there can be one. */
  static @Nullable String otherBase(String base, String topic, String output) {
    if (!topic.equals(base)) {
      return topic;
    }
    return base.endsWith("." + output)
        ? base.substring(0, base.length() - output.length() - 1)
        : null;
  }

  List<String> topicsOf(List<SinkContext.Output> outputs) {
    return outputs.stream()
        .map(output -> output.name().equals(main) ? base : base + "." + output.name())
        .toList();
  }

  /** The output that must have the key's column. */
  SinkContext.Output keyed(SinkContext job) {
    return job.outputs().stream()
        .filter(output -> output.name().equals(main))
        .findFirst()
        .orElse(job.outputs().get(0));
  }
}
