package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Output;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

/**
 * A cursor over one output's rows in any number of {@link StageResult#rows} joined end to end. It
 * passes over other outputs' rows, and needs no class of the job. For one thread; may be reused.
 *
 * <pre>{@code
 * reader.open(bytes);
 * while (reader.next()) {
 *   total += reader.getLong(4);
 * }
 * }</pre>
 */
public final class RowReader {
  private static final int ORIGIN_COLUMNS = 3;

  private final OutputSchema schema;
  private final byte[] name;
  private final long nameHash;
  private final int digestedColumns;
  private final RowColumn[] columns;
  private final ByteReader block = new ByteReader("output rows");
  private final ColumnPacker packer = new ColumnPacker();
  private @Nullable Places places;
  private boolean hasPlaces;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private int nextBlock;
  private int end;
  private int rows;
  private int row;
  private int written;

  public RowReader(OutputSchema schema) {
    this.schema = schema;
    name = schema.name().getBytes(UTF_8);
    nameHash = RowFormat.hash(name);
    digestedColumns = schema.name().equals(Output.REJECTS) ? ORIGIN_COLUMNS : Integer.MAX_VALUE;
    columns = new RowColumn[schema.columns().size()];
    Arrays.setAll(columns, i -> new RowColumn());
  }

  /** A reader that also unpacks the rows' {@link #places}. */
  public static RowReader withPlaces(OutputSchema schema) {
    RowReader reader = new RowReader(schema);
    reader.places = new Places();
    return reader;
  }

  /** Starts before the first row. The caller keeps the buffer, whose indexes stay as they are. */
  public RowReader open(ByteBuf bytes) {
    input = bytes;
    nextBlock = bytes.readerIndex();
    end = bytes.writerIndex();
    rows = 0;
    row = 0;
    return this;
  }

  public RowReader open(byte[] bytes) {
    return open(Unpooled.wrappedBuffer(bytes));
  }

  /** Moves to the next row, if there is one. May throw {@link DamagedDataException}. */
  public boolean next() {
    row++;
    while (row >= rows) {
      if (nextBlock == end) {
        return false;
      }
      readBlock();
    }
    return true;
  }

  /** How many columns the row's revision of the job had. Those after them are null. */
  public int writtenColumns() {
    return written;
  }

  /** Whether the row is of a revision with columns that the schema lacks. */
  public boolean hasUnknownColumns() {
    return block.remaining() > 0;
  }

  /**
   * The places of the row's block, among which it has its {@link #index}. Null unless the reader
   * was made {@link #withPlaces} and the block has them.
   */
  public @Nullable Places places() {
    return hasPlaces ? places : null;
  }

  public int index() {
    return row;
  }

  public boolean isNull(int column) {
    return columns[column].isNull(row);
  }

  /** The value of an {@code INTEGER} column that is not null. */
  public long getLong(int column) {
    return columns[column].values[row];
  }

  public double getDouble(int column) {
    return Double.longBitsToDouble(getLong(column));
  }

  public boolean getBoolean(int column) {
    return getLong(column) != 0;
  }

  /** The UTF-8 of a {@code TEXT} or {@code JSON} column that is not null. Do not change it. */
  public byte[] getUtf8(int column) {
    return columns[column].dictionary[(int) getLong(column)];
  }

  public String getText(int column) {
    return new String(getUtf8(column), UTF_8);
  }

  /** Any column's value, as a Long, Double, Boolean or String. */
  public @Nullable Object get(int column) {
    if (isNull(column)) {
      return null;
    }
    return switch (schema.columns().get(column).type()) {
      case INTEGER -> Long.valueOf(getLong(column));
      case DOUBLE -> Double.valueOf(getDouble(column));
      case BOOLEAN -> Boolean.valueOf(getBoolean(column));
      case TEXT, JSON -> getText(column);
    };
  }

  /** The row's share of its batch's digest. That of a reject covers only its origin. */
  public long digest() {
    long digest = nameHash;
    for (int i = 0; i < Math.min(written, digestedColumns); i++) {
      long value =
          isNull(i) ? RowFormat.NULL : columns[i].isText ? RowFormat.hash(getUtf8(i)) : getLong(i);
      digest = RowFormat.fold(digest, value);
    }
    return digest;
  }

  /** The whole row, as {@link #get} gives it. */
  public List<@Nullable Object> values() {
    List<@Nullable Object> values = new ArrayList<>(columns.length);
    for (int column = 0; column < columns.length; column++) {
      values.add(get(column));
    }
    return values;
  }

  byte[] outputName() {
    return name;
  }

  RowColumn column(int index) {
    return columns[index];
  }

  /** Shows a row of columns that a {@link RowTable} has filled. */
  void show(int index, int writtenColumns, boolean isPlaced) {
    row = index;
    written = writtenColumns;
    hasPlaces = isPlaced;
  }

  /** Says where the places are of the rows that it will {@link #show}. */
  void showFrom(Places all) {
    places = all;
  }

  /** Unpacks the output's next block, and returns its rows; 0 at the end. */
  int nextBlock() {
    row = rows;
    return next() ? rows : 0;
  }

  /** Passes over whole blocks with up to so many of the output's rows, and returns how many. */
  long skipBlocks(long mostRows) {
    long skipped = 0;
    while (skipped < mostRows && nextBlock < end) {
      int after = loadBlock(input, nextBlock, end, block);
      int count = Arrays.equals(block.getBytes(), name) ? block.getCount(RowFormat.MAX_ROWS) : 0;
      if (skipped + count > mostRows) {
        break;
      }
      skipped += count;
      nextBlock = after;
    }
    return skipped;
  }

  /** Loads what follows the header of the block at an index, and returns the index after it. */
  static int loadBlock(ByteBuf input, int at, int end, ByteReader block) {
    block.load(input, at, Math.min(RowFormat.HEADER_BYTES, end - at));
    int version = block.getByte();
    if (version != RowFormat.VERSION && version != RowFormat.VERSION_WITHOUT_PLACES) {
      throw block.damaged("format version " + version + " is unknown to this release");
    }
    long length = block.getLow(Integer.BYTES);
    int start = at + RowFormat.HEADER_BYTES;
    if (length > end - start) {
      throw block.damaged("a block of " + length + " bytes where " + (end - start) + " are left");
    }
    block.load(input, start, (int) length);
    return start + (int) length;
  }

  private void readBlock() {
    rows = 0;
    row = 0;
    hasPlaces = input.getByte(nextBlock) != RowFormat.VERSION_WITHOUT_PLACES;
    nextBlock = loadBlock(input, nextBlock, end, block);
    if (!Arrays.equals(block.getBytes(), name)) {
      return;
    }
    int count = block.getCount(RowFormat.MAX_ROWS);
    Places wanted = places();
    if (wanted != null) {
      wanted.read(block, packer, count);
    } else if (hasPlaces) {
      Places.skip(block);
    }
    for (int i = 0; i < columns.length; i++) {
      // The block's revision of the job may have had fewer columns than the reader knows, or more.
      if (i > 0 && block.remaining() == 0) {
        columns[i].readNulls(count);
      } else {
        columns[i].read(flagsOf(schema.columns().get(i).type()), block, packer, count);
        written = i + 1;
      }
    }
    if (wanted != null) {
      RowColumn.addOrigins(Arrays.asList(columns), wanted, block);
    }
    rows = count;
  }

  private int flagsOf(OutputSchema.Type type) {
    boolean text = type == OutputSchema.Type.TEXT || type == OutputSchema.Type.JSON;
    int flags = block.getByte();
    if ((flags & ~RowFormat.HAS_NULLS) != (text ? RowFormat.HAS_DICTIONARY : 0)) {
      throw block.damaged("a column is not of type " + type);
    }
    return flags;
  }
}
