package takt.engine.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.api.connector.Logs.Spread;
import takt.engine.policy.PublishTuning;
import takt.runtime.RowTable;
import takt.runtime.codec.ByteWriter;

/**
 * Deals the rows of some blocks out to sections by log, until those are large enough for one
 * instalment. Rows that came in many small blocks leave in few large ones. For a sink thread.
 */
final class SectionDealer {
  /**
   * One instalment.
   *
   * @param counts its rows for each of the sink's logs
   * @param next how many rows come before the next instalment, or {@link GatherPlan#END}
   */
  record Split(long[] counts, List<GatherPlan.Section> sections, long next, long sizeBytes) {
    static final Split NONE = new Split(new long[0], List.of(), GatherPlan.END, 0);

    /** This and the one that begins where it ends, as one. */
    Split and(Split later) {
      long[] sums = counts.clone();
      Arrays.setAll(sums, log -> counts[log] + later.counts[log]);
      List<GatherPlan.Section> all = new ArrayList<>(sections);
      all.addAll(later.sections);
      return new Split(sums, all, later.next, sizeBytes + later.sizeBytes);
    }
  }

  /**
   * One thread's part of a first instalment.
   *
   * @param from how many rows come before it
   */
  record Part(long from, Split split) {
    /** The instalment ends with the first part that had no room for all its rows. */
    static Split join(List<Part> parts) {
      Split all = parts.get(0).split;
      for (int i = 1; i < parts.size() && all.next == parts.get(i).from; i++) {
        all = all.and(parts.get(i).split);
      }
      return all;
    }
  }

  private final SinkThread thread;
  private final long batch;
  private final Spread spread;
  private final long mostWeight;
  private final long[] counts;
  private final long[] weights;
  private final Map<Integer, ByteWriter> sections = new TreeMap<>();
  private long mostBytes;
  private long sizeBytes;

  /** It deals no row from this position on. */
  private long end = Long.MAX_VALUE;

  /** The rows that it has passed or dealt out. */
  private long position;

  SectionDealer(SinkThread thread, long batch, Spread spread, int logCount, long mostBytes) {
    this.thread = thread;
    this.batch = batch;
    this.spread = spread;
    this.mostBytes = mostBytes;
    mostWeight = Math.min(PublishTuning.DEALT_BYTES, mostBytes);
    counts = new long[logCount];
    weights = new long[logCount];
  }

  /** Takes one of some equal parts of the rows, and of an instalment's room. */
  Part splitPart(List<byte[]> blocks, int part, int parts) {
    long rows = 0;
    for (int output = 0; output < thread.rows.outputs(); output++) {
      RowTable table = thread.rows.table(output);
      for (byte[] block : blocks) {
        table.open(block);
        rows += table.skip(Long.MAX_VALUE);
      }
      table.open(new byte[0]);
    }
    long from = rows * part / parts;
    end = part == parts - 1 ? Long.MAX_VALUE : rows * (part + 1) / parts;
    mostBytes /= parts;
    return new Part(from, split(blocks, from));
  }

  /** Begins after so many rows. It counts one output's rows in all blocks, and then the next's. */
  Split split(List<byte[]> blocks, long from) {
    thread.rows.clear();
    for (int output = 0; output < thread.rows.outputs(); output++) {
      RowTable table = thread.rows.table(output);
      for (byte[] block : blocks) {
        table.open(block);
        position += table.size() == 0 ? table.skip(from - position) : 0;
        while (table.addBlock()) {
          if ((table.weight() >= mostWeight || position + table.size() > end)
              && !deal(output, from)) {
            return finish(position);
          }
        }
      }
      if (!deal(output, from)) {
        return finish(position);
      }
    }
    return finish(GatherPlan.END);
  }

  /** Empties an output's table. Returns false if the instalment had no room for all of it. */
  private boolean deal(int output, long from) {
    RowTable table = thread.rows.table(output);
    int size = table.size();
    int[] logs = new int[size];
    int row = (int) Math.max(0, Math.min(size, from - position));
    int limit = (int) Math.min(size, end - position);
    while (row < limit && sizeBytes < mostBytes) {
      int first = row;
      // A text that a block holds once is repeated in each section, so a block may be too much.
      for (long weight = 0; row < limit && weight < 2 * mostWeight; row++) {
        int log = thread.logOf(batch, output, row, spread);
        long its = table.weight(row);
        logs[row] = log;
        weights[log] += its;
        weight += its;
      }
      write(table, logs, first, row);
    }
    position += row;
    table.clear();
    return row == size;
  }

  private void write(RowTable table, int[] logs, int from, int to) {
    int[] ends = new int[counts.length + 1];
    for (int row = from; row < to; row++) {
      ends[logs[row] + 1]++;
    }
    for (int log = 0; log < counts.length; log++) {
      ends[log + 1] += ends[log];
    }
    int[] byLog = new int[to - from];
    for (int row = from; row < to; row++) {
      byLog[ends[logs[row]]++] = row;
    }
    for (int log = 0, start = 0; log < counts.length; start = ends[log++]) {
      if (start < ends[log]) {
        ByteWriter out = sections.computeIfAbsent(log, first -> new ByteWriter());
        sizeBytes -= out.size();
        table.write(byLog, start, ends[log], out);
        sizeBytes += out.size();
        counts[log] += ends[log] - start;
      }
    }
  }

  private Split finish(long next) {
    thread.rows.clear();
    List<GatherPlan.Section> made = new ArrayList<>();
    sections.forEach(
        (log, out) -> made.add(new GatherPlan.Section(log, weights[log], out.toArray())));
    return new Split(counts, made, next, sizeBytes + (long) Long.BYTES * counts.length);
  }
}
