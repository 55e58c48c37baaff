package takt.kafka.source.cuts;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import takt.kafka.BrokerRequests;
import takt.kafka.Topics;
import takt.kafka.migrations.Version1Source;
import takt.kafka.source.InputTopic;
import takt.kafka.source.PlainWrites;

/**
 * Gives each log of a new topic of cuts its first entry, which says how much of the input's cuts is
 * {@link LostCuts lost}. No reader uses a log before it has begun. Calls block.
 */
public final class CutLogStarts {
  private CutLogStarts() {}

  public static boolean haveBegun(Topics topics, TopicDescription cuts) throws IOException {
    return topics.offsets(cuts.name(), cuts.partitions().size(), OffsetSpec.latest()).stream()
        .noneMatch(end -> end.offset() == 0);
  }

  /**
   * Where two callers begin a log at once, the first counts.
   *
   * @param lostBefore by partition of the input
   */
  static void begin(
      Topics topics, TopicDescription cuts, TopicOrigin origin, Map<Integer, Long> lostBefore)
      throws IOException {
    int logs = cuts.partitions().size();
    try (BrokerRequests wire = new BrokerRequests(topics.connection(), cuts.name())) {
      for (int log = 0; log < logs; log++) {
        int number = log;
        Map<Integer, Long> its = new HashMap<>(lostBefore);
        its.keySet().removeIf(partition -> partition % logs != number);
        var first = CutEntry.offering(origin, its).toRecord(System.currentTimeMillis());
        PlainWrites.appendTo(cuts.topicId(), wire, topics.connection(), log, first);
      }
    }
  }

  /** Makes what is missing of a job's topic of cuts, once their loss has been accepted. */
  public static TopicDescription afterLoss(Topics topics, CutTopic.Pin pin, InputTopic input)
      throws IOException {
    int partitions = input.verify();
    TopicDescription cuts =
        topics.createIfMissing(pin.topic(), CutTopic.usualLogs(topics, partitions), pin.settings());
    if (!haveBegun(topics, cuts)) {
      boolean hasHad = !Version1Source.mayNeverHaveHad(pin, input.pinned);
      Map<Integer, Long> lost =
          hasHad
              ? LostCuts.all(input.topics(), input.pinned.topic(), partitions)
              : LostCuts.beforeNewTopic(
                  input.topics(), input.pinned.topic(), partitions, topics, pin.topic());
      begin(topics, cuts, pin.origin(), lost);
    }
    CutMark.makeIfAllowed(topics, pin.topic());
    return cuts;
  }
}
