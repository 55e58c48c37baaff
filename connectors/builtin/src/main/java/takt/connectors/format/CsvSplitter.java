package takt.connectors.format;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.RecordType;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits one CSV record at a time into cells. Setting up a parser costs more than a record does, so
 * one parser reads them all, from a feed that hands it each record and then a line end.
 */
public final class CsvSplitter {
  /** A cell's text with its quotes resolved, and the same without padding. */
  public record Cell(String text, String trimmed, boolean quoted) {}

  private final char delimiter;
  private final Utf8Buffer utf8 = new Utf8Buffer();
  private final Feed feed = new Feed();
  private @Nullable Iterator<Boolean> parser;

  private char[] text = new char[256];
  private int[] ends = new int[16];
  private boolean[] quoted = new boolean[16];
  private int cells;

  public CsvSplitter(char delimiter) {
    this.delimiter = delimiter;
  }

  /** Splits a record, and returns the number of its cells. They are valid until the next call. */
  int split(byte[] bytes, int start, int length) throws DecodeException {
    int end = start + length;
    while (end > start && (bytes[end - 1] == '\n' || bytes[end - 1] == '\r')) {
      end--;
    }
    feed.record = utf8.decode(bytes, start, end - start);
    feed.ended = false;
    if (text.length < length) {
      text = new char[Math.max(length, 2 * text.length)];
    }
    Iterator<Boolean> current = parser != null ? parser : newParser();
    parser = null; // One that fails is left in the middle of a record.
    try {
      current.next();
    } catch (UncheckedIOException e) {
      throw new DecodeException("not CSV: a quote is never closed");
    } catch (CsvParseException e) {
      throw new DecodeException("not CSV: text follows a closing quote");
    }
    if (!feed.ended) {
      throw new DecodeException("not CSV: more than one line");
    }
    parser = current;
    return cells;
  }

  /** Splits a record into cells that stay valid. */
  public List<Cell> cellsOf(byte[] record) throws DecodeException {
    List<Cell> all = new ArrayList<>();
    for (int cell = 0, count = split(record, 0, record.length); cell < count; cell++) {
      int trimmed = trimmedStart(cell);
      all.add(
          new Cell(
              new String(text, start(cell), end(cell) - start(cell)),
              new String(text, trimmed, trimmedEnd(cell, trimmed) - trimmed),
              quoted[cell]));
    }
    return all;
  }

  /** All cells side by side, with quotes resolved. */
  char[] text() {
    return text;
  }

  int start(int cell) {
    return cell == 0 ? 0 : ends[cell - 1];
  }

  int end(int cell) {
    return ends[cell];
  }

  /** Where the cell starts once padding is removed. */
  int trimmedStart(int cell) {
    int start = start(cell);
    while (start < ends[cell] && isPadding(text[start])) {
      start++;
    }
    return start;
  }

  int trimmedEnd(int cell, int trimmedStart) {
    int end = ends[cell];
    while (end > trimmedStart && isPadding(text[end - 1])) {
      end--;
    }
    return end;
  }

  boolean quoted(int cell) {
    return quoted[cell];
  }

  private static boolean isPadding(char c) {
    return c == ' ' || c == '\t' || c == '\u00a0';
  }

  private Iterator<Boolean> newParser() {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .trimWhitespacesAroundQuotes(true)
        .skipEmptyLines(false)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .maxBufferSize(Integer.MAX_VALUE / 2)
        .build(new Collector(), feed)
        .iterator();
  }

  private static final class Feed extends Reader {
    CharBuffer record = CharBuffer.allocate(0);
    boolean ended;

    @Override
    public int read(char[] into, int start, int length) throws IOException {
      int count = Math.min(length, record.remaining());
      if (count > 0) {
        record.get(into, start, count);
        return count;
      }
      if (ended) {
        throw new IOException("the record ends inside quotes");
      }
      ended = true;
      into[start] = '\n';
      return 1;
    }

    @Override
    public void close() {}
  }

  private final class Collector extends CsvCallbackHandler<Boolean> {
    @Override
    protected void beginRecord(long line) {
      cells = 0;
    }

    @Override
    protected void addField(char[] from, int offset, int length, boolean inQuotes) {
      if (cells == ends.length) {
        ends = Arrays.copyOf(ends, 2 * cells);
        quoted = Arrays.copyOf(quoted, 2 * cells);
      }
      int start = start(cells);
      System.arraycopy(from, offset, text, start, length);
      quoted[cells] = inQuotes;
      ends[cells++] = start + length;
    }

    @Override
    protected Boolean buildRecord() {
      return true;
    }

    @Override
    protected RecordType getRecordType() {
      return RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
      return cells;
    }

    @Override
    protected void setComment(char[] from, int offset, int length) {}

    @Override
    protected void setEmpty() {}
  }
}
