package takt.kafka.source.cuts;

import java.io.IOException;
import java.util.Map;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;
import takt.kafka.source.retention.DeletedJobs;
import takt.kafka.source.retention.Groups;

/**
 * A small topic beside a topic of cuts, which says that the input has had one, and {@linkplain
 * CutNotes when}. Consumer groups cannot show that for long, since they expire. Its name has
 * another prefix, so that a deletion by pattern leaves it. Calls block.
 */
final class CutMark {
  /** Release 0.5.0 writes to it twice a second. Those records count as running jobs' notes. */
  private static final String KEPT_BYTES = String.valueOf(16 << 20);

  private CutMark() {}

  static String name(String topicOfCuts) {
    return topicOfCuts.replaceFirst(CutTopicSetup.PREFIX, DeletedJobs.TRACE_PREFIX);
  }

  /** Throws if the login may not see it. */
  static boolean exists(Topics topics, String topicOfCuts) throws IOException {
    return topics.describeAtOnce(name(topicOfCuts)).isPresent();
  }

  /** Whether the login can tell if it exists. */
  static boolean isVisible(Topics topics, String topicOfCuts) throws IOException {
    try {
      var unused = exists(topics, topicOfCuts);
      return true;
    } catch (KafkaFailure e) {
      Groups.passIfNotAllowed(e);
      return false;
    }
  }

  static void make(Topics topics, String topicOfCuts) throws IOException {
    if (!exists(topics, topicOfCuts)) {
      Map<String, String> settings = CutTopicSetup.keptFor(-1);
      settings.put("retention.bytes", KEPT_BYTES);
      settings.put("segment.bytes", KEPT_BYTES);
      var unused = topics.createIfMissing(name(topicOfCuts), 1, settings);
    }
  }

  /** For a job that exists, and whose login may be older than the mark. */
  static void makeIfAllowed(Topics topics, String topicOfCuts) throws IOException {
    try {
      make(topics, topicOfCuts);
    } catch (KafkaFailure e) {
      Groups.passIfNotAllowed(e);
    }
  }
}
