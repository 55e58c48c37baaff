package takt.parquet.read;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.io.api.PrimitiveConverter;

/** The rows of one file in order, each as its layout's number and an Avro record. */
final class FileRows {
  /** What all columns' windows may take, unless there are over 500. */
  private static final int WINDOWS_BYTES = 32 << 20;

  private static final int LEAST_WINDOW_BYTES = 64 << 10;
  private static final int MOST_WINDOW_BYTES = 4 << 20;
  private static final PrimitiveConverter UNUSED = new PrimitiveConverter() {};

  private final InputFile file;
  private final int layout;
  private final RowAssembly assembly;
  private final Iterator<RowGroup> groups;
  private final Map<ColumnDescriptor, Integer> indexes = new HashMap<>();
  private final Decompression decompression = new Decompression();
  private final AvroOutput row = new AvroOutput();
  private final Callable<AvroOutput> step = this::step;
  private long toSkip;
  private long leftInGroup;

  /** Starts before a row. */
  FileRows(InputFile file, int layout, SourcePin pin, long firstRow) throws IOException {
    this.file = file;
    this.layout = layout;
    Footer footer = Footer.of(file);
    SourcePin.Layout pinned = pin.layouts().get(layout);
    assembly = file.decoding(() -> new RowAssembly(footer.schema(), pinned.taken(), pin.isUtc()));
    if (!assembly.avroSchema().equals(pinned.avro())) {
      throw file.place().changed(file.name());
    }
    List<ColumnDescriptor> all = footer.schema().getColumns();
    for (int i = 0; i < all.size(); i++) {
      indexes.put(all.get(i), i);
    }
    groups = footer.groups().iterator();
    toSkip = firstRow;
  }

  /** The file must have another row. It is valid until the next call. */
  AvroOutput next() throws IOException {
    return file.decoding(step);
  }

  private AvroOutput step() {
    while (leftInGroup == 0) {
      RowGroup group = groups.next();
      if (toSkip >= group.num_rows) {
        toSkip -= group.num_rows;
      } else {
        open(group);
      }
    }
    do {
      row.size = 0;
      row.putWhole(layout);
      assembly.copyRow(row);
      leftInGroup--;
    } while (toSkip-- > 0);
    toSkip = 0;
    if (leftInGroup == 0) {
      assembly.requireEnd();
    }
    return row;
  }

  private void open(RowGroup group) {
    int windowBytes =
        Math.max(
            LEAST_WINDOW_BYTES,
            Math.min(MOST_WINDOW_BYTES, WINDOWS_BYTES / assembly.columnCount()));
    assembly.open(
        column -> {
          var meta = group.columns.get(indexes.getOrDefault(column, -1)).meta_data;
          return new ColumnReaderImpl(
              column,
              new ColumnPages(file, meta, column, windowBytes, decompression),
              UNUSED,
              null);
        });
    leftInGroup = group.num_rows;
  }
}
