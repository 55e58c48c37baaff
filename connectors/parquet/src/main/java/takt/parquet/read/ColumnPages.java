package takt.parquet.read;

import static takt.parquet.read.BadFileException.damagedUnless;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * One column of one row group, a page at a time. The library's own reader needs Hadoop's classes,
 * holds a whole row group in memory, and believes every size that a file states.
 */
final class ColumnPages implements PageReader {
  private static final int MAX_PAGE_BYTES = 256 << 20;

  private final ColumnMetaData meta;
  private final ColumnDescriptor column;
  private final ChunkStream in;
  private final Decompression decompression;
  private @Nullable PageHeader next;
  private long valuesLeft;

  ColumnPages(
      InputFile file,
      ColumnMetaData meta,
      ColumnDescriptor column,
      int windowBytes,
      Decompression decompression) {
    this.meta = meta;
    this.column = column;
    this.decompression = decompression;
    in = new ChunkStream(file, startOf(meta), meta.total_compressed_size, windowBytes);
    valuesLeft = meta.num_values;
  }

  /** Some writers give a missing dictionary the offset 0. */
  static long startOf(ColumnMetaData meta) {
    return meta.dictionary_page_offset > 0
        ? Math.min(meta.dictionary_page_offset, meta.data_page_offset)
        : meta.data_page_offset;
  }

  @Override
  public long getTotalValueCount() {
    return meta.num_values;
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    try {
      PageHeader header = nextHeader();
      if (header.type != PageType.DICTIONARY_PAGE) {
        next = header;
        return null;
      }
      byte[] plain = unpacked(header);
      int count = header.dictionary_page_header.num_values;
      damagedUnless(count >= 0 && count <= plain.length, "a dictionary has too many values");
      return new DictionaryPage(
          BytesInput.from(plain), count, encoding(header.dictionary_page_header.encoding));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public DataPage readPage() {
    try {
      while (true) {
        PageHeader header = nextHeader();
        DataPage page =
            switch (header.type) {
              case DATA_PAGE -> firstVersion(header);
              case DATA_PAGE_V2 -> secondVersion(header);
              default -> throw new BadFileException("is damaged: a page is out of place");
            };
        if (page.getValueCount() > 0) {
          return page;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private DataPage firstVersion(PageHeader header) throws IOException {
    DataPageHeader its = header.data_page_header;
    byte[] plain = unpacked(header);
    PageBounds bounds = new PageBounds(column, taken(its.num_values));
    Encoding repetitions = encoding(its.repetition_level_encoding);
    Encoding definitions = encoding(its.definition_level_encoding);
    bounds.checkFirstVersion(plain, repetitions, definitions, encoding(its.encoding));
    return new DataPageV1(
        BytesInput.from(plain),
        its.num_values,
        plain.length,
        null,
        repetitions,
        definitions,
        encoding(its.encoding));
  }

  private DataPage secondVersion(PageHeader header) throws IOException {
    DataPageHeaderV2 its = header.data_page_header_v2;
    byte[] page = bodyOf(header);
    int repetitions = its.repetition_levels_byte_length;
    int levels = repetitions + its.definition_levels_byte_length;
    damagedUnless(
        repetitions >= 0
            && levels >= repetitions
            && levels <= Math.min(page.length, header.uncompressed_page_size),
        "a page's levels are longer than it");
    byte[] values =
        decompression.unpack(
            its.is_compressed ? meta.codec : CompressionCodec.UNCOMPRESSED,
            page,
            levels,
            header.uncompressed_page_size - levels);
    new PageBounds(column, taken(its.num_values))
        .checkSecondVersion(page, repetitions, levels, values, encoding(its.encoding));
    return DataPageV2.uncompressed(
        its.num_rows,
        its.num_nulls,
        its.num_values,
        BytesInput.from(page, 0, repetitions),
        BytesInput.from(page, repetitions, levels - repetitions),
        encoding(its.encoding),
        BytesInput.from(values),
        null);
  }

  private int taken(int values) {
    damagedUnless(values >= 0 && values <= valuesLeft, "a page has more values than its column");
    valuesLeft -= values;
    return values;
  }

  private PageHeader nextHeader() throws IOException {
    PageHeader header = next != null ? next : Util.readPageHeader(in);
    next = null;
    return header;
  }

  private byte[] unpacked(PageHeader header) throws IOException {
    return decompression.unpack(meta.codec, bodyOf(header), 0, header.uncompressed_page_size);
  }

  private byte[] bodyOf(PageHeader header) throws IOException {
    int size = header.compressed_page_size;
    damagedUnless(
        size >= 0 && size <= in.remaining() && header.uncompressed_page_size >= 0,
        "a page is longer than its column");
    if (Math.max(size, header.uncompressed_page_size) > MAX_PAGE_BYTES) {
      throw new BadFileException("has a page of over 256 MiB; write it with smaller row groups");
    }
    byte[] body = new byte[size];
    damagedUnless(in.readNBytes(body, 0, size) == size, "a page is cut short");
    if (header.isSetCrc()) {
      CRC32 crc = new CRC32();
      crc.update(body);
      damagedUnless((int) crc.getValue() == header.crc, "a page's checksum is wrong");
    }
    return body;
  }

  private static Encoding encoding(org.apache.parquet.format.Encoding stated) {
    return Encoding.valueOf(stated.name());
  }
}
