package takt.kafka.source.fetch;

import java.io.IOException;
import takt.kafka.KafkaAddress;
import takt.kafka.Topics;

/**
 * Offsets that no copy of a partition has, in a log that is otherwise sound. They may never have
 * had records, or their records may be gone, and the log looks the same either way. So only the
 * user can say that they are harmless.
 */
public final class OffsetGaps {
  /**
   * Lets a job read Redpanda's transactions, or a topic that was once compacted. It is off because
   * records that every copy has lost are then passed over too. Turn it on for such a topic. See
   * journal/bugs/K13-gaps-in-offsets.md.
   */
  public static final String RISK = "offset_gaps";

  private OffsetGaps() {}

  public static boolean areAcceptedBy(KafkaAddress address) {
    return address.accepted().contains(RISK) || address.accepted().contains("cleanup.policy");
  }

  /** Says what is missing, and what that may mean. */
  public static String explain(Cursor.Gap gap, int partition, String topic) {
    return ("no copy of partition %d of topic '%s' has %s, though the log goes on soundly. Redpanda"
            + " leaves such gaps at transactions, and so does compaction, but records that were lost"
            + " would look the same.")
        .formatted(
            partition,
            topic,
            gap.first() == gap.last()
                ? "offset " + gap.first()
                : "offsets %d to %d".formatted(gap.first(), gap.last()));
  }

  /** The refusal of a submit that has met a gap. */
  public static IOException refusal(Cursor.Gap gap, int partition, String topic) {
    return new IOException(
        "%s To pass over all gaps, add accept=%s to its address."
            .formatted(explain(gap, partition, topic), RISK));
  }

  public static boolean isCompacted(Topics topics, String topic) throws IOException {
    return topics.settings(topic).getOrDefault("cleanup.policy", "").contains("compact");
  }
}
