package takt.kafka.source.cuts;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;
import takt.kafka.source.fetch.DueRecords;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.Replayer;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Reads a {@link TopicRange} of a topic that other jobs have cut, as fast as it can, and makes the
 * batches that they made. Its {@linkplain RangeEndSeal submit} has sealed the rest. In a range of
 * an earlier release, that rest goes by its timestamps.
 */
public final class SealedRangeReader implements SourceReader {
  private final class Partition {
    final int number;
    final DueRecords due = new DueRecords(rules);
    final PartitionSealer sealer;

    /** After the last record that the sealer has. */
    Position at;

    boolean ended;

    /** Whether the seals have said since when jobs read it. Even an empty one holds watermarks. */
    boolean isJoinKnown;

    Partition(Position from) {
      number = from.partition();
      sealer = new PartitionSealer(from, rules, due);
      at = from;
      isJoinKnown = from.offset() > 0;
    }

    /** Gives the sealer seals and records, until the batch's end is known. */
    void reach(long batch, RangeSeals seals) throws IOException {
      while (!ended) {
        TopicRecord next = peek();
        if (next == null && sealer.heldBytes() == due.heldBytes() && isJoinKnown) {
          ended = true;
          due.reach(at.offset(), Cut.ENDED);
          seals.forget(number);
        } else if (due.canCut(batch)) {
          return;
        } else if (next == null || sealer.needsSeal(batch)) {
          List<Seal> more = seals.next(number);
          isJoinKnown |= more.isEmpty() || more.stream().anyMatch(seal -> !seal.implied());
          long lastMs = Math.max(range.submitMs(), sealer.sealedMs());
          sealer.add(more.isEmpty() ? List.of(new Seal(Long.MAX_VALUE, lastMs)) : more);
        } else {
          at = new Position(number, next.offset() + 1, 0);
          sealer.add(new Fetches.Fetched(number, List.of(next), at.offset(), false, 0), 0);
        }
      }
    }

    /**
     * Says when the partition ends, which must not depend on how many seals have been fetched. One
     * whose backlog goes on beyond the range held the live job's watermark, so it ends only with
     * the range's last batch.
     */
    Cut withItsEnd(Cut cut, long batch) throws IOException {
      boolean isEmpty = at.offset() == 0 && peek() == null;
      if (!isEmpty && cut.nextBatch() != Cut.ENDED) {
        return cut;
      }
      TopicRecord beyond = first();
      long beyondMs = beyond == null ? range.closingTimeMs(at) : beyond.timeMs();
      boolean holds =
          beyondMs >= 0
              && rules.batchAt(beyondMs) < rules.batchAt(rules.backlogEndMs())
              && batch < rules.batchAt(range.endMs() - 1);
      Position end = beyond == null && !holds ? range.atEnd(cut.end()) : cut.end();
      return new Cut(end, holds ? rules.batchAt(range.endMs() - 1) : Cut.ENDED, cut.late());
    }

    private @Nullable TopicRecord first() throws IOException {
      return records.first(at, range.endFrom(number, at.offset()));
    }

    private @Nullable TopicRecord peek() throws IOException {
      TopicRecord next = first();
      return next == null || range.endsAt(next) ? null : next;
    }
  }

  private final TopicRange range;
  private final CutRules rules;
  private final Replayer records;
  private final CutTopic cuts;
  private final Map<Integer, Partition> partitions = new HashMap<>();
  private @Nullable RangeSeals stored;

  public SealedRangeReader(
      TopicRange range, CutRules rules, Replayer records, CutTopic cuts, List<Position> from) {
    this.range = range;
    this.rules = rules;
    this.records = records;
    this.cuts = cuts;
    from.forEach(at -> partitions.put(at.partition(), new Partition(at)));
  }

  @Override
  public boolean isAlwaysReady() {
    return true;
  }

  @Override
  public Cut read(long batch, Position from, RecordSink into) throws IOException {
    Partition partition = requireNonNull(partitions.get(from.partition()));
    partition.reach(batch, sealsFor(batch));
    DueRecords.Taken taken = partition.due.cut(batch, from);
    if (taken.canServe(into)) {
      taken.handTo(into);
    } else {
      records.readAside(from, taken.cut().end(), into);
    }
    return partition.withItsEnd(taken.cut(), batch);
  }

  @Override
  public void reread(Position from, Position to, RecordSink into) throws IOException {
    records.read(from, to, into);
  }

  @Override
  public void close() {
    records.close();
  }

  /** Which seals are needed depends on the first batch that is cut. */
  private RangeSeals sealsFor(long batch) {
    if (stored == null) {
      partitions.values().forEach(its -> its.sealer.cutFrom(batch));
      long fromMs =
          partitions.values().stream().mapToLong(its -> its.sealer.sealsFromMs()).min().orElse(0);
      stored =
          new RangeSeals(
              cuts, requireNonNull(range.cuts()), List.copyOf(partitions.keySet()), fromMs);
    }
    return stored;
  }
}
