package takt.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
  record Row(RowBlock block, int index) {}

  static void readAll(byte[] bytes, Consumer<RowBlock> each) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    ByteReader in = new ByteReader("output rows");
    ColumnPacker packer = new ColumnPacker();
    for (int at = 0; at < bytes.length; ) {
      Places places = bytes[at] == RowFormat.VERSION_WITHOUT_PLACES ? null : new Places();
      at = RowReader.loadBlock(input, at, bytes.length, in);
      RowBlock block =
          new RowBlock(in.getBytes(), in.getCount(RowFormat.MAX_ROWS), places, new ArrayList<>());
      if (places != null) {
        places.read(in, packer, block.count);
      }
      while (in.remaining() > 0) {
        RowColumn column = new RowColumn();
        column.read(in.getByte(), in, packer, block.count);
        block.columns.add(column);
      }
      if (places != null) {
        RowColumn.addOrigins(block.columns, places, in);
      }
      each.accept(block);
    }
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
