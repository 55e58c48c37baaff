package takt.kafka.source.cuts;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import takt.api.connector.ReaderContext;
import takt.kafka.BrokerRequests;
import takt.kafka.source.InputTopic;
import takt.kafka.source.ends.ClockCheck;
import takt.kafka.source.fetch.ReaderPartitions;

/** One job's part, in one process, in the cuts that it shares with other jobs. Thread-safe. */
public final class SharedCuts {
  /** How often a keeper that cannot append tries to mend the cause. */
  static final Duration MEND_EVERY = Duration.ofSeconds(1);

  final CutTopic topic;
  public final ClockCheck clock;
  final long jobId;
  private final InputTopic input;

  /** An attempt gives all its readers in a process the same context. */
  private final Map<ReaderContext, SharedKeeper> keepers = new HashMap<>();

  public SharedCuts(CutTopic topic, InputTopic input, long jobId) {
    this.topic = topic;
    this.input = input;
    this.jobId = jobId;
    clock = new ClockCheck(input, topic.pin.home(), jobId);
  }

  /** Throws unless a wire has found the job's own topic. */
  void verify(BrokerRequests wire) throws IOException {
    topic.verify(input, wire);
  }

  /** Adds a reader to the keeper that stores and fetches seals for its attempt. */
  public synchronized SharedKeeper join(ReaderContext context, ReaderPartitions reader) {
    var writer =
        new CutLog.Writer(
            topic.pin.origin(),
            () ->
                Math.max(
                    input.pinned.firstOffsets().size(),
                    context.partitions() > 0 ? context.partitions() : input.count.partitions()),
            context.partitions() > 0,
            topic.pin.acceptsLoss());
    SharedKeeper keeper =
        keepers.computeIfAbsent(
            context, unused -> new SharedKeeper(this, writer, context.clockMs()));
    keeper.join(reader);
    return keeper;
  }

  /** Returns whether the reader's keeper has no more work, and is to be stopped. */
  public synchronized boolean leave(ReaderContext context, ReaderPartitions reader) {
    boolean last = requireNonNull(keepers.get(context)).leave(reader);
    if (last) {
      keepers.remove(context);
    }
    return last;
  }
}
