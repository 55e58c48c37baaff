package takt.kafka.sink;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import takt.api.connector.LogSink;
import takt.api.connector.Logs.Tip;
import takt.api.connector.ShardProgress;
import takt.kafka.TopicEnds;
import takt.kafka.Topics;
import takt.kafka.sink.Accepted.Stay;

/**
 * Makes the cluster that answers at a sink's address its {@link SinkHome}. Blocks.
 *
 * @param reached how far the job has filled the sink so far
 */
record ClusterMove(KafkaSink sink, Topics topics, SinkPlan plan, LogSink.Opening reached) {
  /** Whether that cluster has one of the very topics that the job has last written to. */
  boolean hasItsTopics() throws IOException {
    int log = 0;
    for (SinkPlan.Topic topic : plan.topics()) {
      if (ExportedTopics.hasIdentity(topics, topic.name(), reached.tips().get(log).identity())) {
        return true;
      }
      log += topic.partitions();
    }
    return false;
  }

  /** For a cluster that the job has been writing to. */
  Accepted staying() throws IOException {
    return leaving(topics.clusterId());
  }

  /** What is accepted once an operator has named the cluster. */
  Accepted accepted() throws IOException {
    String here = topics.clusterId();
    String home = SinkHome.of(sink.pinned(), plan).cluster();
    if (home == null ? hasItsTopics() : home.equals(here)) {
      return staying();
    }
    Accepted left = home == null ? sink.pinned().acceptedOrNothing() : leaving(home);
    Stay earlier = left.stayIn(here);
    Stay stay = requireNonNullElse(earlier, new Stay(List.of(), 0));
    if (earlier == null ? !sink.filled().equals(ShardProgress.START) : endsWithACopy(earlier)) {
      requireNoRepeats(left);
      stay =
          new Stay(List.of(), TopicEnds.of(topics.connection(), sink.pinned().markers(), 1).get(0));
    }
    List<Long> ids = new ArrayList<>(stay.producerIds());
    while (ids.size() <= left.producerIds().size()) {
      ids.add(sink.newProducerId());
    }
    return left.in(here, new Stay(ids, stay.copiedBefore()));
  }

  /** Notes the job's present ids as those of a cluster, for its return there. */
  private Accepted leaving(String cluster) {
    Accepted given = sink.pinned().acceptedOrNothing();
    Stay stay = given.stayIn(cluster);
    return given.in(
        cluster, new Stay(sink.pinned().producerIds(plan), stay == null ? 0 : stay.copiedBefore()));
  }

  /** Whether a mirror has added to the list of batches since the job was last here. */
  private boolean endsWithACopy(Stay stay) throws IOException {
    String name = sink.pinned().markers();
    var writers =
        new Writers(stay.producerIds(), Marker.header(sink.job().jobId()), stay.copiedBefore());
    long end = TopicEnds.of(topics.connection(), name, 1).get(0);
    return Samples.from(
            topics.connection(), name, Map.of(0, end - 1), (at, batch) -> writers.isRivals(batch))
        .contains(true);
  }

  /**
   * A mirror's copies have another producer's sequences, so nothing says which rows they are. The
   * job goes on from its stored tips, which is exact only if each partition ends just there.
   */
  private void requireNoRepeats(Accepted given) throws IOException {
    List<Long> ends = new ArrayList<>();
    for (SinkPlan.Topic topic : plan.topics().subList(0, plan.topics().size() - 1)) {
      ends.addAll(TopicEnds.of(topics.connection(), topic.name(), topic.partitions()));
    }
    boolean isExact =
        ends.equals(reached.tips().stream().limit(ends.size()).map(Tip::offset).toList());
    if (!isExact && given.repeatsBefore() <= reached.firstBatch()) {
      throw new IllegalArgumentException(
          "that cluster has a mirror of the sink, which does not end where the job's stored progress does, so rows from about batch %d on may be there already; stop the mirror, and add %s=%d to write them all the same"
              .formatted(reached.firstBatch(), Accepted.REPEATS, reached.firstBatch() + 1));
    }
  }
}
