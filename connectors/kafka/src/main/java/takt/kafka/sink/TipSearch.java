package takt.kafka.sink;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.api.connector.LogException.Kind;
import takt.api.connector.Logs.Tip;

/**
 * Finds how many of a job's entries a partition has, from the sequence of the job's last record
 * batch below the high watermark. Offsets prove nothing: others may write there too, also over the
 * offsets of lost records, and a broker may keep lost offsets as a gap. So that batch is read even
 * if the partition ends where it did.
 */
final class TipSearch {
  private static final int WIDENING = 16;

  private final SinkPartition partition;
  private final Writers writers;
  private final GapWatch gaps;
  private final BrokerTime time;
  private final Tip known;
  private final SinkPartition.Extent extent;
  private final long end;

  /** Rises if retention overtakes the search. */
  private long start;

  /** The tip according to the last of the job's record batches that was seen. */
  private @Nullable Tip found;

  /** The timestamp of that record batch, or else the present time. */
  private long foundMs = System.currentTimeMillis();

  /** Whether some record batch still ends at the known offset. */
  private boolean endsAsKnown;

  /** Its timestamp. The job's rows were written before it. */
  private long knownEndMs;

  private TipSearch(
      SinkPartition partition,
      Writers writers,
      GapWatch gaps,
      BrokerTime time,
      Tip known,
      SinkPartition.Extent extent) {
    this.partition = partition;
    this.writers = writers;
    this.gaps = gaps;
    this.time = time;
    this.known = known;
    this.extent = extent;
    start = extent.start();
    end = extent.end();
  }

  static CompletableFuture<Tip> find(
      SinkPartition partition, Writers writers, GapWatch gaps, BrokerTime time, Tip known) {
    return partition
        .extentWithEarlierWrites()
        .thenCompose(
            extent -> new TipSearch(partition, writers, gaps, time, known, extent).runAndTell());
  }

  /**
   * How many of so many entries have expired, at least: those that do not fit between the log's
   * start and the offset after the last of them.
   */
  static long expired(Tip known, long entries, long start, long lastEnd) {
    return Math.min(entries, Math.max(known.expired(), entries - (lastEnd - start)));
  }

  private CompletableFuture<Tip> runAndTell() {
    return run()
        .thenApply(this::unlessStartIsLost)
        .thenCompose(
            tip ->
                // A tip that a quota has kept from being read does not say how far to read.
                tip.lastEnd() > 0 || tip.entries() == tip.expired()
                    ? gaps.check(partition, extent, tip, foundMs).thenApply(done -> tip)
                    : completedFuture(tip));
  }

  /**
   * A leader that has lost all takes any sequence at its first offset. No reading shows that gap,
   * but rows cannot have expired from a partition that still starts at 0.
   */
  private Tip unlessStartIsLost(Tip tip) {
    long lost = tip.expired() - expired(known, known.entries(), 0, known.offset());
    boolean isSameLog = isSameTopic() && extent.identity() != 0 && tip.era() == known.era();
    if (lost > 0 && start == 0 && isSameLog && found != null && !gaps.areAcceptedAt(foundMs)) {
      throw partition.trouble(
          Kind.LOST,
          "has lost at least %d of the job's rows before later ones, so they cannot be put back in order."
              .formatted(lost),
          Accepted.howToResumeBehind(foundMs));
    }
    return tip;
  }

  /** A quota may never let a large record batch through. The leader's memory then has to do. */
  private CompletableFuture<Tip> run() {
    if (!partition.link().hasLatelyRefusedFetch() || !isSameTopic() || writers.listsBatches()) {
      return read();
    }
    return partition
        .lastWrite(writers, known.era(), end)
        .thenCompose(last -> last.isEmpty() ? read() : completedFuture(unread(last.get())));
  }

  private CompletableFuture<Tip> read() {
    long since = isSameTopic() ? Math.max(start, Math.min(known.offset(), end)) : start;
    // A rival's markers may lie before this job's last one, so that topic is read through.
    return searchBack(since, end, writers.listsBatches() ? end - since : 1)
        .thenCompose(done -> orElse(() -> belowKnown(since)));
  }

  private boolean isSameTopic() {
    return extent.identity() == known.identity();
  }

  /** The job has no record batch from this offset on. */
  private CompletableFuture<Tip> belowKnown(long since) {
    if (!isSameTopic()) {
      return completedFuture(withoutBatch(known.entries(), known.era()));
    }
    if (start > known.offset()) {
      return remembered(this::unsure);
    }
    long lastEnd = known.lastEnd();
    if (known.entries() == known.expired() || (lastEnd > 0 && lastEnd <= start)) {
      return completedFuture(withoutBatch(known.entries(), known.era()));
    }
    return (lastEnd > 0 && lastEnd <= since ? scan(lastEnd - 1, lastEnd) : completedFuture(null))
        .thenCompose(
            probed -> {
              if (found != null && found.entries() < known.entries()) {
                found = null; // After a loss, a later one may lie between it and the known offset.
              }
              return searchBack(start, since, 1);
            })
        .thenCompose(done -> orElse(() -> remembered(this::lostAll)));
  }

  /** Reads from ever further before an offset, until one of the job's record batches is seen. */
  private CompletableFuture<?> searchBack(long floor, long to, long width) {
    if (found != null || to <= Math.max(floor, start)) {
      return completedFuture(null);
    }
    long from = Math.max(Math.max(floor, start), to - width);
    return scanWhatIsLeft(from, to).thenCompose(done -> searchBack(floor, from, width * WIDENING));
  }

  /**
   * A long search of a topic that is at its retention finds its last offsets deleted. To begin anew
   * would meet that again.
   */
  private CompletableFuture<Void> scanWhatIsLeft(long from, long to) {
    return partition
        .scan(extent, from, to, this::note)
        .exceptionallyCompose(
            failure ->
                partition
                    .start()
                    .thenCompose(
                        now -> {
                          if (now <= from || now > end) {
                            return CompletableFuture.failedFuture(failure);
                          }
                          start = now;
                          return scanWhatIsLeft(now, to);
                        }));
  }

  private CompletableFuture<?> scan(long from, long to) {
    return partition.scan(extent, from, to, this::note);
  }

  private void note(RecordBatch batch) {
    if (batch.nextOffset() == known.offset()) {
      endsAsKnown = true;
      knownEndMs = batch.maxTimestamp();
    }
    int era = writers.eraOf(batch.producerId());
    if (era >= known.era()) {
      time.found(partition.index(), batch.maxTimestamp());
      foundMs = batch.maxTimestamp();
      // A topic that was made anew started at whatever sequence came first.
      long span = isSameTopic() ? batch.nextOffset() - known.offset() : Sequences.TURN / 2;
      long entries = entriesAt(batch.lastSequence(), span);
      long lastEnd = batch.nextOffset();
      found =
          new Tip(
              entries,
              end,
              extent.identity(),
              expired(known, entries, start, lastEnd),
              lastEnd,
              era);
    } else if (batch.baseOffset() >= known.offset()) {
      writers.refuseRival(partition, batch);
    }
  }

  private CompletableFuture<Tip> orElse(Supplier<CompletableFuture<Tip>> otherwise) {
    return found != null ? completedFuture(found) : otherwise.get();
  }

  /** The partition has none of the job's records, and its leader may remember the last. */
  private CompletableFuture<Tip> remembered(Supplier<Tip> forgotten) {
    return partition
        .lastWrite(writers, known.era(), end)
        .thenApply(
            last ->
                last.map(
                        write ->
                            withoutBatch(
                                entriesAt(write.sequence(), start - known.offset()), write.era()))
                    .orElseGet(forgotten));
  }

  private Tip unread(SinkPartition.LastWrite write) {
    long entries = entriesAt(write.sequence(), end - known.offset());
    long lastEnd = entries == known.entries() ? known.lastEnd() : 0;
    long expired = expired(known, entries, start, end);
    return new Tip(entries, end, extent.identity(), expired, lastEnd, write.era());
  }

  private Tip lostAll() {
    if (known.lastEnd() == 0 && start > 0 && (endsAsKnown || start == known.offset())) {
      // Nothing says where the last entry was, so others may have written in its place.
      if (start < known.offset() && !gaps.areAcceptedAt(knownEndMs)) {
        throw partition.trouble(
            Kind.REFUSED,
            "which has none of the job's rows, though nothing shows that they have expired",
            "'takt read' has those that the store keeps. " + Accepted.howToGoOnBehind(knownEndMs));
      }
      return withoutBatch(known.entries(), known.era());
    }
    if (extent.identity() == 0 && end < known.offset()) {
      // Without topic ids, a topic that was made anew looks the same.
      throw unknown("which has lost its records from offset " + end + " on");
    }
    long lastEnd = known.lastEnd() > 0 ? known.lastEnd() : known.offset();
    // What had been deleted before is not published again.
    return withoutBatch(expired(known, known.entries(), start, lastEnd), known.era());
  }

  /** All that is left has been read, so the next look need not go back before the end. */
  private Tip unsure() {
    throw new CompletionException(
        LogException.unsure(
            "%s, whose offsets %d to %d were deleted before Takt had checked whether they held the job's rows"
                .formatted(partition, known.offset(), start - 1),
            "Going on could repeat rows.",
            new Tip(known.entries(), end, known.identity(), known.entries(), 0, known.era())));
  }

  private Tip withoutBatch(long entries, int era) {
    return new Tip(entries, end, extent.identity(), entries, 0, era);
  }

  private long entriesAt(int lastSequence, long span) {
    long entries = Sequences.entriesAt(known, lastSequence, span);
    if (entries < 0) {
      throw unknown("whose sequences do not fit what was published");
    }
    return entries;
  }

  private RuntimeException unknown(String which) {
    return partition.trouble(
        Kind.REFUSED,
        which,
        "Going on could repeat or skip rows. If this lasts: " + LogException.USE_NEW_SINK);
  }
}
