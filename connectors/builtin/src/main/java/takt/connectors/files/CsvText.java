package takt.connectors.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import takt.api.connector.InputLostException;
import takt.api.connector.Semantics;
import takt.connectors.files.CsvRules.EmptyRows;
import takt.connectors.format.CsvSplitter;
import takt.connectors.format.DecodeException;

/** CSV that is held in memory, split into rows and cells by the rules of a file. For one thread. */
public final class CsvText {
  private final byte[] text;
  private final RecordScanner scanner;
  private final CsvSplitter splitter;
  private final Consumer<byte[]> beforeSplit;
  private byte[] header = new byte[0];
  private int rowStart;

  /**
   * @param emptyRowsMayBeRecords whether a row without any value is refused, and not skipped
   * @param beforeSplit gets each row before its cells are made, and may throw
   */
  public CsvText(
      byte[] text, char delimiter, boolean emptyRowsMayBeRecords, Consumer<byte[]> beforeSplit)
      throws IOException {
    this.beforeSplit = beforeSplit;
    this.text = text;
    scanner = scan(text, delimiter, emptyRowsMayBeRecords ? EmptyRows.READ : EmptyRows.SKIP);
    splitter = new CsvSplitter(delimiter);
  }

  private static RecordScanner scan(byte[] text, char delimiter, EmptyRows emptyRows)
      throws IOException {
    var scanner =
        new RecordScanner(
            "the text",
            from -> new ByteArrayInputStream(text, (int) from, text.length - (int) from),
            0,
            FileLayout.separatedBy(delimiter),
            Semantics.LATEST,
            CsvRules.DEFAULT.with(emptyRows),
            RecordScanner.Buffer.forAllOf(text.length));
    scanner.skipByteOrderMark();
    return scanner;
  }

  /**
   * The next row that is not blank, or no cells at the end.
   *
   * @throws DecodeException if the row is not UTF-8, its quotes are broken, or it is the header
   *     after a byte order mark
   */
  public List<CsvSplitter.Cell> next() throws IOException {
    if (!(header.length == 0 ? scanner.hasValue() : scanner.hasNext())) {
      return List.of();
    }
    rowStart = (int) scanner.position();
    if (!scanner.hasValue() || scanner.position() > rowStart) {
      throw new DecodeException(
          "a row without any value, which may be a record or a blank line; remove it, or send such records as JSON");
    }
    byte[] row;
    try {
      row = scanner.nextCopy();
    } catch (InputLostException mayBeRows) {
      throw new DecodeException(
          "a row with a quote that is closed only after lines that look like rows; remove a stray quote, or send such text as JSON");
    }
    if (header.length == 0) {
      header = row;
    } else if (RecordScanner.isMarkedHeader(row, 0, row.length, header)) {
      throw new DecodeException("the header once more");
    }
    beforeSplit.accept(row);
    return splitter.cellsOf(row);
  }

  /** The number of the line on which the last row starts, from 1. */
  public long line() {
    return new String(text, 0, rowStart + 1, ISO_8859_1).lines().count();
  }
}
