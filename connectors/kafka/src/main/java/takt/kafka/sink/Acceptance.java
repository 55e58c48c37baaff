package takt.kafka.sink;

import java.io.IOException;
import takt.api.connector.LogException;
import takt.api.connector.LogSink;
import takt.api.connector.SinkContext;
import takt.api.connector.TendedSinks.Standing;
import takt.kafka.KafkaAddress;
import takt.kafka.Topics;

/** Reads what the address of a {@code takt reconnect} adds to what is {@link Accepted}. Blocks. */
record Acceptance(KafkaAddress address, SinkContext context, Standing job, Topics topics) {
  PinnedSink appliedTo(PinnedSink before) throws IOException {
    Accepted accepted = before.acceptedOrNothing();
    long repeats = number(Accepted.REPEATS);
    accepted = repeats == 0 ? accepted : accepted.withRepeats(repeats);
    accepted = withCluster(before.with(before.connection(), withGaps(before, accepted)));
    long loss = number(Accepted.LOSS);
    if (loss > Math.max(job.nextBatch(), accepted.lossBefore())) {
      throw new IllegalArgumentException(
          "%s=%d would allow a loss of batches that are yet to be made, since the job's next is %d; give the batch that its status names"
              .formatted(Accepted.LOSS, loss, job.nextBatch()));
    }
    if (loss > 0) {
      accepted = accepted.withLoss(loss, new KafkaSink(before, context).newProducerId());
    }
    PinnedSink pinned =
        before.with(before.connection(), accepted.equals(Accepted.NOTHING) ? null : accepted);
    boolean notesRisks = pinned.risks() != null || !address.accepted().isEmpty();
    return notesRisks ? pinned.accepting(address.accepted()) : pinned;
  }

  /** Nothing says when an exported job wrote the rows that are lost, but that it was before. */
  private Accepted withGaps(PinnedSink pinned, Accepted accepted) {
    long beforeMs = number(Accepted.GAPS);
    boolean followsAJob =
        pinned.inherits() != null
            || !pinned.watchedJobs().isEmpty()
            || pinned.watchedPage() != null;
    if (beforeMs > 0
        && beforeMs < job.submittedAtMs()
        && followsAJob
        && accepted.gapsBeforeMs() == 0) {
      throw new IllegalArgumentException(
          "%s=%d lies before this job's submit, and gaps in the rows of the jobs before it can only be accepted all together; for that, give at least %d"
              .formatted(Accepted.GAPS, beforeMs, job.submittedAtMs()));
    }
    return beforeMs == 0 ? accepted : accepted.withGaps(beforeMs);
  }

  /** A sink that is yet to be opened belongs to no cluster. */
  private Accepted withCluster(PinnedSink pinned) throws IOException {
    String here = topics.clusterId();
    String named = address.option(Accepted.CLUSTER).orElse(null);
    if (named != null && !named.equals(here)) {
      throw new IllegalArgumentException(
          "%s=%s is not the cluster at %s, whose id is %s"
              .formatted(Accepted.CLUSTER, named, topics.connection(), here));
    }
    LogSink.Opening reached = job.reached();
    if (reached == null) {
      return pinned.acceptedOrNothing();
    }
    SinkPlan plan = SinkPlan.read(reached.plan());
    if (named == null) {
      LogException elsewhere = SinkHome.of(pinned, plan).refusalOf(here);
      if (elsewhere != null) {
        throw new IllegalArgumentException(
            "the job waits for " + elsewhere.getMessage() + ". " + elsewhere.remedy());
      }
      return pinned.acceptedOrNothing();
    }
    return new ClusterMove(new KafkaSink(pinned, context), topics, plan, reached).accepted();
  }

  private long number(String option) {
    return address.number(option, 1, Long.MAX_VALUE, 0);
  }
}
