package takt.kafka.source;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a job that reads only a range of its topic ends, by the address's {@code end}.
 *
 * @param endOffsets where the partitions ended at submit
 * @param endMs a partition ends sooner, at its first record with this timestamp or a later one
 * @param submitMs timestamps after this are wrong, and are ignored
 * @param cuts null if it is cut by its timestamps alone, as every range was before version 3
 * @param presumed whether it is so only because its export has no facts, and may be of such a range
 */
record TopicRange(
    List<Long> endOffsets,
    long endMs,
    long submitMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Cuts cuts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean presumed) {
  /** The topic of cuts at the submit, where its logs ended, and where its {@link SchemaLog} did. */
  record Cuts(
      String topicId,
      List<Long> endOffsets,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long schemasEndOffset) {}

  TopicRange following(@Nullable Cuts stored) {
    return new TopicRange(endOffsets, endMs, submitMs, stored, false);
  }

  TopicRange presumedWithoutCuts() {
    return new TopicRange(endOffsets, endMs, submitMs, null, true);
  }

  static @Nullable Long endOf(@Nullable TopicRange range) {
    return range == null ? null : range.endMs();
  }

  boolean endsAt(TopicRecord message) {
    return message.timeMs() >= endMs && message.timeMs() <= submitMs;
  }
}
