package takt.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

/**
 * A block of any output's rows, unpacked without a schema.
 *
 * @param places null in a block of version 1
 */
record RowBlock(byte[] output, int count, @Nullable Places places, List<RowColumn> columns) {
  /** One row of a block. */
  record Row(RowBlock block, int index) {
    /** What a row takes without its columns and its path, and then for each of those. */
    private static final int ROW_BYTES = 64;

    private static final int COLUMN_BYTES = 16;

    /** About what it takes in memory. */
    long sizeBytes() {
      long bytes =
          ROW_BYTES
              + (block.places == null ? 0 : (long) Long.BYTES * block.places.pathWords(index));
      for (RowColumn column : block.columns) {
        boolean hasText = column.isText && !column.isNull(index);
        bytes +=
            COLUMN_BYTES
                + (hasText
                    ? COLUMN_BYTES + column.dictionary[(int) column.values[index]].length
                    : 0);
      }
      return bytes;
    }
  }

  /** Unpacks each block when its turn comes. */
  static Iterable<RowBlock> all(byte[] bytes) {
    return () ->
        new Iterator<>() {
          private final ByteBuf input = Unpooled.wrappedBuffer(bytes);
          private final ByteReader in = new ByteReader("output rows");
          private final ColumnPacker packer = new ColumnPacker();
          private int at;

          @Override
          public boolean hasNext() {
            return at < bytes.length;
          }

          @Override
          public RowBlock next() {
            boolean hasPlaces = bytes[at] != RowFormat.VERSION_WITHOUT_PLACES;
            at = RowReader.loadBlock(input, at, bytes.length, in);
            return read(in, hasPlaces ? new Places() : null, packer, new ArrayList<>());
          }
        };
  }

  /** Unpacks a block into the places and the columns that it is given, and adds those that lack. */
  static RowBlock read(
      ByteReader in, @Nullable Places places, ColumnPacker packer, List<RowColumn> reused) {
    RowBlock block =
        new RowBlock(in.getBytes(), in.getCount(RowFormat.MAX_ROWS), places, new ArrayList<>());
    if (places != null) {
      places.read(in, packer, block.count);
    }
    while (in.remaining() > 0) {
      if (reused.size() == block.columns.size()) {
        reused.add(new RowColumn());
      }
      RowColumn column = reused.get(block.columns.size());
      column.read(in.getByte(), in, packer, block.count);
      block.columns.add(column);
    }
    if (places != null) {
      RowColumn.addOrigins(block.columns, places, in);
    }
    return block;
  }

  /** Whether rows of both can be written as one block. Both must have places. */
  boolean isLike(RowBlock other) {
    return Arrays.equals(output, other.output)
        && columns.size() == other.columns.size()
        && requirePlaces().part() == other.requirePlaces().part();
  }

  /**
   * Writes 1 to {@link RowFormat#MAX_ROWS} rows as one block. Their own blocks must have the same
   * output, columns, version and part.
   */
  static void write(List<Row> rows, ColumnPacker packer, ByteWriter out) {
    RowBlock first = rows.get(0).block;
    int start = RowFormat.beginBlock(first.places != null, first.output, rows.size(), out);
    if (first.places != null) {
      Places places = new Places();
      places.clear(first.places.part());
      rows.forEach(row -> places.add(row.block.requirePlaces(), row.index));
      places.write(packer, out);
    }
    for (int column = 0; column < first.columns.size(); column++) {
      RowColumn.write(rows, column, packer, out);
    }
    RowFormat.endBlock(start, out);
  }

  Places requirePlaces() {
    if (places == null) {
      throw new IllegalStateException("a block of version 1 has no places");
    }
    return places;
  }
}
