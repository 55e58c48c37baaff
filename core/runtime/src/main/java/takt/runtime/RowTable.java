package takt.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

/**
 * One output's rows of many blocks, unpacked into one array for each column. They can be shown, and
 * packed again, in any order. It keeps its arrays for the next rows. For one thread.
 */
public final class RowTable {
  /** What a row weighs without its columns and its path, and then for each column. */
  private static final int ROW_BYTES = 64;

  private static final int COLUMN_BYTES = 16;

  /** A reader keeps a copy of its largest block, so it is dropped after more than this. */
  private static final int KEPT_BYTES = 1 << 20;

  /** What all rows of a block have in common. */
  private record Shape(boolean hasPlaces, long part, int columns) {}

  private final RowReader view;
  private final OutputSchema schema;
  private final TableColumn[] columns;
  private final TableColumn[] textColumns;
  private final long fixedWeight;
  private final Places places = new Places();
  private final Places chosen = new Places();
  private final ColumnPacker packer = new ColumnPacker();
  private final List<Shape> shapes = new ArrayList<>();
  private RowReader input;
  private int openBytes;
  private int[] shapeOfRow = {};
  private int size;
  private long weight;

  /** Written only so that the compiler keeps the reads that fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  /**
   * @param view is moved to the row that is {@linkplain #show shown}
   */
  public RowTable(OutputSchema schema, RowReader view) {
    this.view = view;
    this.schema = schema;
    view.showFrom(places);
    input = RowReader.withPlaces(schema);
    columns = new TableColumn[schema.columns().size()];
    long[] scratch = new long[RowFormat.MAX_ROWS];
    Arrays.setAll(
        columns, i -> new TableColumn(schema.columns().get(i).type(), view.column(i), scratch));
    textColumns = Arrays.stream(columns).filter(TableColumn::isText).toArray(TableColumn[]::new);
    fixedWeight =
        ROW_BYTES
            + schema.columns().stream().mapToLong(c -> COLUMN_BYTES + c.name().length()).sum();
  }

  /** Starts on blocks that are to be added. */
  public void open(byte[] blocks) {
    if (openBytes > KEPT_BYTES) {
      input = RowReader.withPlaces(schema);
    }
    openBytes = blocks.length;
    input.open(blocks);
  }

  /** Passes over whole blocks with up to so many rows, and returns how many they had. */
  public long skip(long mostRows) {
    return input.skipBlocks(mostRows);
  }

  /** Adds the next block's rows, if there is one. May throw {@link DamagedDataException}. */
  public boolean addBlock() {
    int count = input.nextBlock();
    if (count == 0) {
      open(new byte[0]);
      return false;
    }
    if (input.hasUnknownColumns()) {
      // Only a reader that an upgrade has replaced gets here, and it must not pass the rows on.
      throw new IllegalStateException("an upgrade has added columns to the output");
    }
    Places its = input.places();
    Shape shape = new Shape(its != null, its == null ? 0 : its.part(), input.writtenColumns());
    if (!shapes.contains(shape)) {
      shapes.add(shape);
    }
    if (shapeOfRow.length < size + count) {
      shapeOfRow = Arrays.copyOf(shapeOfRow, Math.max(size + count, 2 * size));
    }
    Arrays.fill(shapeOfRow, size, size + count, shapes.indexOf(shape));
    weight += fixedWeight * count + (long) Long.BYTES * places.addAll(its, count);
    for (int i = 0; i < columns.length; i++) {
      weight += columns[i].add(size, input.column(i), count);
    }
    size += count;
    return true;
  }

  public int size() {
    return size;
  }

  /** About the bytes that its rows take, both here and as text. */
  public long weight() {
    return weight;
  }

  public long weight(int row) {
    long bytes = fixedWeight + (long) Long.BYTES * places.pathWords(row);
    for (TableColumn column : textColumns) {
      bytes += column.textBytes(row);
    }
    return bytes;
  }

  public boolean allHavePlaces() {
    return shapes.stream().allMatch(Shape::hasPlaces);
  }

  /**
   * Brings rows into the cache that are about to be shown. Here their misses overlap, where a
   * sink's branches would have them wait for each other.
   *
   * @param first is taken from each number, and those that are then no rows are passed over
   */
  public void fetchAhead(int[] numbers, int from, int to, int first) {
    for (int column = 0; column < columns.length && size > 0; column++) {
      touched += tightTouch(view.column(column).values, numbers, from, to, first);
    }
  }

  private long tightTouch(long[] values, int[] numbers, int from, int to, int first) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += values[Math.max(0, Math.min(size - 1, numbers[i] - first))];
    }
    return sum;
  }

  public void show(int row) {
    Shape shape = shapes.get(shapes.size() == 1 ? 0 : shapeOfRow[row]);
    places.setPart(shape.part());
    view.show(row, shape.columns(), shape.hasPlaces());
  }

  /** Packs the rows that a range of an array names, in that order. */
  public void write(int[] rows, int from, int to, ByteWriter out) {
    while (from < to) {
      int end = from + 1;
      int limit = Math.min(to, from + RowFormat.MAX_ROWS);
      while (end < limit && shapeOfRow[rows[end]] == shapeOfRow[rows[from]]) {
        end++;
      }
      writeBlock(rows, from, end - from, out);
      from = end;
    }
  }

  /** Drops its rows, and stays where it is in the blocks that it adds. */
  public void clear() {
    size = 0;
    weight = 0;
    shapes.clear();
    places.clear(0);
    for (TableColumn column : columns) {
      column.clear();
    }
  }

  private void writeBlock(int[] rows, int from, int count, ByteWriter out) {
    Shape shape = shapes.get(shapeOfRow[rows[from]]);
    int start = RowFormat.beginBlock(shape.hasPlaces(), view.outputName(), count, out);
    if (shape.hasPlaces()) {
      chosen.clear(shape.part());
      for (int i = 0; i < count && !places.areAllShown(); i++) {
        chosen.add(places, rows[from + i]);
      }
      chosen.writeLike(places, packer, out);
    }
    for (int i = 0; i < shape.columns(); i++) {
      columns[i].write(rows, from, count, packer, out);
    }
    RowFormat.endBlock(start, out);
  }
}
