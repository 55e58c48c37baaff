package takt.kafka.sink;

import java.io.IOException;
import org.apache.kafka.common.Uuid;
import takt.kafka.Topics;

/** Keeps a job from writing to a topic that it reads, where each row would make another. */
public final class OwnInput {
  private OwnInput() {}

  /** Throws {@link IllegalArgumentException} if the pinned sink writes to this topic. */
  public static void refuse(String sink, String topic, String topicId, String brokers)
      throws IOException {
    PinnedSink pinned = PinnedSink.read(sink);
    // Before Kafka 2.8 a topic has no id, so only the address tells it from a namesake.
    boolean isElsewhere =
        Uuid.fromString(topicId).equals(Uuid.ZERO_UUID)
            && !brokers.equals(pinned.connection().toString());
    if (isElsewhere || !pinned.allTopics().contains(topic)) {
      return;
    }
    try (Topics topics = new Topics(pinned.connection())) {
      if (topics
          .describe(topic)
          .filter(its -> its.topicId().equals(Uuid.fromString(topicId)))
          .isPresent()) {
        throw new IllegalArgumentException(
            "the sink would write to topic '%s', which the job reads; give the sink another topic"
                .formatted(topic));
      }
    }
  }
}
