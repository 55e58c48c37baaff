package takt.kafka.source;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.ReaderContext;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaFailure;

/** One job's part, in one process, in the cuts that it shares with other jobs. Thread-safe. */
final class SharedCuts {
  private static final Logger LOG = LoggerFactory.getLogger(SharedCuts.class);

  /** How often a keeper that cannot append tries to mend the cause. */
  static final Duration MEND_EVERY = Duration.ofSeconds(1);

  final CutTopic topic;
  final ClockCheck clock;
  final long jobId;
  private final InputTopic input;
  private final JobProgress progress;

  /** An attempt gives all its readers in a process the same context. */
  private final Map<ReaderContext, SharedKeeper> keepers = new HashMap<>();

  /** By partition, the last seals that readers here have taken. */
  private final Map<Integer, List<Seal>> remembered = new ConcurrentHashMap<>();

  SharedCuts(CutTopic topic, InputTopic input, JobProgress progress, long jobId) {
    this.topic = topic;
    this.input = input;
    this.progress = progress;
    this.jobId = jobId;
    clock = new ClockCheck(input, topic.pin.home(), jobId);
  }

  void requireHome(BrokerRequests wire) throws IOException {
    topic.requireHome(input, wire);
  }

  /** Adds a reader to the keeper that stores and fetches seals for its attempt. */
  synchronized SharedKeeper join(ReaderContext context, ReaderPartitions reader) {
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
  synchronized boolean leave(ReaderContext context, ReaderPartitions reader) {
    if (context.partitions() > 0) {
      remember(reader);
    }
    boolean last = requireNonNull(keepers.get(context)).leave(reader);
    if (last) {
      keepers.remove(context);
    }
    return last;
  }

  /** Keeps the seals of a reader whose cuts the job commits, for a {@link CutRescue}. */
  void remember(ReaderPartitions reader) {
    reader
        .lastSeals()
        .forEach((partition, seals) -> remembered.merge(partition, seals, SharedCuts::lastOf));
  }

  /**
   * Does these readers' part of a {@link CutRescue}, for a topic of cuts that is empty. Partitions
   * that have moved to other workers are handed in too, since their new readers lack the seals.
   */
  void rescue(List<ReaderPartitions> readers, Uuid id) throws IOException {
    readers.forEach(this::remember);
    Set<Integer> read = new HashSet<>();
    readers.forEach(reader -> read.addAll(reader.numbers()));
    try {
      if (!id.equals(Uuid.ZERO_UUID)) {
        progress.handIn(id, Map.copyOf(remembered), read);
      }
      topic.provideFor(input, input.verify());
    } catch (KafkaFailure e) {
      LOG.warn("The cuts of {} have not been restored yet: {}", input.pinned, e.getMessage());
    }
  }

  /** Hands in all that this process remembers, once the topic that had those seals is gone. */
  void handIn(List<ReaderPartitions> readers) throws IOException {
    readers.forEach(this::remember);
    try {
      progress.handIn(Uuid.ZERO_UUID, Map.copyOf(remembered), Set.of());
    } catch (KafkaFailure e) {
      LOG.warn("The last cuts of {} were not handed in: {}", input.pinned, e.getMessage());
    }
  }

  private static List<Seal> lastOf(List<Seal> older, List<Seal> newer) {
    List<Seal> all = SealRuns.joined(List.of(older, newer));
    return List.copyOf(
        all.subList(Math.max(0, all.size() - PartitionSealer.REMEMBERED_SEALS), all.size()));
  }
}
