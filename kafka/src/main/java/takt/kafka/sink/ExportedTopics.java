package takt.kafka.sink;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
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

  /** Refuses another format or key than the exported job had, if the export says which. */
  public static void requireSameWriting(String sink, String facts) throws IOException {
    PinnedSink pinned = PinnedSink.read(sink);
    SinkFacts.Writing writing = SinkFacts.read(facts).writing();
    if (writing != null) {
      writing.requireKept(pinned.base(), pinned.format(), pinned.key());
    }
  }

  private static ExportedTopics of(PinnedSink sink, SinkFacts exported) throws IOException {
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
