package takt.kafka.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import takt.api.connector.LogException;

/**
 * Finds a partition's end so that no acknowledged record lies beyond it. A deposed leader still
 * answers, with an old end. But most copies have any record of its successor's, and so know of that
 * one. An end counts once most copies name its teller as their leader. Thread-safe.
 */
final class WitnessedEnd {
  private final SinkPartition partition;

  /** A silent broker gets one question at a time, so that none queue up for it. */
  private final Set<Integer> asked = ConcurrentHashMap.newKeySet();

  /** The brokers with a copy; none until they are known, and after a failure. */
  private volatile List<Integer> copies = List.of();

  WitnessedEnd(SinkPartition partition) {
    this.partition = partition;
  }

  CompletableFuture<Long> find() {
    return partition
        .endAndTeller()
        .thenCompose(told -> copiesBeside(told.broker()).thenCompose(all -> witness(told, all)));
  }

  private CompletableFuture<List<Integer>> copiesBeside(int leader) {
    List<Integer> known = copies;
    return known.contains(leader)
        ? CompletableFuture.completedFuture(known)
        : partition.asSeenBy(leader).thenApply(seen -> copies = seen.replicaNodes());
  }

  /** Of two copies both must have a record, and then the leader cannot lack one. */
  private CompletableFuture<Long> witness(SinkPartition.Told told, List<Integer> all) {
    int needed = (all.size() - 1) / 2;
    CompletableFuture<Long> end = new CompletableFuture<>();
    if (needed == 0) {
      end.complete(told.end());
      return end;
    }
    AtomicInteger agreeing = new AtomicInteger();
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (int broker : all) {
      if (broker != told.broker() && asked.add(broker)) {
        answers.add(
            partition
                .asSeenBy(broker)
                .whenComplete(
                    (seen, failure) -> {
                      asked.remove(broker);
                      if (failure == null
                          && seen.leaderId() == told.broker()
                          && agreeing.incrementAndGet() == needed) {
                        copies = seen.replicaNodes();
                        end.complete(told.end());
                      }
                    }));
      }
    }
    var unused =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .whenComplete((none, failure) -> refuseUnlessDone(end));
    return end;
  }

  private void refuseUnlessDone(CompletableFuture<Long> end) {
    if (!end.isDone()) {
      copies = List.of();
      partition.link().refresh();
      end.completeExceptionally(
          partition.trouble(
              LogException.Kind.REFUSED,
              "whose leader too few of its other copies confirm",
              TopicLink.MEND_BROKERS));
    }
  }
}
