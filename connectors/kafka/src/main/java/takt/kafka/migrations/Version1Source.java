package takt.kafka.migrations;

import org.jspecify.annotations.Nullable;
import takt.kafka.KafkaAddress;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.cuts.CutTopic;
import takt.kafka.source.cuts.CutTopicSetup;
import takt.kafka.source.cuts.TopicOrigin;
import takt.kafka.source.fetch.OffsetGaps;

/**
 * What follows from a source's pin of version 1, which 0.1.0 stored. It names no topic of cuts and
 * no accepted risks. It is not converted, since it alone shows that the job may have run without
 * stored cuts.
 */
public final class Version1Source {
  private Version1Source() {}

  /** Whether a pin has the fields for accepted risks. */
  public static boolean hasRisks(PinnedTopic pinned) {
    return !isOne(pinned);
  }

  public static void refuseGaps(PinnedTopic pinned, KafkaAddress next) {
    if (next.accepted().contains(OffsetGaps.RISK) && isOne(pinned)) {
      throw new IllegalArgumentException(
          "a job that 0.1.0 submitted cannot take accept=%s; export it, and give that to 'submit --from'"
              .formatted(OffsetGaps.RISK));
    }
  }

  /**
   * The cuts of a pin that names none, or null. Only on brokers that Takt runs is it certain that
   * the job may make and write the topic.
   */
  public static CutTopic.@Nullable Pin impliedCuts(PinnedTopic pinned) {
    if (!isOne(pinned) || !pinned.ours()) {
      return null;
    }
    return new CutTopic.Pin(
        pinned.connection(),
        CutTopicSetup.name(pinned.topic(), pinned.topicId()),
        CutTopicSetup.keptFor(-1),
        new TopicOrigin(pinned.originMs(), TopicOrigin.UNKNOWN),
        pinned.ownCluster().hashCode(),
        true,
        false,
        null);
  }

  /** Whether a topic of cuts that is missing need not have been lost. */
  public static boolean mayNeverHaveHad(CutTopic.Pin cuts, PinnedTopic pinned) {
    return cuts.topicId() == null && isOne(pinned);
  }

  private static boolean isOne(PinnedTopic pinned) {
    return pinned.gaps() == null;
  }
}
