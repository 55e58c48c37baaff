package takt.kafka.source.fetch;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import takt.kafka.BrokerRequests;

/**
 * Asks the brokers that have no copy of a partition who leads it. They hear of an election as a
 * follower does, so they can answer for followers that are out of reach. For one thread.
 */
public final class Bystanders {
  private record Term(int epoch, long askedAtMs) {}

  private final BrokerRequests wire;
  private final Map<Integer, Term> latest = new HashMap<>();

  public Bystanders(BrokerRequests wire) {
    this.wire = wire;
  }

  /**
   * @param spared brokers whose next turn is needed for something else
   * @param answered hears of each broker that has answered
   */
  public void ask(int partition, long nowMs, Set<Node> spared, Consumer<Node> answered) {
    for (Node broker : wire.brokers()) {
      if (!wire.copies(partition).contains(broker)
          && !spared.contains(broker)
          && wire.isReady(broker)) {
        wire.describeTopic(
            broker,
            answer -> {
              answered.accept(broker);
              answer
                  .data()
                  .topics()
                  .forEach(
                      topic ->
                          topic
                              .partitions()
                              .forEach(
                                  its -> take(its.partitionIndex(), its.leaderEpoch(), nowMs)));
            });
      }
    }
  }

  /** When a bystander last knew of this epoch and none had told of a later one; else 0. */
  public long confirmedAtMs(int partition, int epoch) {
    Term term = latest.get(partition);
    return term != null && term.epoch() == epoch ? term.askedAtMs() : 0;
  }

  private void take(int partition, int epoch, long askedAtMs) {
    latest.merge(
        partition, new Term(epoch, askedAtMs), (old, now) -> old.epoch() > epoch ? old : now);
    if (epoch > wire.leaderEpoch(partition).orElse(epoch)) {
      wire.refresh();
    }
  }
}
