package takt.engine.worker.batch;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.protocol.AttemptStart;
import takt.engine.reread.Rereads;
import takt.runtime.Lane;
import takt.runtime.Remainder;
import takt.runtime.input.CombinedSource;

/**
 * One lane's partitions of the source, for one attempt. It runs on the lane's thread, unless a
 * method says otherwise.
 */
public final class LaneInput {
  private static final Logger LOG = LoggerFactory.getLogger(LaneInput.class);

  /**
   * Where a batch was cut.
   *
   * @param nextBatch the first later batch that may have input, or {@link Cut#ENDED}
   * @param changesPresence whether {@link Source#hasJoined} has changed for a partition
   * @param pending the {@link Cut#confirmed confirmations} that had not come when it was read
   */
  record Cuts(
      List<Position> ends,
      long nextBatch,
      long late,
      boolean changesPresence,
      List<CompletableFuture<Void>> pending) {
    static final Cuts NONE = new Cuts(List.of(), Cut.ENDED, 0, false, List.of());
  }

  /** One live batch's input. */
  final class Reading implements Lane.Input {
    private final long batch;
    private final long[] nextBatches = new long[live.size()];

    /** Known once the lane has read it. */
    Cuts cuts = Cuts.NONE;

    Reading(long batch) {
      this.batch = batch;
    }

    @Override
    public void read(IntFunction<RecordSink> sinks) throws IOException {
      long nextBatch = Cut.ENDED;
      long late = 0;
      boolean changesPresence = false;
      int index = 0;
      List<CompletableFuture<Void>> pending = new ArrayList<>();
      for (Map.Entry<Integer, Position> partition : live.entrySet()) {
        Cut cut =
            requireNonNull(reader)
                .read(batch, partition.getValue(), sinks.apply(partition.getKey()));
        changesPresence |= source.hasJoined(partition.getValue()) != source.hasJoined(cut.end());
        partition.setValue(cut.end());
        nextBatches[index++] = cut.nextBatch();
        nextBatch = Math.min(nextBatch, cut.nextBatch());
        late += cut.late();
        if (!cut.confirmed().isDone() || cut.confirmed().isCompletedExceptionally()) {
          pending.add(cut.confirmed());
        }
      }
      cuts = new Cuts(List.copyOf(live.values()), nextBatch, late, changesPresence, pending);
      last = cuts;
      lastBatch = batch;
      endsAt = nextBatch == Cut.ENDED ? Math.min(endsAt, batch) : Long.MAX_VALUE;
    }

    @Override
    public Map<Integer, Remainder> remainders() {
      Map<Integer, Remainder> remainders = new HashMap<>();
      live.keySet().forEach(p -> remainders.put(p, remainder(p, nextBatches[remainders.size()])));
      return remainders;
    }
  }

  private final JobRecord job;
  private final Source source;
  private final int[] partitions;
  private final boolean isFirstAttempt;
  private final NavigableMap<Integer, Position> live = new TreeMap<>();
  private final Map<Integer, Position> replayed = new HashMap<>();
  private final Rereads rereads;
  private final Runnable gotOn;
  private volatile @Nullable ReaderContext context;
  private volatile @Nullable SourceReader reader;

  /** Set from a timeout in the replay until that cut has been read. */
  private volatile Rereads.@Nullable Timeout timeout;

  /** Where the last whole batch ended. Any thread may read it. */
  private volatile Cuts last;

  private volatile long lastBatch;
  private volatile long endsAt;

  /** The batch that the reader was last asked for in vain, or -1 if it has been ready since. */
  private volatile long unreadyBatch = -1;

  /**
   * @param scope the attempt's
   * @param gotOn hears that a call of the source has returned, though the lane's task goes on
   */
  LaneInput(Source source, int[] partitions, AttemptStart start, Scope scope, Runnable gotOn) {
    rereads = new Rereads(scope, this::renew);
    this.gotOn = gotOn;
    this.source = source;
    job = start.job();
    this.partitions = partitions;
    isFirstAttempt = start.committed().batch() < 0;
    endsAt = partitions.length == 0 ? -1 : Long.MAX_VALUE;
    Set<Integer> own = Arrays.stream(partitions).boxed().collect(Collectors.toSet());
    start.committed().cuts().stream()
        .filter(cut -> own.contains(cut.partition()))
        .forEach(cut -> live.put(cut.partition(), cut));
    last = new Cuts(List.copyOf(live.values()), 0, 0, false, List.of());
    lastBatch = start.committed().batch();
    if (start.rebuild() != null) {
      start.rebuild().checkpoint().cuts().forEach(cut -> replayed.put(cut.partition(), cut));
    }
  }

  LaneInput open(ReaderContext context, Lane lane) throws IOException {
    this.context = context;
    for (int partition : partitions) {
      live.computeIfAbsent(partition, source::start);
    }
    last = new Cuts(List.copyOf(live.values()), 0, 0, false, List.of());
    if (!live.isEmpty()) {
      reader = newReader();
      if (isFirstAttempt) {
        lane.expect(partitions[0]);
      }
    }
    return this;
  }

  private SourceReader newReader() throws IOException {
    return CombinedSource.openForJob(
        source, List.copyOf(live.values()), requireNonNull(context), job.partitionSet());
  }

  /**
   * The loop asks a reader nothing until the replay is over, so it can be replaced. The tries last
   * as long as the attempt: only the coordinator can tell whether another worker would do better.
   */
  private SourceReader renew(Rereads.Timeout latest) throws IOException {
    timeout = latest;
    gotOn.run();
    close();
    reader = null;
    SourceReader fresh = newReader();
    reader = fresh;
    return fresh;
  }

  /** Called on the loop. */
  Rereads.@Nullable Timeout timeout() {
    return timeout;
  }

  /** Called on the lane's thread, or on the loop while the lane does not read. */
  boolean ready(long batch) {
    SourceReader open = reader;
    boolean ready = open == null || open.ready(batch);
    unreadyBatch = ready ? -1 : batch;
    return ready;
  }

  /** Called on the loop. */
  long unreadyBatch() {
    return unreadyBatch;
  }

  /** The batch after which no partition has a record, once it has been read. Called on the loop. */
  long endsAt() {
    return endsAt;
  }

  /**
   * What is left of a partition after a batch, for the watermark. Only input from before the
   * source's {@link Source#backlogEndMs} counts as backlog, even if later input has arrived too.
   * Otherwise a delay or a backfill would change the watermark, and so the output. For that reason
   * too, a partition that {@linkplain Source#repeatsLiveCuts was live} is only quiet after its last
   * record, unless the job goes on without an end of its own.
   */
  private Remainder remainder(int partition, long nextBatch) {
    Source own = CombinedSource.memberOf(source, partition);
    boolean hasEnded = nextBatch == Cut.ENDED && !(own.repeatsLiveCuts() && source.bounded());
    if (hasEnded || !source.hasJoined(requireNonNull(live.get(partition)))) {
      return Remainder.NONE;
    }
    long endBatch = job.batchesClosedBy(own.backlogEndMs());
    boolean backlog = (own.paced() || own.repeatsLiveCuts()) ? nextBatch < endBatch : own.bounded();
    return backlog ? Remainder.BACKLOG : Remainder.LIVE;
  }

  /**
   * What the reader says that it waits for. This and the next five methods are called on the loop.
   */
  String waitingFor() {
    SourceReader open = reader;
    return open == null ? "" : open.waitingFor();
  }

  boolean isPatient() {
    SourceReader open = reader;
    return open != null && open.isPatient();
  }

  boolean hasPartitions() {
    return partitions.length > 0;
  }

  /** False while the lane has earlier tasks, since those say nothing of the source. */
  boolean isOpening() {
    return context != null && reader == null && hasPartitions();
  }

  List<Position> positions() {
    return last.ends();
  }

  long lastBatch() {
    return lastBatch;
  }

  /** Reads a committed batch again, in those of the given partitions that are this lane's. */
  public void reread(List<Position> cuts, IntFunction<RecordSink> sinks) throws IOException {
    for (Position to :
        cuts.stream().sorted(Comparator.comparingInt(Position::partition)).toList()) {
      if (live.containsKey(to.partition())) {
        Position from = replayed.getOrDefault(to.partition(), source.start(to.partition()));
        RecordSink sink = sinks.apply(to.partition());
        if (to.offset() > from.offset()) {
          rereads.read(requireNonNull(reader), from, to, sink);
          timeout = null;
        }
        replayed.put(to.partition(), to);
      }
    }
  }

  void close() {
    SourceReader open = reader;
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("A reader of the source did not close cleanly", e);
    }
  }
}
