package takt.engine.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Entry;
import takt.api.connector.SinkContext;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;
import takt.runtime.RowTable;
import takt.runtime.codec.ByteWriter;
import takt.runtime.rows.Places;

/**
 * Some rows that one batch has for one log, as columns. It sorts them into their {@link RowOrder},
 * and then knows each by its index in that order. A row becomes an object only where the numbers of
 * its place do not decide. For a sink thread, which reuses it.
 */
final class LogRows {
  /**
   * A place's part, partition and offset are the first levels of the sort, and its path the rest.
   */
  private static final int PATH_LEVEL = 3;

  private static final int MOST_LEVELS = 32;

  private static final int ROWS_AHEAD = 64;

  private final Logs logs;
  private final List<SinkContext.Output> shapes;
  private final RowCursor[] cursors;
  private final RowTable[] tables;

  /** The number of each output's first row, as if the tables were joined end to end. */
  private final int[] firsts;

  private final ItemSort order = new ItemSort();
  private int levels;
  private int log;
  private long batch;

  LogRows(List<OutputSchema> outputs, Function<OutputSchema, RowCursor> cursorOf, Logs logs) {
    this.logs = logs;

    shapes = outputs.stream().map(OutputSchema::forSink).toList();
    cursors = outputs.stream().map(cursorOf).toArray(RowCursor[]::new);
    tables = new RowTable[cursors.length];
    Arrays.setAll(tables, i -> new RowTable(outputs.get(i), cursors[i].row));
    firsts = new int[tables.length + 1];
  }

  int outputs() {
    return tables.length;
  }

  RowTable table(int output) {
    return tables[output];
  }

  /** Shows the row that its table does. */
  RowCursor cursor(int output) {
    return cursors[output];
  }

  SinkContext.Output shape(int output) {
    return shapes.get(output);
  }

  /** Drops its rows, and the blocks that they came from. */
  void clear() {
    for (RowTable table : tables) {
      table.clear();
      table.open(RowOrder.NO_BYTES);
    }
  }

  /** Adds rows. Whenever it comes to weigh more than a limit, it calls back and drops them all. */
  void add(byte[] blocks, long mostWeight, Runnable full) {
    for (RowTable table : tables) {
      for (table.open(blocks); table.addBlock(); ) {
        if (weight() > mostWeight) {
          full.run();
          Arrays.stream(tables).forEach(RowTable::clear);
        }
      }
    }
  }

  void add(byte[] blocks) {
    add(blocks, Long.MAX_VALUE, () -> {});
  }

  long weight() {
    long sum = 0;
    for (RowTable table : tables) {
      sum += table.weight();
    }
    return sum;
  }

  /** Returns how many rows it has. The methods below are for after this. */
  int sort(int ofLog, long ofBatch) {
    log = ofLog;
    batch = ofBatch;
    levels = MOST_LEVELS;
    for (int output = 0; output < tables.length; output++) {
      firsts[output + 1] = firsts[output] + tables[output].size();
      levels = tables[output].allHavePlaces() ? levels : PATH_LEVEL;
    }
    int size = firsts[tables.length];
    order.reset(size);
    sort(0, size, 0);
    return size;
  }

  long weight(int index) {
    int item = order.items[index];
    int output = outputOf(item);
    return tables[output].weight(item - firsts[output]);
  }

  RowOrder rank(int index) {
    return rankOf(order.items[index]);
  }

  List<Entry> entries(int from, int to) {
    List<Entry> entries = new ArrayList<>(to - from);
    for (int index = from; index < to; index++) {
      entries.add(entryOf(order.items[index]));
    }
    return entries;
  }

  List<SizedChunk> pack(int from, int to) {
    Logs.Packing packing = logs.packing(log, batch);
    for (int index = from; index < to; index++) {
      if ((index - from) % ROWS_AHEAD == 0) {
        fetchAhead(index, Math.min(to, index + ROWS_AHEAD));
      }
      int output = show(order.items[index]);
      packing.add(output, cursors[output]);
    }
    List<SizedChunk> chunks = packing.finish().stream().map(SizedChunk::of).toList();
    if (chunks.stream().mapToLong(SizedChunk::count).sum() != to - from) {
      throw new IllegalStateException("the sink has packed other entries than it was given");
    }
    return chunks;
  }

  /** Makes blocks of rows again. */
  byte[] write(int from, int to) {
    ByteWriter out = new ByteWriter();
    int[] rows = new int[to - from];
    for (int output = 0; output < tables.length; output++) {
      int count = 0;
      for (int index = from; index < to; index++) {
        int row = order.items[index] - firsts[output];
        if (row >= 0 && row < tables[output].size()) {
          rows[count++] = row;
        }
      }
      tables[output].write(rows, 0, count, out);
    }
    return out.toArray();
  }

  private void fetchAhead(int from, int to) {
    for (int output = 0; output < tables.length; output++) {
      tables[output].fetchAhead(order.items, from, to, firsts[output]);
    }
  }

  private void sort(int from, int to, int level) {
    if (level == levels) {
      sortAsObjects(from, to);
      return;
    }
    long[] keys = order.keys;
    for (int index = from; index < to; index++) {
      keys[index] = keyOf(order.items[index], level);
    }
    order.sort(from, to);
    for (int start = from, end = from + 1; end <= to; end++) {
      if (end == to || keys[end] != keys[start]) {
        if (end - start > 1) {
          sort(start, end, level + 1);
        }
        start = end;
      }
    }
  }

  private long keyOf(int item, int level) {
    int output = show(item);
    RowReader row = cursors[output].row;
    Places places = row.places();
    if (places == null) {
      return level > 0 && shapes.get(output).hasOrigin() ? row.getLong(level) : 0;
    }
    return switch (level) {
      case 0 -> places.part();
      case 1 -> places.partition(row.index());
      case 2 -> places.offset(row.index());
      default ->
          level - PATH_LEVEL < places.pathWords(row.index())
              ? places.pathWord(row.index(), level - PATH_LEVEL)
              : Long.MIN_VALUE;
    };
  }

  /** Rows of one rank go by their bytes. */
  private void sortAsObjects(int from, int to) {
    List<RowOrder> ranks = sortBy(from, to, this::rankOf, Comparator.naturalOrder());
    for (int start = 0, end = 1; end <= ranks.size(); end++) {
      if (end == ranks.size() || ranks.get(end).compareTo(ranks.get(start)) != 0) {
        if (end - start > 1 && !ranks.get(start).isOfContent()) {
          var unused = sortBy(from + start, from + end, this::entryOf, RowOrder.BY_BYTES);
        }
        start = end;
      }
    }
  }

  private <K> List<K> sortBy(int from, int to, IntFunction<K> keyOf, Comparator<K> comparator) {
    record Keyed<T>(T key, int item) {}
    List<Keyed<K>> keyed = new ArrayList<>(to - from);
    for (int index = from; index < to; index++) {
      keyed.add(new Keyed<>(keyOf.apply(order.items[index]), order.items[index]));
    }
    keyed.sort(Comparator.comparing(Keyed::key, comparator));
    for (int index = from; index < to; index++) {
      order.items[index] = keyed.get(index - from).item();
    }
    return keyed.stream().map(Keyed::key).toList();
  }

  private RowOrder rankOf(int item) {
    int output = show(item);
    RowCursor row = cursors[output];
    Places places = row.row.places();
    if (places != null) {
      return RowOrder.byPlace(log, output, places, row.row.index());
    }
    return RowOrder.byContent(log, shapes.get(output), row).with(logs.encode(batch, output, row));
  }

  private Entry entryOf(int item) {
    int output = show(item);
    return logs.encode(batch, output, cursors[output]);
  }

  /** Returns the output whose cursor now shows the item. */
  private int show(int item) {
    int output = outputOf(item);
    tables[output].show(item - firsts[output]);
    return output;
  }

  private int outputOf(int item) {
    int output = 0;
    while (item >= firsts[output + 1]) {
      output++;
    }
    return output;
  }
}
