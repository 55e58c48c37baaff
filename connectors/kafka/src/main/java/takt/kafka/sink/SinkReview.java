package takt.kafka.sink;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import takt.api.connector.LogSink;
import takt.api.connector.TendedSinks.Amendment;
import takt.kafka.Topics;

/** One look at whether a pinned sink still fits its topics. Blocks. */
record SinkReview(KafkaSink sink, Topics topics, LogSink.Opening reached) {
  Optional<Amendment> run() throws IOException {
    PinnedSink before = sink.pinned();
    SinkPlan plan = SinkPlan.read(reached.plan());
    PinnedSink pinned = before;
    SinkHome home = SinkHome.of(before, plan);
    home.requireAt(topics);
    if (home.cluster() == null) {
      ClusterMove move = new ClusterMove(sink, topics, plan, reached);
      if (!move.hasItsTopics()) {
        return Optional.empty();
      }
      pinned = pinned.with(pinned.connection(), move.staying());
    }
    if (pinned.risks() == null) {
      // Nothing says which the submit accepted, and others may have come since.
      pinned = pinned.accepting(Set.of());
    }
    List<RowLimits> all = RowLimits.of(pinned, plan);
    List<Integer> present = presentLimits(plan);
    RowLimits last = all.get(all.size() - 1);
    if (!present.equals(last.maxBatchBytes())) {
      // After a restore of the cluster, the sink has batches that are yet to be committed again.
      long unwritten = Math.max(last.fromBatch(), sink.filled().nextBatch());
      return Optional.of(
          withLimits(pinned, all.subList(1, all.size()), new RowLimits(unwritten, present)));
    }
    String text = pinned.write();
    return pinned.equals(before)
        ? Optional.empty()
        : Optional.of(
            new Amendment("its sink's cluster and settings are noted", false, any -> text));
  }

  /** Below its first limit, a sink waits for the topic to take a row, and does not reject it. */
  private List<Integer> presentLimits(SinkPlan plan) throws IOException {
    List<Integer> limits = new ArrayList<>();
    for (SinkPlan.Topic topic : plan.topics().subList(0, plan.topics().size() - 1)) {
      limits.add(Math.max(topic.maxBatchBytes(), topics.maxBatchBytes(topic.name())));
    }
    return limits;
  }

  private static Amendment withLimits(PinnedSink pinned, List<RowLimits> earlier, RowLimits next) {
    return new Amendment(
        "its sink has another max.message.bytes",
        true,
        batch -> {
          List<RowLimits> limits = new ArrayList<>(earlier);
          limits.add(new RowLimits(Math.max(batch, next.fromBatch()), next.maxBatchBytes()));
          try {
            return pinned.withLimits(limits).write();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
