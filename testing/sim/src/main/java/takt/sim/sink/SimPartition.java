package takt.sim.sink;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Entry;

/** What a partition's leader does with one idempotent producer's writes. */
final class SimPartition {
  private static final int REMEMBERED_WRITES = 5;

  private record Write(long first, int count) {}

  /** A stored write, and the index before which it opens the log. */
  private record Mark(int end, long open) {}

  private final Deque<Mark> marks = new ArrayDeque<>();

  /** Only the present leader knows it. */
  private long opened;

  private final List<Entry> entries = new ArrayList<>();
  private final Deque<Write> recent = new ArrayDeque<>();
  private int highWatermark;
  private int leaderEpoch;
  private int skipped;
  private int foreign;
  private long removedBefore;

  /**
   * Takes the next entries, or passes over an exact repeat of a recent write, whatever it holds.
   */
  boolean append(long first, List<Entry> more) {
    return append(first, more, Long.MAX_VALUE);
  }

  /** Holds the entries from an index on. */
  boolean append(long first, List<Entry> more, long open) {
    Write write = new Write(first, more.size());
    if (recent.contains(write)) {
      return true;
    }
    if (first != entries.size()) {
      return false;
    }
    entries.addAll(more);
    marks.add(new Mark(entries.size(), Math.min(open, entries.size())));
    recent.add(write);
    if (recent.size() > REMEMBERED_WRITES) {
      recent.remove();
    }
    return true;
  }

  /** Leaves out the entries before an index. */
  void skipTo(long next, Entry filler) {
    int count = (int) Math.max(0, next - entries.size());
    skipped += count;
    entries.addAll(Collections.nCopies(count, filler));
    highWatermark += count;
    marks.add(new Mark(entries.size(), entries.size()));
  }

  void open(long index) {
    opened = Math.max(opened, index);
  }

  /** How many entries a consumer gets. */
  int served() {
    return (int) Math.min(highWatermark, Math.max(opened, openByMarks()));
  }

  /** Whether a new leader would hold some back. */
  boolean holds() {
    return openByMarks() < entries.size();
  }

  private long openByMarks() {
    return marks.isEmpty() ? 0 : marks.getLast().open();
  }

  Entry entry(int index) {
    return entries.get(index);
  }

  void purge(int moreForeign) {
    foreign += moreForeign;
    removedBefore = offsetAfter(highWatermark);
  }

  long removedBefore() {
    return removedBefore;
  }

  long offsetAfter(int count) {
    return (long) count + foreign;
  }

  /** Some of the durable entries from an index on, but for those that are removed or skipped. */
  Logs.Listed after(long index, int most) {
    int first = (int) Math.max(index, removedBefore - foreign);
    while (first < highWatermark && entries.get(first).value().length == 0) {
      first++;
    }
    int end = first;
    while (end < Math.min(highWatermark, first + most) && entries.get(end).value().length > 0) {
      end++;
    }
    return end == first
        ? Logs.Listed.NONE
        : new Logs.Listed(
            first,
            List.copyOf(entries.subList(first, end)),
            end < highWatermark ? new Logs.Tip(end, offsetAfter(end), 0) : null);
  }

  int skipped() {
    return skipped;
  }

  /** Returns the entries that consumers can now see for the first time since they were written. */
  List<Entry> replicateUpTo(int end) {
    int before = highWatermark;
    highWatermark = Math.max(before, end);
    return List.copyOf(entries.subList(before, highWatermark));
  }

  /** Another copy leads, which has only the writes that end by this offset. */
  void elect(int end) {
    int kept =
        recent.stream()
            .filter(w -> w.first() < end && end < w.first() + w.count())
            .mapToInt(w -> (int) w.first())
            .findFirst()
            .orElse(end);
    entries.subList(kept, entries.size()).clear();
    if (!marks.isEmpty() && marks.getLast().end() > kept) {
      long open = 0;
      while (!marks.isEmpty() && marks.getLast().end() > kept) {
        open = marks.removeLast().open();
      }
      // An old write that is cut in two keeps its mark.
      if (kept > (marks.isEmpty() ? 0 : marks.getLast().end())) {
        marks.add(new Mark(kept, Math.min(open, kept)));
      }
    }
    opened = 0;
    recent.removeIf(write -> write.first() >= kept);
    highWatermark = Math.min(highWatermark, kept);
    leaderEpoch++;
  }

  int highWatermark() {
    return highWatermark;
  }

  int leaderEpoch() {
    return leaderEpoch;
  }
}
