package takt.kafka.sink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.TopicDescription;
import takt.api.connector.Logs.Tip;
import takt.api.connector.RestorableLogs.Extension;
import takt.api.connector.SinkContext;
import takt.kafka.TopicEnds;
import takt.kafka.Topics;

/**
 * The topic of an output that an upgrade has added. Its part of the {@link SinkPlan} is pinned, so
 * that the job and any restored job extend an earlier plan alike.
 *
 * @param starts where each partition ended when the job first added the topic. That is {@linkplain
 *     SinkClaims#firstEnds noted in the sink}, so a job whose cluster was restored still finds the
 *     rows that it wrote there.
 */
record AddedTopic(SinkPlan.Topic plan, long identity, PackedNumbers starts) {
  /** Blocks. */
  static AddedTopic read(Topics topics, PinnedSink pinned, SinkContext job, String name)
      throws IOException {
    TopicDescription topic = KafkaSink.describe(topics, name);
    long identity = SinkPartition.identity(topic.topicId());
    int partitions = KeyedPartitions.of(pinned, job, name, identity, topic.partitions().size());
    List<Long> ends = TopicEnds.of(pinned.connection(), name, partitions);
    List<Long> starts =
        new SinkClaims(pinned, SinkHome.ANY, job.jobId()).firstEnds(name, identity, ends);
    var plan =
        new SinkPlan.Topic(
            name,
            partitions,
            topics.maxBatchBytes(name),
            new KafkaSink(pinned, job).compression(topics.settings(name)),
            pinned.inherits() == null
                ? null
                : Inheritance.read(pinned.connection(), name, identity, ends, partitions));
    return new AddedTopic(plan, identity, new PackedNumbers(starts));
  }

  /** Gives a plan those topics that it lacks. They come before the rejects, as their outputs do. */
  static Optional<Extension> extend(String text, List<AddedTopic> added) throws IOException {
    SinkPlan plan = SinkPlan.read(text);
    List<SinkPlan.Topic> topics = new ArrayList<>(plan.topics());
    List<SinkPlan.Topic> beforeRejects = topics.subList(0, topics.size() - 2);
    int firstLog = beforeRejects.stream().mapToInt(SinkPlan.Topic::partitions).sum();
    List<Tip> tips = new ArrayList<>();
    for (AddedTopic topic : added) {
      if (beforeRejects.stream().noneMatch(had -> had.name().equals(topic.plan.name()))) {
        beforeRejects.add(topic.plan);
        topic.starts.values().forEach(start -> tips.add(new Tip(0, start, topic.identity)));
      }
    }
    SinkPlan next =
        new SinkPlan(plan.producerId(), topics, plan.oldShards(), plan.cluster(), plan.gated());
    return tips.isEmpty()
        ? Optional.empty()
        : Optional.of(new Extension(next.write(), firstLog, tips));
  }
}
