package takt.connectors.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;
import takt.api.connector.SourceContext;
import takt.api.migrations.Rule;

/** Decodes one CSV record. A cell for an array, a list or a nested record holds JSON. */
public final class CsvDecoder<T> implements Decoder<T> {
  private final Class<T> type;
  private final RecordShape shape;
  private final CsvSplitter cells;
  private final PlainText plain = new PlainText();
  private final char delimiter;
  private final int columns;

  /** A row with fewer cells is torn. */
  private final int leastCells;

  private final CsvWidth width;

  /** The column of each field, or -1. */
  private final int[] columnOf;

  /** The field of each column, or -1. */
  private final int[] fieldOf;

  private CsvDecoder(
      Class<T> type,
      RecordShape shape,
      char delimiter,
      int columns,
      int leastCells,
      CsvWidth width,
      int[] columnOf) {
    this.type = type;
    this.shape = shape;
    this.delimiter = delimiter;
    this.columns = columns;
    this.leastCells = leastCells;
    this.width = width;
    this.columnOf = columnOf;
    cells = new CsvSplitter(delimiter);
    fieldOf = new int[columns];
    Arrays.fill(fieldOf, -1);
    for (int field = 0; field < columnOf.length; field++) {
      if (columnOf[field] >= 0) {
        fieldOf[columnOf[field]] = field;
      }
    }
  }

  /** Without a header, a record may leave out optional fields at its end. */
  static <T> CsvDecoder<T> inComponentOrder(Class<T> type, RecordShape shape) {
    int[] columnOf = IntStream.range(0, shape.size()).toArray();
    CsvWidth width = new CsvWidth(shape.size(), shape.names().fields(), shape::isLenient, columnOf);
    return new CsvDecoder<>(type, shape, ',', shape.size(), 0, width, columnOf);
  }

  /**
   * Makes a decoder that finds its columns by a header line, in any order.
   *
   * @param spareCells how many empty cells the rows are declared to end with
   * @throws DecodeException if the header is not CSV, or lacks or repeats a needed column
   */
  public static <T> CsvDecoder<T> withHeader(
      Class<T> type, SourceContext job, byte[] header, char delimiter, int spareCells)
      throws IOException {
    return withHeader(type, job, header, delimiter, spareCells, null);
  }

  /**
   * The same, with the spare cells that the first rows show.
   *
   * @param rows those after the header, of which the first few are read at once
   */
  public static <T> CsvDecoder<T> withHeader(
      Class<T> type, SourceContext job, byte[] header, char delimiter, CsvWidth.Rows rows)
      throws IOException {
    return withHeader(type, job, header, delimiter, 0, rows);
  }

  private static <T> CsvDecoder<T> withHeader(
      Class<T> type,
      SourceContext job,
      byte[] header,
      char delimiter,
      int spareCells,
      CsvWidth.@Nullable Rows rows)
      throws IOException {
    RecordShape shape = new RecordShape(type, job.optionalFields(), job.semantics());
    List<String> names = new ArrayList<>();
    CsvSplitter splitter = new CsvSplitter(delimiter);
    splitter.cellsOf(header).forEach(cell -> names.add(cell.trimmed()));
    int columns = names.size();
    if (!Rule.SIMILAR_NAMES_MATCH.holdsIn(job.semantics())) {
      names.replaceAll(name -> name.toLowerCase(Locale.ROOT).replace(' ', '_'));
      int[] columnOf = new int[shape.size()];
      Arrays.setAll(columnOf, field -> names.indexOf(shape.field(field).name()));
      return new CsvDecoder<>(
          type,
          shape,
          delimiter,
          columns,
          0,
          new CsvWidth(columns, shape.names().fields(), shape::isLenient, columnOf),
          columnOf);
    }
    int[] columnOf = shape.names().columns(names);
    List<InputField> fields = shape.names().fields();
    CsvWidth width =
        rows == null
            ? CsvWidth.declared(columns, fields, shape::isLenient, columnOf, spareCells)
            : new CsvWidth(names, fields, shape::isLenient, columnOf, rows, splitter);
    return new CsvDecoder<>(
        type, shape, delimiter, columns, FieldNames.namedWidth(names), width, columnOf);
  }

  /** Whether a field of the job's records can hold a fraction. */
  public static boolean readsFractions(SourceContext job) {
    RecordShape shape = new RecordShape(job.recordType(), job.optionalFields(), job.semantics());
    return IntStream.range(0, shape.size()).anyMatch(field -> isFraction(shape, field));
  }

  private static boolean isFraction(RecordShape shape, int field) {
    return shape.field(field).type() instanceof Scalar scalar
        && scalar.isNumber()
        && !scalar.isWhole();
  }

  /** Shows the numbers of a row to the marks. */
  public void showNumbers(byte[] row, DecimalMarks marks) throws IOException {
    try {
      marks.see(cells.cellsOf(row), columnOf, field -> isFraction(shape, field));
    } catch (DecodeException expected) {
      // It is rejected when it is read.
    }
  }

  @Override
  public T decode(byte[] bytes, int start, int length) throws IOException {
    int mark =
        Rule.CSV_VALUES_MAY_HAVE_A_MARK.holdsIn(shape.semantics())
            ? ByteOrderMark.lengthAt(bytes, start, length)
            : 0;
    plain.open(bytes, start + mark, length - mark);
    @Nullable Object[] values = new Object[columnOf.length];
    return readPlain(values)
        ? type.cast(shape.make(values))
        : parse(bytes, start + mark, length - mark);
  }

  /** Says whether the record has every column, and each holds {@link PlainText}. */
  private boolean readPlain(@Nullable Object[] values) {
    for (int column = 0; column < columns; column++) {
      if (column > 0 && !plain.skip(delimiter)) {
        return false;
      }
      int field = fieldOf[column];
      if (field < 0 ? !skipCell() : !readCell(field, values)) {
        return false;
      }
    }
    return plain.isAtEnd();
  }

  private boolean skipCell() {
    if (plain.isAt('"')) {
      return plain.skipQuoted();
    }
    plain.skipBare(delimiter);
    return true;
  }

  private boolean readCell(int index, @Nullable Object[] values) {
    RecordShape.Field field = shape.field(index);
    if (plain.isAtEnd() || plain.isAt(delimiter)) {
      return !field.required();
    }
    if (field.type() instanceof Scalar scalar) {
      values[index] =
          scalar.isWhole() || plain.isAt('"') ? plain.value(scalar) : plain.bare(scalar, delimiter);
    }
    return values[index] != null;
  }

  /** Decodes any record, plain or not. */
  T parse(byte[] bytes, int start, int length) throws IOException {
    int count = cells.split(bytes, start, length);
    if (count < leastCells) {
      throw new DecodeException(
          count + " values for " + leastCells + " columns; the row is cut off");
    }
    boolean isTooWide =
        shape.semantics().isStrict()
            && !width.admitsAll(count)
            && !width.admits(cells.cellsOf(Arrays.copyOfRange(bytes, start, start + length)));
    for (int surplus = columns; surplus < count; surplus++) {
      // A stray delimiter, as in 1,234, has moved the values after it to the wrong columns.
      if (isTooWide || cells.trimmedStart(surplus) < cells.end(surplus)) {
        throw new DecodeException(count + " values for " + columns + " columns");
      }
    }
    @Nullable Object[] values = new Object[columnOf.length];
    for (int i = 0; i < values.length; i++) {
      int column = columnOf[i];
      if (column < 0 || column >= count) {
        continue;
      }
      RecordShape.Field field = shape.field(i);
      try {
        values[i] = value(field, column);
      } catch (DecodeException e) {
        if (!field.lenient()) {
          throw e.in(field.name());
        }
      }
    }
    return type.cast(shape.make(values));
  }

  private @Nullable Object value(RecordShape.Field field, int column) throws IOException {
    boolean isString = field.type().javaClass() == String.class;
    if (isString && cells.quoted(column)) {
      return new String(cells.text(), cells.start(column), cells.end(column) - cells.start(column));
    }
    int start = cells.trimmedStart(column);
    int end = cells.trimmedEnd(column, start);
    if (start == end) {
      return isString && field.required() ? "" : null;
    }
    return field.type() instanceof Scalar scalar
        ? scalar.parse(cells.text(), start, end)
        : JsonValues.parse(field.type(), cells.text(), start, end);
  }
}
