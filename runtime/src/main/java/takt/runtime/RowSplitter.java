package takt.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

/**
 * Deals rows out to numbered sections, each of which is again a run of blocks. Rows that came in
 * many small blocks leave in few large ones, with their places. For one thread.
 */
public final class RowSplitter {
  /** So many values may wait in all sections together, however many there are. */
  private static final int MOST_OPEN_VALUES = 1 << 20;

  /** An open column counts as so many values more, for the objects that it is made of. */
  private static final int VALUES_A_COLUMN = 24;

  private final ColumnPacker packer = new ColumnPacker();
  private final @Nullable Section[] sections;
  private long openValues;
  private long sizeBytes;

  public RowSplitter(int count) {
    sections = new Section[count];
  }

  /** Copies the row of a reader that was made {@link RowReader#withPlaces}. */
  public void add(int section, RowReader row) {
    Section to = sections[section];
    if (to == null) {
      to = new Section();
      sections[section] = to;
    }
    to.add(row);
    if (openValues > MOST_OPEN_VALUES) {
      endBlocks();
    }
  }

  /** What it has packed so far, and the texts that wait to be packed. */
  public long sizeBytes() {
    return sizeBytes;
  }

  /** The sections that have rows. */
  public SortedMap<Integer, byte[]> finish() {
    endBlocks();
    SortedMap<Integer, byte[]> all = new TreeMap<>();
    for (int i = 0; i < sections.length; i++) {
      Section section = sections[i];
      if (section != null) {
        all.put(i, section.out.toArray());
      }
    }
    return all;
  }

  private void endBlocks() {
    for (Section section : sections) {
      if (section != null) {
        section.endBlock();
      }
    }
  }

  private final class Section {
    final ByteWriter out = new ByteWriter();
    final Places places = new Places();
    byte[] output = {};
    Column[] columns = {};
    boolean hasPlaces;
    int count;
    long textBytes;

    void add(RowReader row) {
      Places its = row.places();
      if (count == 0 || count == RowFormat.MAX_ROWS || !isLike(row, its)) {
        endBlock();
        output = row.outputName();
        hasPlaces = its != null;
        places.clear(its == null ? 0 : its.part());
        columns = new Column[row.writtenColumns()];
        Arrays.setAll(columns, i -> new Column(row.column(i).isText));
        openValues += (long) VALUES_A_COLUMN * columns.length;
      }
      if (its != null) {
        places.add(its, row.index());
        openValues += its.pathWords(row.index());
      }
      for (int i = 0; i < columns.length; i++) {
        int added = columns[i].add(count, row.column(i), row.index());
        textBytes += added;
        sizeBytes += added;
      }
      count++;
      openValues += columns.length;
    }

    boolean isLike(RowReader row, @Nullable Places its) {
      return Arrays.equals(output, row.outputName())
          && columns.length == row.writtenColumns()
          && (its == null ? !hasPlaces : hasPlaces && its.part() == places.part());
    }

    void endBlock() {
      if (count == 0) {
        return;
      }
      int before = out.size();
      int start = RowFormat.beginBlock(hasPlaces, output, count, out);
      if (hasPlaces) {
        places.write(packer, out);
      }
      for (Column column : columns) {
        column.write(count, packer, out);
      }
      RowFormat.endBlock(start, out);
      sizeBytes += out.size() - before - textBytes;
      for (int row = 0; row < count; row++) {
        openValues -= columns.length + (hasPlaces ? places.pathWords(row) : 0);
      }
      openValues -= (long) VALUES_A_COLUMN * columns.length;
      columns = new Column[0];
      textBytes = 0;
      count = 0;
    }
  }

  private static final class Column {
    final @Nullable Map<byte[], Integer> ids;
    final List<byte[]> texts = new ArrayList<>();
    long[] values = new long[8];
    long @Nullable [] nulls;

    Column(boolean isText) {
      ids = isText ? new IdentityHashMap<>(2) : null;
    }

    /** Returns the bytes of text that the dictionary has gained. */
    int add(int at, RowColumn from, int row) {
      if (at == values.length) {
        values = Arrays.copyOf(values, 2 * at);
        nulls = nulls == null ? null : Arrays.copyOf(nulls, 2 * at);
      }
      if (from.isNull(row)) {
        nulls = nulls == null ? new long[values.length] : nulls;
        nulls[at] = 1;
      } else if (ids == null) {
        values[at] = from.values[row];
      } else {
        byte[] text = from.dictionary[(int) from.values[row]];
        Integer known = ids.putIfAbsent(text, texts.size());
        values[at] = known == null ? texts.size() : known;
        if (known == null) {
          texts.add(text);
          return text.length;
        }
      }
      return 0;
    }

    void write(int count, ColumnPacker packer, ByteWriter out) {
      out.putByte(
          (nulls == null ? 0 : RowFormat.HAS_NULLS) | (ids == null ? 0 : RowFormat.HAS_DICTIONARY));
      if (nulls != null) {
        packer.pack(nulls, 0, 1, count, out);
      }
      packer.pack(values, 0, 1, count, out);
      if (ids != null) {
        out.putUnsigned(texts.size());
        texts.forEach(out::putBytes);
      }
    }
  }
}
