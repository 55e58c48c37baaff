package takt.kafka.source.cuts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.TopicDescription;
import takt.connectors.Pins;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.kafka.source.InputTopic;
import takt.kafka.source.PinnedTopic;

/** Ties a stored source to one topic of cuts, by that topic's id. Calls block. */
public final class CutTopicPins {
  private CutTopicPins() {}

  public static boolean isMissingIn(PinnedTopic source) {
    CutTopic.Pin pin = source.sharedCuts();
    return pin != null && pin.topicId() == null;
  }

  /** Pins the topic that a source of an earlier release uses now. Throws if that is not its own. */
  public static String added(String pinned) throws IOException {
    PinnedTopic source = PinnedTopic.read(pinned);
    CutTopic.Pin pin = source.sharedCuts();
    if (pin == null || pin.topicId() != null) {
      return pinned;
    }
    try (InputTopic input = new InputTopic(source);
        CutTopic cuts = new CutTopic(pin)) {
      Topics topics = cuts.links.topics();
      String id = cuts.verify(input).toString();
      CutMark.makeIfAllowed(topics, pin.topic());
      String next = Pins.with(pinned, "", "cuts", pin);
      return withId(Pins.with(next, "/cuts", "home", topics.clusterId().hashCode()), id);
    }
  }

  public static String withId(String pinned, String id) throws IOException {
    return Pins.with(
        Pins.with(pinned, "/cuts", "topic_id", id), "", "version", PinnedTopic.VERSION);
  }

  /**
   * Makes the {@link CutMark} again, if one of these sources has had the topic of cuts that a job
   * on this address would use.
   */
  public static void recall(KafkaAddress address, List<String> others) throws IOException {
    List<CutTopic.Pin> pins = new ArrayList<>();
    for (String other : others) {
      PinnedTopic source = PinnedTopic.read(other);
      CutTopic.Pin pin = source.isRangeWithoutCuts() ? null : source.cuts();
      if (pin != null && source.topic().equals(address.topic())) {
        pins.add(pin);
      }
    }
    KafkaConnection toCuts = pins.isEmpty() ? null : CutTopicSetup.brokers(address);
    if (toCuts == null) {
      return;
    }
    try (Topics inputs = new Topics(address.connection());
        Topics topics = new Topics(toCuts)) {
      TopicDescription input = inputs.describeAtOnce(address.topic()).orElse(null);
      if (input == null) {
        return;
      }
      String name = CutTopicSetup.name(input);
      int home = topics.clusterId().hashCode();
      if (pins.stream().anyMatch(pin -> pin.topic().equals(name) && pin.home() == home)) {
        CutMark.make(topics, name);
      }
    }
  }
}
