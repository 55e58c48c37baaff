package takt.kafka.source.cuts;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.schemas.SchemaLog;

/**
 * Where a job that reads only a range of its topic ends, by the address's {@code end}.
 *
 * @param endOffsets where the partitions ended at submit
 * @param endMs a partition ends sooner, at its first record with this timestamp or a later one
 * @param submitMs timestamps after this are wrong, and are ignored
 * @param cuts null if it is cut by its timestamps alone, as every range was before version 3
 * @param presumed whether it is so only because its export has no facts, and may be of such a range
 * @param closingOffsets where the submit has found such a record in each partition, or its end.
 *     With them, a partition that has ended needs no record. Null before version 5, and empty if
 *     the range does not end at a time.
 * @param closingTimesMs the timestamps of those records, or -1
 */
public record TopicRange(
    List<Long> endOffsets,
    long endMs,
    long submitMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Cuts cuts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean presumed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> closingOffsets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> closingTimesMs) {
  /** The topic of cuts at the submit, where its logs ended, and where its {@link SchemaLog} did. */
  public record Cuts(
      String topicId,
      List<Long> endOffsets,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long schemasEndOffset) {}

  public TopicRange following(@Nullable Cuts stored) {
    return new TopicRange(
        endOffsets, endMs, submitMs, stored, false, closingOffsets, closingTimesMs);
  }

  public TopicRange presumedWithoutCuts() {
    return new TopicRange(endOffsets, endMs, submitMs, null, true, closingOffsets, closingTimesMs);
  }

  public TopicRange closedAt(List<Long> offsets, List<Long> timesMs) {
    return new TopicRange(endOffsets, endMs, submitMs, cuts, presumed, offsets, timesMs);
  }

  /** Where a partition that is read from an offset ends at the latest. */
  public long endFrom(int partition, long offset) {
    return closingOffsets != null
            && partition < closingOffsets.size()
            && offset <= closingOffsets.get(partition)
        ? closingOffsets.get(partition)
        : endOffsets.get(partition);
  }

  /** The timestamp of the record at {@link #endFrom}, or -1 if the partition ended there. */
  public long closingTimeMs(Position at) {
    return closingTimesMs != null
            && endFrom(at.partition(), at.offset()) < endOffsets.get(at.partition())
        ? closingTimesMs.get(at.partition())
        : -1;
  }

  /**
   * Moves a position over markers and aborted records, if only those lie before {@link #endFrom}.
   */
  Position atEnd(Position last) {
    long end = endFrom(last.partition(), last.offset());
    return closingOffsets == null || end <= last.offset()
        ? last
        : Marks.after(last, null, end, Marks.dueBatch(last), false);
  }

  public static @Nullable Long endOf(@Nullable TopicRange range) {
    return range == null ? null : range.endMs();
  }

  public boolean endsAt(TopicRecord message) {
    return message.timeMs() >= endMs && message.timeMs() <= submitMs;
  }
}
