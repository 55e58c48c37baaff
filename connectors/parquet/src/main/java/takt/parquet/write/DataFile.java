package takt.parquet.write;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Map;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;

/** One Parquet file that is being written, on the worker's own disk. It has at least one row. */
final class DataFile implements Closeable {
  /** A row group is in the heap until it is whole. */
  private static final long GROUP_BYTES = 16 << 20;

  private static final int ROWS_BETWEEN_LOOKS = 64;
  private static final int INDEX_TEXT_BYTES = 64;

  /** Without a bound, each row group's footer entry would hold a column's longest texts. */
  private static final int STATISTICS_TEXT_BYTES = 64;

  private static final ParquetProperties SETTINGS =
      ParquetProperties.builder().withSizeStatisticsEnabled(false).build();

  /** A row group that is being written. */
  private record Group(ColumnChunkPageWriteStore pages, ColumnWriteStore columns) {}

  private final Shredder shredder;
  private final BytesInputCompressor compressor;
  private final long groupBytes;
  private final Spool spool = new Spool();
  private final ParquetFileWriter writer;
  private Group group;
  private long rowsInGroup;
  private long sizeBytes;

  DataFile(Shredder shredder, String compression, long rollBytes) throws IOException {
    this.shredder = shredder;
    compressor = new PageCompressor(compression);
    // Only whole pages are compressed, so the size of the open group errs high.
    groupBytes = Math.min(GROUP_BYTES, rollBytes);
    writer =
        new ParquetFileWriter(
            spool,
            shredder.schema(),
            ParquetFileWriter.Mode.CREATE,
            groupBytes,
            0,
            INDEX_TEXT_BYTES,
            STATISTICS_TEXT_BYTES,
            true);
    writer.start();
    group = newGroup();
  }

  private Group newGroup() {
    var pages =
        new ColumnChunkPageWriteStore(
            compressor, shredder.schema(), new HeapByteBufferAllocator(), INDEX_TEXT_BYTES, true);
    ColumnWriteStore columns = SETTINGS.newColumnWriteStore(shredder.schema(), pages);
    shredder.writeTo(columns);
    return new Group(pages, columns);
  }

  /** Adds the row that the shredder has taken. */
  void add() throws IOException {
    shredder.write();
    group.columns().endRecord();
    if (++rowsInGroup % ROWS_BETWEEN_LOOKS == 0) {
      long openBytes = group.columns().getBufferedSize();
      if (openBytes >= groupBytes) {
        endGroup();
        group = newGroup();
        openBytes = 0;
      }
      sizeBytes = writer.getPos() + openBytes;
    }
  }

  /** About what the file would have if it ended now. */
  long sizeBytes() {
    return sizeBytes;
  }

  private void endGroup() throws IOException {
    if (rowsInGroup > 0) {
      writer.startBlock(rowsInGroup);
      group.columns().flush();
      group.pages().flushToFileWriter(writer);
      writer.endBlock();
      rowsInGroup = 0;
    }
  }

  /** Gives the whole file, which lasts until this is closed. */
  FileChannel finish() throws IOException {
    endGroup();
    writer.end(Map.of());
    return spool.content();
  }

  @Override
  public void close() throws IOException {
    spool.content().close();
  }
}
