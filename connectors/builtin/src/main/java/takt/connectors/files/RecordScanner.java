package takt.connectors.files;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.api.connector.RecordSink;
import takt.api.connector.Semantics;
import takt.api.migrations.EarlierSemantics;
import takt.api.migrations.Rule;
import takt.connectors.files.CsvRules.EmptyRows;
import takt.connectors.format.ByteOrderMark;
import takt.connectors.format.CsvSplitter;
import takt.connectors.format.DecodeException;

/**
 * Finds the records in a file's bytes, without decoding them, so that a bad record spoils no other.
 * It skips a byte order mark and blank lines, to which CSV rows without any value may count. A line
 * ends with LF, CR or both.
 */
final class RecordScanner implements Closeable {
  /** A longer record is handed over cut to one byte more than this. */
  static final int MAX_RECORD_BYTES = 1 << 20;

  private static final int FIRST_READ_BYTES = 4 << 10;

  /** The space that a scanner reads into. */
  static final class Buffer {
    private final int maxReadBytes;
    private final int maxRecordBytes;
    private byte[] bytes = new byte[FIRST_READ_BYTES];

    private Buffer(int maxReadBytes, int maxRecordBytes) {
      this.maxRecordBytes = maxRecordBytes;
      this.maxReadBytes = maxReadBytes;
    }

    /** For one thread's scanners to use in turn. */
    static Buffer shared() {
      return new Buffer(128 << 10, MAX_RECORD_BYTES);
    }

    /** For one scanner, of which there may be thousands. */
    static Buffer small() {
      return new Buffer(8 << 10, MAX_RECORD_BYTES);
    }

    /** For a text of this size, of which no record is cut. */
    static Buffer forAllOf(int sizeBytes) {
      return new Buffer(128 << 10, sizeBytes);
    }
  }

  /** A file's text, which can be read from any position, also twice at once. */
  interface Text {
    InputStream from(long position) throws IOException;
  }

  private final String name;
  private final Text text;
  private final InputStream file;
  private final boolean measuresLongRecords;
  private final boolean csv;
  private final char delimiter;
  private final boolean knowsEmptyRows;
  private final @Nullable CsvRules rules;
  private final Buffer buffer;
  private @Nullable List<String> columnNames;
  private int readBytes = FIRST_READ_BYTES;

  /** The position in the file of the buffer's first byte. */
  private long base;

  private int start;
  private int limit;

  RecordScanner(
      String name,
      Text text,
      long position,
      FileLayout layout,
      Semantics semantics,
      @Nullable CsvRules rules,
      Buffer buffer)
      throws IOException {
    this.rules = rules;
    this.name = name;
    this.text = text;
    this.file = text.from(position);
    this.measuresLongRecords =
        layout.isCsv() && Rule.LONG_CSV_RECORDS_ARE_MEASURED.holdsIn(semantics);
    this.base = position;
    this.csv = layout.isCsv();
    this.delimiter = layout.delimiter();
    this.knowsEmptyRows = csv && Rule.EMPTY_CSV_ROWS_ARE_KNOWN.holdsIn(semantics);
    this.buffer = buffer;
  }

  /** To be called first, at the start of a file. */
  void skipByteOrderMark() throws IOException {
    if (fill()) {
      start = ByteOrderMark.lengthAt(buffer.bytes, 0, limit);
    }
  }

  /** Whether a record is the header after a byte order mark, as where two files were joined. */
  static boolean isMarkedHeader(byte[] bytes, int start, int length, byte[] header) {
    int mark = ByteOrderMark.lengthAt(bytes, start, length);
    return mark > 0
        && length == mark + header.length
        && Arrays.equals(bytes, start + mark, start + length, header, 0, header.length);
  }

  /** Where a later scanner can go on. */
  long position() {
    return base + start;
  }

  /** Moves past blank lines, and tells whether a record follows. */
  boolean hasNext() throws IOException {
    return hasNext(rules == null ? EmptyRows.SKIP : rules.emptyRows());
  }

  /** The same, but it moves past rows without any value in any case. */
  boolean hasValue() throws IOException {
    return hasNext(EmptyRows.SKIP);
  }

  private boolean hasNext(EmptyRows emptyRows) throws IOException {
    boolean hasCells = false;
    for (int blanks = 0; blanks <= buffer.maxRecordBytes; ) {
      boolean ended = start + blanks == limit && !fill();
      byte next = ended ? (byte) '\n' : buffer.bytes[start + blanks];
      if (RecordEnds.isLineEnd(next)) {
        if (hasCells && emptyRows != EmptyRows.SKIP) {
          return isRecord(emptyRows);
        }
        if (ended) {
          start = limit;
          return false;
        }
        start += blanks + 1;
        blanks = 0;
        hasCells = false;
      } else if (knowsEmptyRows && next == delimiter) {
        hasCells = true;
        blanks++;
      } else if (next == ' ' || next == '\t') {
        blanks++;
      } else if (next == '"' && knowsEmptyRows && isEmptyCellOfSeveral(blanks)) {
        blanks += 2;
      } else {
        break;
      }
    }
    return true;
  }

  private boolean isRecord(EmptyRows emptyRows) throws InputLostException {
    if (emptyRows == EmptyRows.REFUSE) {
      throw new InputLostException(
          ("%s has a row without any value at byte %d, and the job's record needs none."
                  + " Add empty_rows=read to the address if such rows are records, or empty_rows=skip if they are blank lines. Then submit the file again")
              .formatted(name, position()));
    }
    return true;
  }

  /** Whether the quote at this distance from the start opens {@code ""}, beside a delimiter. */
  private boolean isEmptyCellOfSeveral(int distance) throws IOException {
    if (limit - start < distance + 3) {
      fill();
    }
    byte[] bytes = buffer.bytes;
    int at = start + distance;
    if (at + 1 == limit || bytes[at + 1] != '"') {
      return false;
    }
    byte after = at + 2 < limit ? bytes[at + 2] : (byte) '\n';
    return after == delimiter
        || (RecordEnds.isLineEnd(after) && distance > 0 && bytes[at - 1] == delimiter);
  }

  /** Hands over the record that {@link #hasNext} found, without its line end. */
  void next(long offset, RecordSink into) throws IOException {
    int end = findEnd(false);
    while (end == RecordEnds.NEED_MORE && !isFull()) {
      end = findEnd(!fill());
    }
    if (end == RecordEnds.NEED_MORE) {
      if (measuresLongRecords && passLongRecord(offset, into)) {
        return;
      }
      end = findEnd(true);
    }
    if (csv && rules != null && RecordEnds.ofLine(buffer.bytes, start, end, true) < end) {
      var unused = measure(new ByteArrayInputStream(buffer.bytes, start, end - start));
    }
    boolean cut = end - start > buffer.maxRecordBytes;
    into.accept(offset, buffer.bytes, start, end - start);
    start = end;
    while (cut && (start < limit || fill()) && !RecordEnds.isLineEnd(buffer.bytes[start])) {
      start++;
    }
  }

  /**
   * Hands over the start of a record whose end is out of sight. False if a quote is a stray one.
   */
  private boolean passLongRecord(long offset, RecordSink into) throws IOException {
    long length;
    try (InputStream ahead = text.from(position())) {
      length = measure(ahead);
    }
    if (length == LongCsvRecord.BROKEN) {
      return false;
    }
    into.accept(offset, buffer.bytes, start, (int) Math.min(length, buffer.maxRecordBytes + 1L));
    long end = position() + length;
    do {
      start = (int) Math.min(limit, end - base);
    } while (position() < end && fill());
    return true;
  }

  /**
   * A record's length or {@link LongCsvRecord#BROKEN}. Throws if it may as well be several rows.
   */
  private long measure(InputStream record) throws IOException {
    if (columnNames == null) {
      columnNames = rules != null && rules.rowsInCells() ? List.of() : readColumnNames();
    }
    long length = LongCsvRecord.lengthBytes(record, delimiter, columnNames, rules != null);
    if (length == LongCsvRecord.DOUBTFUL) {
      throw new InputLostException(
          ("%s has a quote in the row at byte %d that is closed only after lines that look like rows."
                  + " If it is a stray one, remove it. If cells do hold such lines, add rows_in_cells=true to the address. Then submit the file again")
              .formatted(name, position()));
    }
    return length;
  }

  /** None if the header is not CSV. */
  private List<String> readColumnNames() throws IOException {
    FileLayout layout = FileLayout.separatedBy(delimiter);
    // Under these no long record is measured, so an overlong header does not lead back here.
    Semantics plain = EarlierSemantics.lastWithout(Rule.LONG_CSV_RECORDS_ARE_MEASURED);
    try (var head = new RecordScanner(name, text, 0, layout, plain, null, Buffer.small())) {
      head.skipByteOrderMark();
      return new CsvSplitter(delimiter)
          .cellsOf(head.nextCopy()).stream().map(CsvSplitter.Cell::trimmed).toList();
    } catch (DecodeException reportedByTheDecoder) {
      return List.of();
    }
  }

  private boolean isFull() {
    return limit - start > buffer.maxRecordBytes;
  }

  /** The first record that has a value, or an empty array if there is none. */
  byte[] nextHeader() throws IOException {
    return hasValue() ? nextCopy() : new byte[0];
  }

  /** The next record, or an empty array if there is none. */
  byte[] nextCopy() throws IOException {
    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    if (hasNext()) {
      next(0, (offset, bytes, from, length) -> copy.write(bytes, from, length));
    }
    return copy.toByteArray();
  }

  /** Looks no further than the longest record, so the answer never depends on the buffer. */
  private int findEnd(boolean last) {
    int sight = isFull() ? start + buffer.maxRecordBytes + 1 : limit;
    return csv
        ? RecordEnds.ofCsv(buffer.bytes, start, sight, last, delimiter)
        : RecordEnds.ofLine(buffer.bytes, start, sight, last);
  }

  /** Reads more, keeping the bytes from {@link #start} on. False at the end of the file. */
  private boolean fill() throws IOException {
    int kept = limit - start;
    byte[] old = buffer.bytes;
    if (old.length < kept + readBytes) {
      buffer.bytes = new byte[2 * (kept + readBytes)];
    }
    System.arraycopy(old, start, buffer.bytes, 0, kept);
    base += start;
    start = 0;
    int count = file.readNBytes(buffer.bytes, kept, readBytes);
    limit = kept + count;
    readBytes = Math.min(buffer.maxReadBytes, 2 * readBytes);
    return count > 0;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
