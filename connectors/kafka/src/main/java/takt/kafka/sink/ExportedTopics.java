package takt.kafka.sink;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.errors.AuthorizationException;
import takt.api.connector.SinkContext;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;

/** Whether a sink has the very topics that an exported job had. Its markers may have expired. */
public enum ExportedTopics {
  THE_SAME,
  OTHERS,
  /**
   * The export has their name, and no id: its job had not opened them, or is of an early release.
   */
  OF_THAT_NAME;

  /** Blocks. The facts are empty if the export has none. */
  public static ExportedTopics of(String sink, String facts) throws IOException {
    return facts.isEmpty() ? OTHERS : of(PinnedSink.read(sink), SinkFacts.read(facts));
  }

  /**
   * Refuses a sink of which a topic has records, if the login may not see the listing of the other
   * sink that would give an output that topic. A job from the same export may have filled it.
   * Blocks.
   */
  static void requireListingsInSight(PinnedSink pinned, SinkContext job) throws IOException {
    try (Topics topics = new Topics(pinned.connection())) {
      for (int i = 0; i < pinned.topics().size(); i++) {
        String topic = pinned.topics().get(i);
        String base = TopicNames.otherBase(pinned.base(), topic, job.outputs().get(i).name());
        if (base != null && KafkaSink.hasRecords(topics, topic)) {
          requireInSight(topics, base + "._batches");
          requireInSight(topics, base + "._progress");
        }
      }
    }
  }

  /** Fails for a topic that the login may not see, since it may list the job's batches. */
  static void requireInSight(Topics topics, String name) throws IOException {
    try {
      var unused = topics.describeAtOnce(name);
    } catch (KafkaFailure e) {
      if (!e.is(AuthorizationException.class)) {
        throw e;
      }
      throw new IllegalArgumentException(
          "the sink has records, and only the topic '%s', if there is one, tells whether they are this job's. Takt's login at %s may not see it; add an ACL to describe and read it"
              .formatted(name, topics.connection()),
          e);
    }
  }

  /** Refuses another format or key than the exported job had, if the export says which. */
  public static void requireSameWriting(String sink, String facts) throws IOException {
    PinnedSink pinned = PinnedSink.read(sink);
    SinkFacts.Writing writing = SinkFacts.read(facts).writing();
    if (writing != null) {
      writing.requireKept(pinned.base(), pinned.format(), pinned.key());
    }
  }

  static ExportedTopics of(PinnedSink sink, SinkFacts exported) throws IOException {
    if (!exported.base().equals(sink.base())) {
      return OTHERS;
    }
    List<EarlierJob> line = Objects.requireNonNullElse(exported.earlierJobs(), List.of());
    EarlierJob.Tips listed = line.isEmpty() ? null : line.get(0).topics().get(sink.markers());
    if (listed == null) {
      return OF_THAT_NAME;
    }
    try (Topics topics = new Topics(sink.connection())) {
      return hasIdentity(topics, sink.markers(), listed.identity()) ? THE_SAME : OTHERS;
    }
  }

  static boolean hasIdentity(Topics topics, String name, long identity) throws IOException {
    return topics
        .describe(name)
        .filter(topic -> SinkPartition.identity(topic.topicId()) == identity)
        .isPresent();
  }
}
