package takt.connectors.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;

/** Decodes one CSV record. A cell for an array, a list or a nested record holds JSON. */
public final class CsvDecoder<T> implements Decoder<T> {
  private static final int MAX_COLUMNS_SHOWN = 12;

  private final Class<T> type;
  private final RecordShape shape;
  private final CsvSplitter cells;
  private final PlainText plain = new PlainText();
  private final char delimiter;
  private final int columns;

  /** The column of each field, or -1. */
  private final int[] columnOf;

  /** The field of each column, or -1. */
  private final int[] fieldOf;

  private CsvDecoder(
      Class<T> type, RecordShape shape, char delimiter, int columns, int[] columnOf) {
    this.type = type;
    this.shape = shape;
    this.delimiter = delimiter;
    this.columns = columns;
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

  static <T> CsvDecoder<T> inComponentOrder(Class<T> type, Set<String> optionalFields) {
    RecordShape shape = new RecordShape(type, optionalFields);
    int[] columnOf = IntStream.range(0, shape.size()).toArray();
    return new CsvDecoder<>(type, shape, ',', shape.size(), columnOf);
  }

  /**
   * Makes a decoder that finds its columns by a header line, whatever their order, letter case and
   * padding. A space in a name counts as an underscore.
   *
   * @throws DecodeException if the header is not CSV, or lacks or repeats a needed column
   */
  public static <T> CsvDecoder<T> withHeader(
      Class<T> type, Set<String> optionalFields, byte[] header, char delimiter)
      throws DecodeException {
    RecordShape shape = new RecordShape(type, optionalFields);
    CsvSplitter cells = new CsvSplitter(delimiter);
    int columns = cells.split(header, 0, header.length);
    List<String> names = new ArrayList<>();
    for (int column = 0; column < columns; column++) {
      int start = cells.trimmedStart(column);
      String name = new String(cells.text(), start, cells.trimmedEnd(column, start) - start);
      names.add(name.toLowerCase(Locale.ROOT).replace(' ', '_'));
    }
    int[] columnOf = new int[shape.size()];
    Arrays.setAll(columnOf, field -> names.indexOf(shape.field(field).name()));
    List<String> missing = new ArrayList<>();
    for (int i = 0; i < columnOf.length; i++) {
      RecordShape.Field field = shape.field(i);
      if (columnOf[i] != names.lastIndexOf(field.name())) {
        throw new DecodeException("the column " + field.name() + " appears twice");
      }
      if (columnOf[i] < 0 && field.required()) {
        missing.add(field.name());
      }
    }
    if (!missing.isEmpty()) {
      throw new DecodeException(
          "no column named " + String.join(", ", missing) + " among " + shown(names));
    }
    return new CsvDecoder<>(type, shape, delimiter, columns, columnOf);
  }

  private static String shown(List<String> names) {
    List<String> first =
        names.stream().limit(MAX_COLUMNS_SHOWN).map(DecodeException::quoted).toList();
    return String.join(", ", first) + (names.size() > first.size() ? ", ..." : "");
  }

  @Override
  public T decode(byte[] bytes, int start, int length) throws IOException {
    plain.open(bytes, start, length);
    @Nullable Object[] values = new Object[columnOf.length];
    return readPlain(values) ? type.cast(shape.make(values)) : parse(bytes, start, length);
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
    for (int surplus = columns; surplus < count; surplus++) {
      // A stray delimiter, as in 1,234, has moved the values after it to the wrong columns.
      if (cells.trimmedStart(surplus) < cells.end(surplus)) {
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
        if (!field.optional()) {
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
