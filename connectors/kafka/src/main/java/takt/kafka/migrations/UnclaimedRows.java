package takt.kafka.migrations;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import takt.api.connector.LogException;
import takt.kafka.sink.Accepted;
import takt.kafka.sink.PinnedSink;
import takt.kafka.sink.SinkPartition;
import takt.kafka.sink.TopicLink;
import takt.kafka.sink.Tries;

/**
 * Holds up the opening of a sink that an earlier release pinned, if its topics may have the job's
 * first rows already. Such a release could write them without a claim, and a restore may have
 * forgotten that it did. A row does not name its job, so only an operator can tell. Blocks.
 */
public record UnclaimedRows(PinnedSink pinned, long firstBatch) {
  public void refuseIn(String topic, List<Long> ends) throws IOException {
    if (pinned.claimsBeforeRows() || firstBatch < pinned.acceptedOrNothing().repeatsBefore()) {
      return;
    }
    try (TopicLink link = new TopicLink(pinned.connection(), topic, ends.size())) {
      for (int index = 0; index < ends.size(); index++) {
        SinkPartition partition = new SinkPartition(link, topic, index);
        if (ends.get(index) > 0
            && pinned.connection().await("read " + partition, Tries.of(() -> mayHave(partition)))) {
          throw new LogException(
              LogException.Kind.REFUSED,
              "an operator, since %s has records that an earlier release may have written for this job, before a restore of the cluster"
                  .formatted(partition),
              "If the cluster was never restored, they are others'. "
                  + Accepted.how(
                      "publish from batch " + firstBatch, Accepted.REPEATS, firstBatch + 1));
        }
      }
    }
  }

  /** A sink of version 1 wrote in transactions, so an opening's rows would come after those. */
  private CompletableFuture<Boolean> mayHave(SinkPartition partition) {
    if (pinned.progress() == null) {
      return completedFuture(true);
    }
    AtomicBoolean isPlain = new AtomicBoolean();
    return partition
        .extent()
        .thenCompose(
            extent ->
                partition.scan(
                    extent,
                    Math.max(extent.start(), extent.end() - 1),
                    extent.end(),
                    batch -> isPlain.set(batch.hasProducerId() && !batch.isTransactional())))
        .thenApply(done -> isPlain.get());
  }
}
