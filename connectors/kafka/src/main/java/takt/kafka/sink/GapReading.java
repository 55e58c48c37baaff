package takt.kafka.sink;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Tip;

/**
 * Follows the sequences of a job, and of the exported jobs before it, through a partition's record
 * batches from some offset on. For one thread.
 */
sealed class GapReading implements Consumer<RecordBatch> permits HoleSearch {
  /**
   * A job that has rows in the partition.
   *
   * @param producerIds by era
   * @param gapsBeforeMs see {@link Accepted}
   * @param isEarlier whether it has been exported, so that nobody else looks after its last rows
   */
  record Author(List<Long> producerIds, long gapsBeforeMs, Tip tip, boolean isEarlier) {}

  /**
   * @param nextRowMs the timestamp of the job's row after it, or zero
   * @param seenFrom an offset from which another reading would find it again
   */
  record Gap(String what, long nextRowMs, long seenFrom) {}

  /** A producer's last record batch so far. */
  private record Last(long baseOffset, int nextSequence) {}

  final SinkPartition.Extent extent;
  final List<Author> authors;
  final long end;
  private final long from;
  private final Map<Long, Last> lasts = new HashMap<>();
  private long next;
  private boolean lacksOffsets;

  /** The first that is not accepted. */
  private @Nullable Gap gap;

  /** The first author is the job itself. */
  GapReading(SinkPartition.Extent extent, List<Author> authors, long from) {
    this.extent = extent;
    this.authors = authors;
    this.from = Math.max(extent.start(), from);
    next = this.from;
    end = endOf(extent, authors);
  }

  /** Where a reading may stop. An earlier job's tip can be older than its last rows. */
  static long endOf(SinkPartition.Extent extent, List<Author> authors) {
    return authors.size() > 1
        ? extent.end()
        : Math.min(authors.get(0).tip().lastEnd(), extent.end());
  }

  long next() {
    return next;
  }

  boolean isOver() {
    return gap != null || next >= end;
  }

  /** Goes on with one fetch. Blocks. */
  void fetch(SinkPartition partition) throws InterruptedException, ExecutionException {
    long reached = partition.read(extent, next, this).get();
    next = Math.max(next, reached);
  }

  /** One between the record batches that were read. */
  @Nullable Gap gapSoFar() {
    return gap;
  }

  /** For a reading that is over. */
  @Nullable Gap gap() {
    return gap != null
        ? gap
        : authors.stream()
            .filter(Author::isEarlier)
            .map(this::lostEnd)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  @Override
  public void accept(RecordBatch batch) {
    if (gap != null || batch.nextOffset() <= next) {
      return;
    }
    lacksOffsets |= batch.baseOffset() > next;
    next = batch.nextOffset();
    for (Author author : authors) {
      if (author.producerIds().contains(batch.producerId())) {
        follow(author, batch);
      }
    }
  }

  private void follow(Author author, RecordBatch batch) {
    Last last =
        lasts.put(
            batch.producerId(),
            new Last(batch.baseOffset(), Sequences.of(batch.lastSequence() + 1L)));
    if (last == null) {
      // Rows before the first that is left have expired, unless offsets are missing there too. A
      // later era starts after an accepted loss, which not every publisher's tip has counted.
      Tip tip = author.tip();
      boolean isFirst = tip.era() == 0 && batch.producerId() == author.producerIds().get(0);
      if (from > extent.start() || !lacksOffsets || !isFirst) {
        return;
      }
      long expired =
          tip.lastEnd() > 0
              ? TipSearch.expired(tip, tip.entries(), from, tip.lastEnd())
              : tip.expired();
      last = new Last(from, Sequences.of(expired));
    }
    long lost = Sequences.lost(last.nextSequence(), batch.baseSequence());
    if (lost > 0 && batch.maxTimestamp() >= author.gapsBeforeMs()) {
      gap =
          new Gap(
              "%d of %s rows before offset %d. Later rows are there, so they cannot be put back in order"
                  .formatted(
                      lost,
                      author.isEarlier() ? "an exported job's" : "the job's",
                      batch.baseOffset()),
              batch.maxTimestamp(),
              last.baseOffset());
    }
  }

  private @Nullable Gap lostEnd(Author author) {
    Tip tip = author.tip();
    Last last = lasts.get(author.producerIds().get(tip.era()));
    // A tip of an earlier release does not say where the last row lay.
    boolean isLost =
        last != null
            ? Sequences.lost(last.nextSequence(), Sequences.of(tip.entries())) > 0
            : tip.lastEnd() > from || from == 0;
    return isLost
        ? new Gap(
            "the last of an exported job's %d rows. This job cannot write them again"
                .formatted(tip.entries()),
            0,
            last != null ? last.baseOffset() : from)
        : null;
  }
}
