package takt.kafka.source;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.apache.kafka.clients.admin.OffsetSpec;
import takt.kafka.Topics;
import takt.kafka.source.fetch.TimeSearch;

/**
 * A shadow's records from before its live job's first batch. They would all get that batch's clock,
 * so a state that expires after an hour would hold all of them for one.
 */
final class EarlyRecords {
  private static final String RISK = "early_records";

  private EarlyRecords() {}

  static void refuseBefore(long originMs, PinnedTopic pinned, Topics topics) throws IOException {
    List<String> accepted = pinned.accepted();
    if (pinned.originMs() >= originMs || (accepted != null && accepted.contains(RISK))) {
      return;
    }
    long count = countBefore(originMs, pinned, topics);
    if (count > 0) {
      Instant origin = Instant.ofEpochMilli(originMs);
      throw new IllegalArgumentException(
          ("the live job's clock began at %s, and topic '%s' has about %,d records from before. The shadow would take them as if they all came then,"
                  + " one partition after another, so state would expire and clock timers fire too late. To leave them out, add start=%s to the address."
                  + " If the job goes only by the times in its records, add accept=%s")
              .formatted(origin, pinned.topic(), count, origin, RISK));
    }
  }

  private static long countBefore(long timeMs, PinnedTopic pinned, Topics topics)
      throws IOException {
    int partitions = pinned.firstOffsets().size();
    List<Topics.Offset> ends = topics.offsets(pinned.topic(), partitions, OffsetSpec.latest());
    List<Topics.Offset> later =
        TimeSearch.firstFrom(
            topics, pinned.topic(), partitions, Boolean.TRUE.equals(pinned.gaps()), timeMs);
    long count = 0;
    for (int partition = 0; partition < partitions; partition++) {
      long first = later.get(partition).offset();
      long end = first < 0 ? ends.get(partition).offset() : first;
      count += Math.max(0, end - pinned.firstOffset(partition));
    }
    return count;
  }
}
