package takt.kafka.source;

import java.io.IOException;

/** The topic that a pinned source reads. Its id tells it from a namesake on other brokers. */
public record InputName(String topic, String topicId, String brokers) {
  public static InputName of(String text) throws IOException {
    PinnedTopic pinned = PinnedTopic.read(text);
    return new InputName(pinned.topic(), pinned.topicId(), pinned.connection().toString());
  }
}
