package takt.sim.input;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.Metadata;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.simworld.Simulation;

/**
 * Reads one source's share of a {@link SimLog}, and holds the engine to the contract of a source.
 */
record SimSource(
    SimLog log,
    long job,
    LongFunction<? extends Record> decode,
    LongFunction<@Nullable Metadata> metadata,
    Dealing dealing,
    int index)
    implements Source {
  @Override
  public int partitions() {
    Simulation.spend(log.countingNanos());
    return dealing.count(index, log.partitions());
  }

  @Override
  public OptionalLong origin(long nowMs) {
    return OptionalLong.of(nowMs - log.backlogMs());
  }

  @Override
  public long backlogEndMs() {
    return Simulation.START_UNIX_MS;
  }

  @Override
  public boolean paced() {
    return log.kind() != SimLog.Kind.UNPACED;
  }

  @Override
  public boolean cutsRepeatably() {
    return log.kind() != SimLog.Kind.LIVE;
  }

  @Override
  public boolean hasArrivalTimes() {
    return true;
  }

  @Override
  public boolean bounded() {
    return log.kind() != SimLog.Kind.LIVE;
  }

  @Override
  public OptionalLong estimatedRecords() {
    return log.estimate();
  }

  @Override
  public OptionalLong expectedRate() {
    return log.offersDryRun() ? OptionalLong.of(log.firstRate()) : OptionalLong.empty();
  }

  @Override
  public Optional<Source> forDryRun() {
    return log.offersDryRun() ? Optional.of(this) : Optional.empty();
  }

  @Override
  public Position start(int partition) {
    return position(partition, 0);
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) {
    return (bytes, start, length) ->
        type.cast(decode.apply(ByteBuffer.wrap(bytes, start, length).getLong()));
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext context) {
    return log.kind() == SimLog.Kind.LIVE
        ? new LiveReader(this, context)
        : new Reader(this, context);
  }

  /** The mark is redundant, so that a position which the engine made up or mixed up shows. */
  private Position position(int partition, long offset) {
    return new Position(partition, offset, 31 * offset + inLog(partition) + 1);
  }

  /** Where cuts are stored, a mark also has the batch after its cut. */
  private Position endOf(long batch, int partition, long offset) {
    long next = log.cuts() == null ? 0 : (batch + 1) << SimCuts.BATCH_SHIFT;
    return new Position(partition, offset, position(partition, offset).mark() + next);
  }

  private boolean isSound(Position at) {
    long batch = (at.mark() >>> SimCuts.BATCH_SHIFT) - 1;
    return at.equals(endOf(batch, at.partition(), at.offset()));
  }

  private int inLog(int partition) {
    return dealing.inLog(index, partition);
  }

  /** Cuts each record into the batch in which it is due. */
  private static class Reader implements SourceReader {
    final SimLog log;
    final ReaderContext context;
    private final SimSource source;
    private long lastBatch = -1;
    private boolean closed;
    private int rereads;

    Reader(SimSource source, ReaderContext context) {
      this.source = source;
      log = source.log();
      this.context = context;
    }

    /** Out of reach, a paced reader waits and an unpaced one fails. */
    @Override
    public boolean ready(long batch) {
      boolean waits = log.kind() != SimLog.Kind.UNPACED && log.isOutOfReach();
      if (waits) {
        log.whenMended(context.wake());
      }
      return !waits;
    }

    @Override
    public String waitingFor() {
      if (log.refusesCuts()) {
        return "the log, which refuses cuts";
      }
      return log.isOutOfReach() ? "the log, which is out of reach" : "";
    }

    @Override
    public boolean isPatient() {
      return log.isOutOfReach() && log.isPatient();
    }

    @Override
    public Cut read(long batch, Position from, RecordSink into) throws IOException {
      require(batch >= lastBatch, "batch " + batch + " was read after batch " + lastBatch);
      lastBatch = batch;
      int partition = source.inLog(from.partition());
      SimCuts cuts = log.cuts();
      if (cuts != null && partition == 0) {
        cuts.cut(source.job, context.originMs() + (batch + 1) * log.intervalMs);
      }
      long end = from.offset();
      long late = 0;
      for (long most = limit(); most > 0 && log.traffic.batchOf(partition, end) <= batch; most--) {
        late += log.traffic.batchOf(partition, end++) < batch ? 1 : 0;
      }
      long next = Math.max(batch + 1, promise(log.traffic.batchOf(partition, end)));
      if (end > from.offset() && log.takeWrongGuess()) {
        hand(from, end - 1, into);
        return new Cut(
            source.endOf(batch, from.partition(), end - 1),
            batch + 1,
            0,
            new CompletableFuture<>());
      }
      if (log.wrongCutOneIn() > 0 && end > from.offset()) {
        return cutEarly(from, end, next, into);
      }
      hand(from, end, into);
      if (log.refusesCuts()) {
        return new Cut(
            source.endOf(batch, from.partition(), end), next, late, new CompletableFuture<>());
      }
      return new Cut(source.endOf(batch, from.partition(), end), next, late);
    }

    @Override
    public void reread(Position from, Position to, RecordSink into) throws IOException {
      require(lastBatch < 0, "a past cut was read after a new one");
      require(to.partition() == from.partition() && source.isSound(to), to + " was never cut");
      if (log.timesOut(++rereads)) {
        hand(from, (from.offset() + to.offset()) / 2, into);
        Simulation.spend(1_000_000_000);
        throw new IOException("the log has not answered in time");
      }
      hand(from, to.offset(), into);
    }

    @Override
    public void close() {
      closed = true;
    }

    private Cut cutEarly(Position from, long end, long next, RecordSink into) throws IOException {
      RandomGenerator random = log.sim.newRandom();
      boolean wrong = random.nextInt(log.wrongCutOneIn()) == 0;
      long taken = wrong ? end - 1 : end;
      hand(from, taken, into);
      CompletableFuture<Void> confirmed = new CompletableFuture<>();
      log.sim.after(
          random.nextInt(wrong ? 600 : 40),
          () -> {
            if (wrong) {
              confirmed.completeExceptionally(new IOException("a rival has cut otherwise"));
            } else {
              confirmed.complete(null);
            }
          });
      return new Cut(source.endOf(lastBatch, from.partition(), taken), next, 0, confirmed);
    }

    /** The most records that the next cut may take. */
    long limit() throws IOException {
      return Long.MAX_VALUE;
    }

    /** What the reader can tell of the batch in which a partition's next record is due. */
    long promise(long due) {
      return log.knowsOnlyThePast() && (due != Cut.ENDED || log.kind() == SimLog.Kind.LIVE)
          ? Math.min(due, (context.clockMs().getAsLong() - context.originMs()) / log.intervalMs)
          : due;
    }

    private void hand(Position from, long end, RecordSink into) throws IOException {
      if (log.isOutOfReach() || log.takeFailure()) {
        throw new IOException("the log is out of reach");
      }
      require(!closed, "a closed reader was used");
      require(source.isSound(from), from + " was never cut");
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
      for (long offset = from.offset(); offset < end; offset++) {
        bytes.putLong(0, log.record(source.inLog(from.partition()), offset));
        Metadata metadata = source.metadata.apply(bytes.getLong(0));
        if (metadata != null && (metadata.isTombstone() || into.wantsMetadata())) {
          into.accept(offset, metadata, bytes.array(), 0, metadata.isTombstone() ? 0 : Long.BYTES);
        } else {
          into.accept(offset, bytes.array(), 0, Long.BYTES);
        }
      }
      Simulation.spend(log.costNanos(end - from.offset()));
    }

    private static void require(boolean holds, String otherwise) {
      if (!holds) {
        throw new AssertionError("the source's contract is broken: " + otherwise);
      }
    }
  }

  /** Cuts by chance and by the clock. */
  private static final class LiveReader extends Reader {
    private final RandomGenerator random;
    private long askedBatch = -1;
    private boolean fetching;

    LiveReader(SimSource source, ReaderContext context) {
      super(source, context);
      random = log.sim.newRandom();
    }

    @Override
    public boolean ready(long batch) {
      if (batch != askedBatch && !fetching && random.nextInt(8) == 0) {
        fetching = true;
        log.sim.after(
            random.nextLong(log.isFlaky() && random.nextInt(20) == 0 ? 3_000 : 10),
            () -> {
              fetching = false;
              context.wake().run();
            });
      }
      askedBatch = batch;
      return !fetching && super.ready(batch);
    }

    @Override
    long limit() throws IOException {
      if (log.isFlaky() && random.nextInt(50) == 0) {
        throw new IOException("the log is out of reach");
      }
      return random.nextInt(6) == 0 ? random.nextInt(3) : Long.MAX_VALUE;
    }
  }
}
