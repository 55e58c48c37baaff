package takt.parquet.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static takt.parquet.read.BadFileException.damagedUnless;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** What the end of a file says of it, once that has been found to hold together. */
record Footer(MessageType schema, List<RowGroup> groups, long rows) {
  static final int MAGIC_BYTES = 4;
  private static final int TAIL_BYTES = Integer.BYTES + MAGIC_BYTES;
  private static final int MAX_BYTES = 32 << 20;
  private static final int MAX_DEPTH = 64;

  /** Most footers come with the first read. */
  private static final int FIRST_READ_BYTES = 64 << 10;

  static Footer of(InputFile file) throws IOException {
    return file.decoding(() -> parse(bytesOf(file), file.sizeBytes()));
  }

  List<String> columns() {
    return schema.getFields().stream().map(Type::getName).toList();
  }

  private static byte[] bytesOf(InputFile file) {
    long size = file.sizeBytes();
    if (size < MAGIC_BYTES + TAIL_BYTES) {
      throw new BadFileException("has only " + size + " bytes, and so is no Parquet file");
    }
    int some = (int) Math.min(size, FIRST_READ_BYTES);
    byte[] tail = file.read(size - some, some);
    String magic = new String(tail, some - MAGIC_BYTES, MAGIC_BYTES, ISO_8859_1);
    if (magic.equals("PARE")) {
      throw new BadFileException("is encrypted, and Takt reads only plain Parquet files");
    } else if (!magic.equals("PAR1")) {
      throw new BadFileException(
          new String(file.read(0, MAGIC_BYTES), ISO_8859_1).equals("PAR1")
              ? "begins as a Parquet file, but lacks the end: it is cut short, or still being written"
              : "is not a Parquet file; choose the files with ?include=**/*.parquet");
    }
    int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(some - TAIL_BYTES);
    damagedUnless(
        length > 0 && length <= size - MAGIC_BYTES - TAIL_BYTES, "its footer is longer than it");
    if (length > MAX_BYTES) {
      throw new BadFileException("has a footer of over 32 MiB; split it into smaller files");
    }
    int start = some - TAIL_BYTES - length;
    return start >= 0
        ? Arrays.copyOfRange(tail, start, start + length)
        : file.read(size - TAIL_BYTES - length, length);
  }

  private static Footer parse(byte[] bytes, long fileBytes) throws IOException {
    FileMetaData all = Util.readFileMetaData(new ByteArrayInputStream(bytes), bytes.length);
    if (all.isSetEncryption_algorithm()) {
      throw new BadFileException("is encrypted, and Takt reads only plain Parquet files");
    }
    FileMetaData onlySchema = new FileMetaData(all.version, all.schema, 0, List.of());
    MessageType schema =
        new ParquetMetadataConverter()
            .fromParquetMetadata(onlySchema)
            .getFileMetaData()
            .getSchema();
    if (schema.getFields().stream().map(Type::getName).distinct().count()
        < schema.getFieldCount()) {
      throw new BadFileException("has two columns of one name");
    }
    List<ColumnDescriptor> columns = schema.getColumns();
    if (columns.stream().anyMatch(column -> column.getPath().length > MAX_DEPTH)) {
      throw new BadFileException("has columns that are nested over " + MAX_DEPTH + " deep");
    }
    long rows = 0;
    long chunkBytes = 0;
    for (RowGroup group : all.row_groups) {
      damagedUnless(
          group.num_rows >= 0 && group.columns.size() == columns.size(),
          "a row group does not match the schema");
      rows = Math.addExact(rows, group.num_rows);
      for (int i = 0; i < columns.size() && group.num_rows > 0; i++) {
        check(group.columns.get(i), columns.get(i), group.num_rows, fileBytes - bytes.length);
        chunkBytes += group.columns.get(i).meta_data.total_compressed_size;
      }
    }
    damagedUnless(chunkBytes <= fileBytes, "its columns are longer than it");
    damagedUnless(rows == all.num_rows, "its row groups do not add up to its count of rows");
    return new Footer(schema, all.row_groups, rows);
  }

  private static void check(ColumnChunk chunk, ColumnDescriptor column, long rows, long dataBytes) {
    if (chunk.isSetFile_path() && !chunk.file_path.isEmpty()) {
      throw new BadFileException("only lists other files");
    }
    var meta = chunk.meta_data;
    damagedUnless(
        meta != null && meta.path_in_schema.equals(List.of(column.getPath())),
        "a row group does not match the schema");
    long start = ColumnPages.startOf(meta);
    damagedUnless(
        start >= MAGIC_BYTES
            && meta.total_compressed_size > 0
            && meta.total_compressed_size <= dataBytes - start,
        "a column lies outside of it");
    damagedUnless(
        column.getMaxRepetitionLevel() > 0 ? meta.num_values >= rows : meta.num_values == rows,
        "a column has another number of rows than its row group");
    Decompression.require(meta.codec);
  }
}
