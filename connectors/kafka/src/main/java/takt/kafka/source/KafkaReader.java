package takt.kafka.source;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.cuts.SharedCuts;
import takt.kafka.source.cuts.SharedKeeper;
import takt.kafka.source.fetch.DueRecords;
import takt.kafka.source.fetch.FetchThread;
import takt.kafka.source.fetch.Fetcher;
import takt.kafka.source.fetch.ReaderPartitions;
import takt.kafka.source.fetch.Replayer;
import takt.kafka.source.schemas.EarlyDecoding;

/**
 * Cuts a lane's partitions. A thread of its own runs a {@link Fetcher}. Its seals go through the
 * process's {@link SharedKeeper}, so that they never wait behind a fetch that a broker holds.
 */
final class KafkaReader implements SourceReader, ReaderPartitions.Listener {
  private final InputTopic topic;
  private final ReaderContext context;
  private final LongSupplier clockMs;
  private final ReaderPartitions partitions;
  private final Map<Integer, EarlyDecoding> decoding = new HashMap<>();
  private final Replayer replayer;
  private final FetchThread fetcher;
  private final @Nullable SharedCuts cuts;
  private volatile @Nullable SharedKeeper keeper;
  private boolean closed;

  private KafkaReader(
      InputTopic topic,
      @Nullable SharedCuts cuts,
      CutRules rules,
      List<Position> from,
      ReaderContext context,
      long keptBytes,
      int jobPartitions) {
    this.topic = topic;
    this.context = context;
    ReaderPartitions held = new ReaderPartitions(from, rules, cuts != null, this, keptBytes);
    partitions = held;
    if (context.follows()) {
      held.takeOnlyStoredSeals();
    }
    AtomicLong roomBytes = new AtomicLong(keptBytes / 2);
    from.forEach(at -> decoding.put(at.partition(), new EarlyDecoding(roomBytes)));
    replayer = new Replayer(topic, from.size());
    LongSupplier limited = cuts == null ? context.clockMs() : cuts.clock.limited(context.clockMs());
    clockMs = limited;
    fetcher =
        new FetchThread(
            "kafka-fetch",
            topic.links,
            wire -> new Fetcher(wire, topic, from, held, decoding, limited, jobPartitions),
            held::fail);
    this.cuts = cuts;
  }

  /**
   * Starts to read ahead.
   *
   * @param cuts null if the job keeps its cuts to itself
   * @param jobPartitions see {@link Fetcher}
   */
  static KafkaReader open(
      InputTopic topic,
      @Nullable SharedCuts cuts,
      CutRules rules,
      List<Position> from,
      ReaderContext context,
      long keptBytes,
      int jobPartitions) {
    KafkaReader reader =
        new KafkaReader(topic, cuts, rules, List.copyOf(from), context, keptBytes, jobPartitions);
    if (!from.isEmpty()) {
      reader.fetcher.start();
      reader.joinKeeper();
    }
    return reader;
  }

  @Override
  public boolean ready(long batch) {
    boolean ready = partitions.ready(batch);
    if (keeper == null) {
      joinKeeper();
    }
    return ready;
  }

  @Override
  public String waitingFor() {
    String reason = fetcher.waitingFor();
    SharedKeeper joined = keeper;
    if (reason.isEmpty() && joined != null) {
      reason = joined.waitingFor();
    }
    String missing = reason.isEmpty() ? partitions.missingRecords() : "";
    if (!missing.isEmpty()) {
      return "%s of %s, which were there when it was cut".formatted(missing, topic.pinned);
    }
    return reason.isEmpty() && partitions.takeTurns()
        ? "the partitions of %s to be cut in turns, since a batch of their records does not fit in memory"
            .formatted(topic.pinned)
        : reason;
  }

  @Override
  public boolean isPatient() {
    SharedKeeper joined = keeper;
    boolean sealsAreSlow = joined != null && joined.isPatient();
    boolean busy =
        sealsAreSlow || partitions.takeTurns() || topic.backlogFlows(clockMs.getAsLong());
    boolean byChoice = fetcher.isPatient() || (busy && fetcher.waitingFor().isEmpty());
    return byChoice && (joined == null || sealsAreSlow || joined.waitingFor().isEmpty());
  }

  @Override
  public Cut read(long batch, Position from, RecordSink into) throws IOException {
    replayer.close();
    DueRecords.Taken taken = partitions.cut(batch, from);
    EarlyDecoding early = requireNonNull(decoding.get(from.partition()));
    if (partitions.hasValuesFrom(from) && taken.canServe(into)) {
      early.handOn(taken, into);
    } else {
      replayer.readAside(from, taken.cut().end(), into);
    }
    early.dropBefore(taken.cut().end().offset());
    return taken.cut();
  }

  @Override
  public void reread(Position from, Position to, RecordSink into) throws IOException {
    replayer.read(from, to, into);
  }

  @Override
  public void close() {
    replayer.close();
    fetcher.stop();
    SharedKeeper joined;
    synchronized (this) {
      joined = closed ? null : keeper;
      closed = true;
    }
    if (cuts != null && joined != null && cuts.leave(context, partitions)) {
      joined.stop();
    }
  }

  @Override
  public void becameReady() {
    context.wake().run();
  }

  @Override
  public void proposed() {
    SharedKeeper joined = keeper;
    if (joined != null) {
      joined.wake();
    }
  }

  @Override
  public void madeRoom() {
    fetcher.wake();
  }

  /** Begins to take seals, as soon as it is known from when on they are needed. */
  private synchronized void joinKeeper() {
    if (cuts != null && keeper == null && !closed && !partitions.awaitsFirstBatch()) {
      keeper = cuts.join(context, partitions);
    }
  }
}
