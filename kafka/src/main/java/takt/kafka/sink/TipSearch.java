package takt.kafka.sink;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException.Kind;
import takt.api.connector.Logs.Tip;

/**
 * Finds how many of a job's entries a partition has, from the sequence of the job's last record
 * batch below the high watermark. Offsets cannot tell that, since others may write there too.
 */
final class TipSearch {
  private static final long SEQUENCES = 1L << 31;
  private static final int WIDENING = 16;

  private final SinkPartition partition;
  private final long producerId;
  private final @Nullable Header marker;
  private final Tip known;
  private final long end;
  private final long start;
  private long identity;

  /**
   * The number of entries, according to the last record batch that was seen; negative before there
   * is one.
   */
  private long entries = -1;

  private TipSearch(
      SinkPartition partition,
      long producerId,
      @Nullable Header marker,
      Tip known,
      long start,
      long end) {
    this.partition = partition;
    this.producerId = producerId;
    this.marker = marker;
    this.known = known;
    this.start = Math.min(start, end);
    this.end = end;
  }

  /** In the topic of markers, a record of another producer with this header is a rival job's. */
  static CompletableFuture<Tip> find(
      SinkPartition partition, long producerId, @Nullable Header marker, Tip known) {
    return partition
        .end()
        .thenCombine(
            partition.start(),
            (end, start) -> new TipSearch(partition, producerId, marker, known, start, end))
        .thenCompose(TipSearch::run);
  }

  /**
   * The tip after this many entries. Those that do not fit between the log's start and its end are
   * counted as expired.
   */
  static Tip tipAfter(Tip known, long entries, long start, long end, long identity) {
    long expired = Math.max(known.expired(), entries - (end - start));
    return new Tip(entries, end, identity, Math.min(entries, expired));
  }

  static int sequenceOf(long index) {
    return (int) (index % SEQUENCES);
  }

  /**
   * The number of entries that a sequence stands for, given that sequences wrap at 2^31; negative
   * if that is not certain.
   *
   * @param span how far the offset after that entry lies beyond the known one
   */
  static long entriesAt(Tip known, int lastSequence, long span) {
    long ahead = Math.floorMod(lastSequence + 1L - known.entries(), SEQUENCES);
    if (Math.floorMod(span, SEQUENCES) == ahead) {
      return known.entries() + span;
    }
    if (ahead <= span) {
      return span < SEQUENCES ? known.entries() + ahead : -1;
    }
    // The log has lost entries. If it lost all, it may have been filled again at lower offsets.
    if (span > -SEQUENCES / 2 || known.entries() - known.expired() < SEQUENCES / 2) {
      return known.entries() + (ahead < SEQUENCES / 2 ? ahead : ahead - SEQUENCES);
    }
    long refilled = known.expired() + known.offset() + span;
    return sequenceOf(refilled - 1) == lastSequence ? refilled : -1;
  }

  private CompletableFuture<Tip> run() {
    if (end == known.offset()) {
      identity = known.identity();
      return tip(known.entries());
    }
    return partition
        .identity()
        .thenCompose(
            id -> {
              identity = id;
              return searchBefore(end, 1);
            });
  }

  private boolean isSameTopic() {
    return identity == known.identity();
  }

  private boolean reachesKnown() {
    return isSameTopic() && start <= known.offset() && known.offset() <= end;
  }

  private CompletableFuture<Tip> searchBefore(long to, long width) {
    long floor = reachesKnown() ? known.offset() : start;
    if (entries >= 0) {
      return tip(entries);
    }
    if (to <= floor) {
      return withoutBatch();
    }
    long from = Math.max(floor, to - width);
    return scan(from, to).thenCompose(scanned -> searchBefore(from, width * WIDENING));
  }

  private CompletableFuture<Long> scan(long from, long to) {
    return from >= to
        ? completedFuture(from)
        : partition.fetch(from).thenCompose(records -> scan(note(records, from), to));
  }

  /** Returns the offset after the last batch. */
  private long note(Records records, long from) {
    long next = from;
    for (RecordBatch batch : records.batches()) {
      batch.ensureValid();
      next = Math.max(next, batch.nextOffset());
      if (batch.baseOffset() >= end) {
        break;
      }
      if (batch.producerId() == producerId) {
        // A topic that was made anew started at whatever sequence came first.
        long span = isSameTopic() ? batch.nextOffset() - known.offset() : SEQUENCES / 2;
        entries = entriesAt(known, batch.lastSequence(), span);
        if (entries < 0) {
          throw unknown("whose sequences do not fit what was published");
        }
      } else if (batch.baseOffset() >= known.offset() && isOfRival(batch)) {
        throw partition.trouble(
            Kind.LOST,
            "has batches of another job from the same export.",
            "Only one of them can fill this sink; give the other a new one.");
      }
    }
    if (next == from) {
      throw partition.trouble(
          Kind.REFUSED, "which gives no records at offset " + from, TopicLink.MEND_BROKERS);
    }
    return next;
  }

  private boolean isOfRival(RecordBatch batch) {
    if (marker == null || batch.isControlBatch() || !batch.iterator().hasNext()) {
      return false;
    }
    return Arrays.asList(batch.iterator().next().headers()).contains(marker);
  }

  private CompletableFuture<Tip> withoutBatch() {
    if (reachesKnown() || !isSameTopic() || (known.entries() == 0 && start <= known.offset())) {
      return tip(known.entries());
    }
    if (end < known.offset()) {
      if (identity == 0) {
        throw unknown("which has lost its records from offset " + end + " on");
      }
      // All is lost. What had been deleted before is not published again.
      long expired = tipAfter(known, known.entries(), start, known.offset(), identity).expired();
      return completedFuture(new Tip(expired, end, identity, expired));
    }
    // Records since the known tip are deleted. The leader may remember whether all or none were
    // ours.
    return partition
        .lastSequence(producerId)
        .thenCompose(
            last -> {
              long span = start - known.offset();
              long found = last.map(sequence -> entriesAt(known, sequence, span)).orElse(-1L);
              if (found != known.entries() && found != known.entries() + span) {
                throw unknown(
                    "whose records from offset "
                        + known.offset()
                        + " on were deleted before Takt had checked them");
              }
              return tip(found);
            });
  }

  private CompletableFuture<Tip> tip(long count) {
    return completedFuture(tipAfter(known, count, start, end, identity));
  }

  private RuntimeException unknown(String which) {
    return partition.trouble(
        Kind.REFUSED,
        which,
        "Going on could repeat or skip rows. If this lasts, export the job and submit it with a new sink; 'takt read' has all rows.");
  }
}
