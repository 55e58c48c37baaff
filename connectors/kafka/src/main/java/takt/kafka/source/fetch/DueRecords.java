package takt.kafka.source.fetch;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.kafka.source.cuts.CutRules;

/**
 * One partition's records that have been assigned to batches, and the cuts between them. A cut's
 * position does not depend on how far beyond it the reader has fetched. No I/O, and no lock.
 */
public final class DueRecords {
  /** A batch's records, and where they end. */
  public record Taken(List<List<TopicRecord>> runs, Cut cut) {
    /** False if they were fetched without what the job reads, as before its upgrade. */
    public boolean canServe(RecordSink into) {
      return !into.wantsMetadata()
          || runs.stream().flatMap(List::stream).allMatch(TopicRecord.Whole.class::isInstance);
    }

    public void handTo(RecordSink into) {
      for (List<TopicRecord> run : runs) {
        for (TopicRecord message : run) {
          message.handTo(into);
        }
      }
    }
  }

  /**
   * Consecutive records of one batch. An empty run says that no later record is due in an earlier
   * batch.
   */
  private static final class Run {
    final List<TopicRecord> messages;
    final long offset;
    final long due;
    final boolean late;
    long weightBytes;

    Run(List<TopicRecord> messages, long offset, long due, boolean late) {
      this.messages = messages;
      this.offset = offset;
      this.due = due;
      this.late = late;
    }

    /** How many of these records are late. Those that the cap put off to this batch are not. */
    int lateIn(long batch, Position from) {
      return (late || due < batch) && !Marks.isCapped(from) ? messages.size() : 0;
    }
  }

  private final long capBytes;
  private final long backlogEnd;
  private final Deque<Run> runs = new ArrayDeque<>();

  /** The first batch of each range in which the partition is absent, and the one after its last. */
  private final NavigableMap<Long, Long> absences = new TreeMap<>();

  private long heldBytes;
  private long heldRecords;
  private long lastRecordDue = -1;

  public DueRecords(CutRules rules) {
    capBytes = rules.capBytes();
    backlogEnd = rules.batchAt(rules.backlogEndMs());
  }

  public void add(TopicRecord message, long due, boolean late) {
    Run run = runs.peekLast();
    if (run == null || run.due != due || run.late != late || run.messages.isEmpty()) {
      run = new Run(new ArrayList<>(), message.offset(), due, late);
      runs.add(run);
    }
    run.messages.add(message);
    lastRecordDue = due;
    run.weightBytes += CutRules.weight(message);
    heldBytes += CutRules.weight(message);
    heldRecords++;
  }

  /** Hears that no record from this offset on is due before this batch. */
  public void reach(long offset, long due) {
    Run run = runs.peekLast();
    if (run != null && run.messages.isEmpty() && run.offset == offset) {
      runs.removeLast();
    }
    runs.add(new Run(List.of(), offset, due, false));
  }

  /** Hears that a job has closed these batches without knowing of the partition. */
  public void isAbsent(long fromBatch, long beforeBatch) {
    var last = absences.lastEntry();
    absences.put(
        last != null && last.getValue() >= fromBatch ? last.getKey() : fromBatch, beforeBatch);
  }

  public long heldRecords() {
    return heldRecords;
  }

  /** How many records are due in this batch or before. */
  long recordsDueBy(long batch) {
    return runs.stream()
        .takeWhile(run -> run.due <= batch)
        .mapToLong(run -> run.messages.size())
        .sum();
  }

  public long heldBytes() {
    return heldBytes;
  }

  /**
   * Whether a batch's end is known. During the backlog it must also be known whether the
   * partition's next record belongs to the backlog, since the watermark waits for such a partition,
   * and must be the same in every run.
   */
  public boolean canCut(long batch) {
    return heldBytes >= capBytes
        || lastRecordDue > batch
        || (!runs.isEmpty() && runs.getLast().due >= Math.max(batch + 1, backlogEnd));
  }

  /** Only if {@link #canCut}. */
  public Taken cut(long batch, Position from) {
    List<List<TopicRecord>> taken = new ArrayList<>();
    long roomBytes = capBytes;
    long late = 0;
    while (runs.getFirst().due <= batch && runs.getFirst().due != Cut.ENDED) {
      Run run = takeFirst(roomBytes);
      taken.add(run.messages);
      roomBytes -= run.weightBytes;
      late += run.lateIn(batch, from);
      if (roomBytes <= 0) {
        TopicRecord last = run.messages.get(run.messages.size() - 1);
        Position end = Marks.after(from, last, last.offset() + 1, run.due, true);
        return new Taken(taken, new Cut(end, batch + 1, late));
      }
    }
    Position end = Marks.after(from, lastOf(taken), runs.getFirst().offset, batch + 1, false);
    var absence = absences.floorEntry(batch);
    // The watermark must hear of each change of absence in its own batch.
    if (absence != null && batch < absence.getValue()) {
      long nextBatch = Math.min(nextDue(), absence.getValue());
      return new Taken(taken, new Cut(Marks.asAbsent(end), nextBatch, late));
    }
    long absentFrom = requireNonNullElse(absences.higherKey(batch), Long.MAX_VALUE);
    return new Taken(taken, new Cut(end, Math.min(nextDue(), absentFrom), late));
  }

  /**
   * What {@link #cut} would give if these records followed, and then the batch ended. Only if it
   * cannot cut yet, and the cap has room for all.
   *
   * @param lateOnes how many of them are late
   */
  public Taken foresee(
      long batch, Position from, List<TopicRecord> more, int lateOnes, long endOffset) {
    List<List<TopicRecord>> taken = new ArrayList<>();
    long late = Marks.isCapped(from) ? 0 : lateOnes;
    for (Run run : runs) {
      if (run.offset >= from.offset()) {
        taken.add(List.copyOf(run.messages));
        late += run.lateIn(batch, from);
      }
    }
    taken.add(more);
    Position end = Marks.after(from, lastOf(taken), endOffset, batch + 1, false);
    return new Taken(taken, new Cut(end, batch + 1, late));
  }

  private static @Nullable TopicRecord lastOf(List<List<TopicRecord>> taken) {
    for (int index = taken.size() - 1; index >= 0; index--) {
      List<TopicRecord> run = taken.get(index);
      if (!run.isEmpty()) {
        return run.get(run.size() - 1);
      }
    }
    return null;
  }

  /** Takes the first run, up to the record that uses up the room. */
  private Run takeFirst(long roomBytes) {
    Run run = runs.removeFirst();
    if (run.weightBytes > roomBytes) {
      int count = 0;
      long weightBytes = 0;
      while (weightBytes < roomBytes) {
        weightBytes += CutRules.weight(run.messages.get(count++));
      }
      List<TopicRecord> rest = run.messages.subList(count, run.messages.size());
      if (!rest.isEmpty()) {
        Run later = new Run(new ArrayList<>(rest), rest.get(0).offset(), run.due, run.late);
        later.weightBytes = run.weightBytes - weightBytes;
        runs.addFirst(later);
        rest.clear();
        run.weightBytes = weightBytes;
      }
    }
    heldBytes -= run.weightBytes;
    heldRecords -= run.messages.size();
    return run;
  }

  private long nextDue() {
    for (Run run : runs) {
      if (!run.messages.isEmpty()) {
        return run.due;
      }
    }
    return runs.getLast().due;
  }
}
