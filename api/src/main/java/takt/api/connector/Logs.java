package takt.api.connector;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import takt.api.Headers;

/**
 * The logs of a {@link LogSink}, numbered from 0. The last one lists whole batches. Thread-safe,
 * and no call waits for the network. What a call throws is reported, and it is made again. A future
 * fails with a {@link LogException}.
 *
 * <p>After a call or a future that takes 10 s, its thread is interrupted, and the logs are closed
 * and opened anew. The next call gets twice as long.
 *
 * <p>Several workers may append to one log at once, and a request may arrive late. They all have
 * the same entry for an index, so {@link #spreadOf} and {@link #logOf} must give the same answers
 * on every machine, for as long as the job lives.
 */
public interface Logs extends AutoCloseable {
  /**
   * A point up to which a log is durable.
   *
   * @param entries how many of this job's lie before it
   * @param offset the sink's own position, which also counts what others have written
   * @param identity tells the log from a later one of the same name
   * @param expired how many of the entries, at least, the log has removed on purpose or skipped
   * @param lastEnd the offset after the last of the entries, where the sink can check that it is
   *     still there; 0 if that is not known
   * @param era rises each time the log {@linkplain Logs#skip skips} entries
   */
  record Tip(long entries, long offset, long identity, long expired, long lastEnd, int era) {
    public Tip(long entries, long offset, long identity, long expired) {
      this(entries, offset, identity, expired, 0, 0);
    }

    public Tip(long entries, long offset, long identity) {
      this(entries, offset, identity, 0);
    }
  }

  /**
   * An encoded row.
   *
   * @param batch to be stored beside the value; negative if the value says it
   */
  record Entry(byte @Nullable [] key, byte[] value, long batch, Headers headers) {
    public Entry(byte @Nullable [] key, byte[] value, long batch) {
      this(key, value, batch, Headers.NONE);
    }
  }

  /**
   * Consecutive entries that the last log holds.
   *
   * @param first the index of the first
   * @param rest from where to ask for more; null at the log's end
   */
  record Listed(long first, List<Entry> entries, @Nullable Tip rest) {
    public static final Listed NONE = new Listed(0, List.of(), null);
  }

  /** Consecutive entries of one log. */
  interface Chunk {
    int count();

    /** About what it takes in memory. */
    long sizeBytes();
  }

  /** Makes chunks of consecutive rows of one log. For one thread, which has one at a time. */
  interface Packing {
    /** Takes the cursor's row. */
    void add(int output, Rows row);

    List<Chunk> finish();
  }

  /** A chunk that has not been {@linkplain #pack packed}. */
  record Loose(List<Entry> entries) implements Chunk {
    /** What the objects around an entry's bytes take. */
    private static final int ENTRY_BYTES = 64;

    @Override
    public int count() {
      return entries.size();
    }

    @Override
    public long sizeBytes() {
      return entries.stream()
          .mapToLong(
              e ->
                  (long) ENTRY_BYTES
                      + e.value.length
                      + e.headers.toString().length()
                      + (e.key == null ? 0 : e.key.length))
          .sum();
    }
  }

  /**
   * The entries that come next after a tip.
   *
   * @param skip how many of the first chunk's lie before the tip
   */
  record Append(int log, Tip at, List<Chunk> chunks, int skip) {}

  /**
   * Where a row goes that may go anywhere. Small batches stay in one log, where they can share a
   * write.
   *
   * @param turn changes about ten times a second
   * @param width how many logs the batch can fill
   */
  record Spread(long turn, long width) {
    /** One of {@code choices}, for a row with this hash. */
    public int choose(int choices, long hash) {
      return Math.floorMod(turn + Math.floorMod(hash, Math.min(width, choices)), choices);
    }
  }

  /** How many publishers can share the work evenly, if each takes every n-th log. */
  int width();

  /**
   * Whether a batch's rows wait until all earlier batches are whole, in every log. If not, each log
   * keeps only its own order, and a write may hold many batches. The last log lists whole batches
   * in order either way.
   */
  default boolean ordersAcrossLogs() {
    return true;
  }

  /**
   * How the rows of a piece of a batch are spread; null if the sink had them before its opening.
   *
   * @param piece the index of a block in its manifest; 0 for the rows in the manifest itself
   */
  default @Nullable Spread spreadOf(long batch, int piece, Spread usual) {
    return usual;
  }

  /** The log of the cursor's row. */
  int logOf(int output, Rows row, Spread spread, long hash);

  /** The same for a sink whose rule changes from some batch on. Takt calls only this. */
  default int logOf(long batch, int output, Rows row, Spread spread, long hash) {
    return logOf(output, row, spread, hash);
  }

  Entry encode(long batch, int output, Rows row);

  /** An entry for the last log. */
  Entry encode(WholeBatch batch);

  /** Does ahead of their turn what a write of these entries would have to, such as to compress. */
  default List<Chunk> pack(int log, List<Entry> entries) {
    return List.of(new Loose(entries));
  }

  /**
   * Encodes and packs a batch's rows in one go, so that a sink need not make an {@link Entry} of
   * each. The log must come to hold what {@link #encode} would have given.
   */
  default Packing packing(int log, long batch) {
    List<Entry> entries = new ArrayList<>();
    return new Packing() {
      @Override
      public void add(int output, Rows row) {
        entries.add(encode(batch, output, row));
      }

      @Override
      public List<Chunk> finish() {
        return pack(log, entries);
      }
    };
  }

  /**
   * Finds out how far a log is durable. The answer may be stale, and is lower than the known tip if
   * the log has lost its end, whatever has become of its offsets. Expired entries are never taken
   * for lost, so a log without entries confirms a tip whose entries have all expired.
   */
  CompletableFuture<Tip> find(int log, Tip known);

  /**
   * Reads some of the job's next durable entries in the last log, but for those that have expired.
   * Before a publisher writes, it holds their values against the job's batches. Without this, a
   * restored job fails at every entry from after its backup, also at one that it would write again.
   * So does one that has run with semantics before V4, which placed rows otherwise.
   */
  default CompletableFuture<Listed> listedAfter(Tip known) {
    return CompletableFuture.completedFuture(Listed.NONE);
  }

  /**
   * Stores the first entries of each append, at least one, unless they would leave a gap or repeat
   * an index. Each future has the tip after them. It may compute, such as to compress.
   *
   * @param timeMs the Unix time; each tip was confirmed at most two minutes before it
   */
  List<CompletableFuture<Tip>> append(List<Append> appends, long timeMs);

  /**
   * Lets a log go on without entries that it has lost, and that the store no longer keeps. A sink
   * may do so only once an operator has accepted the loss. Until then it throws, with what to do,
   * and nothing more is published.
   *
   * @param at where the log now ends
   * @param entries the index with which it is to go on
   * @param batch the first batch that the store keeps; the lost entries are of earlier ones
   * @return a tip of a higher era with that many entries, all of them expired
   */
  default Tip skip(int log, Tip at, long entries, long batch) throws LogException {
    throw new LogException(
        LogException.Kind.REFUSED,
        "log %d of the sink, which has lost its rows %d to %d, of batches before %d that the store no longer keeps"
            .formatted(log, at.entries(), entries - 1, batch),
        "Put them back if you can. " + LogException.USE_NEW_SINK);
  }

  /**
   * Returns if an operator has accepted that a log may get rows a second time, from a batch on.
   * Takt asks after {@link LogException#unsure}, unless it can show that none was written.
   */
  default void allowRepeats(long batch, LogException unsure) throws LogException {
    throw unsure;
  }

  /**
   * Makes sure that no other job of the same {@link SinkContext#jobId} publishes from this batch
   * on, as one from the same export could. Of those that call it with one batch, the first wins,
   * and wins again if it calls again. The others fail with {@link LogException.Kind#LOST}. Takt
   * calls it before it writes anything after a batch at which the job may have been exported, and
   * before an opening's first write. Another opening of the same job counts as another job, since a
   * restore of the cluster may have forgotten it. {@code submit --from} refuses logs that do not
   * implement this.
   */
  default CompletableFuture<Void> claimFrom(long batch) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Says why writes to a log are slow, for the job's status. Takt asks every few seconds while that
   * keeps the sink behind. The message and the remedy are as for {@link LogException.Kind#REFUSED}.
   */
  default CompletableFuture<LogException> whySlow(int log) {
    return CompletableFuture.completedFuture(
        new LogException(
            LogException.Kind.REFUSED,
            "the sink, whose writes are slow",
            "Speed them up, or submit the job with a longer --batch."));
  }

  @Override
  void close();
}
