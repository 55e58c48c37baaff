package takt.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

/** One column of a block of rows, unpacked. It is reused for the next block. */
final class RowColumn {
  long[] values = {};
  long[] nulls = {};
  byte[][] dictionary = {};
  boolean hasNulls;
  boolean isText;

  boolean isNull(int row) {
    return hasNulls && nulls[row] != 0;
  }

  void readNulls(int count) {
    reserve(count);
    hasNulls = true;
    Arrays.fill(nulls, 0, count, 1);
    Arrays.fill(values, 0, count, 0);
  }

  /** Reads what follows a column's flags. */
  void read(int flags, ByteReader block, ColumnPacker packer, int count) {
    reserve(count);
    hasNulls = (flags & RowFormat.HAS_NULLS) != 0;
    isText = (flags & RowFormat.HAS_DICTIONARY) != 0;
    if (hasNulls) {
      packer.unpack(block, nulls, 0, 1, count);
    }
    packer.unpack(block, values, 0, 1, count);
    if (isText) {
      readDictionary(block, count);
    }
  }

  /** Gives the places what the block's second and third column say of them. */
  static void addOrigins(List<RowColumn> columns, Places places, ByteReader block) {
    if (places.lacksOrigins()) {
      if (columns.size() < 3) {
        throw block.damaged("a block has no origins, neither hidden nor shown");
      }
      places.takeOrigins(columns.get(1).values, columns.get(2).values);
    }
  }

  /** Writes one column of these rows. */
  static void write(List<RowBlock.Row> rows, int column, ColumnPacker packer, ByteWriter out) {
    long[] values = new long[rows.size()];
    long[] nulls = new long[rows.size()];
    IdentityHashMap<byte[], Integer> ids = new IdentityHashMap<>();
    List<byte[]> texts = new ArrayList<>();
    int flags = 0;
    for (int i = 0; i < values.length; i++) {
      RowColumn from = rows.get(i).block().columns().get(column);
      int row = rows.get(i).index();
      flags |= from.isText ? RowFormat.HAS_DICTIONARY : 0;
      if (from.isNull(row)) {
        flags |= RowFormat.HAS_NULLS;
        nulls[i] = 1;
      } else if (from.isText) {
        byte[] text = from.dictionary[(int) from.values[row]];
        values[i] = ids.computeIfAbsent(text, first -> texts.size());
        if (values[i] == texts.size()) {
          texts.add(text);
        }
      } else {
        values[i] = from.values[row];
      }
    }
    out.putByte(flags);
    if ((flags & RowFormat.HAS_NULLS) != 0) {
      packer.pack(nulls, 0, 1, nulls.length, out);
    }
    packer.pack(values, 0, 1, values.length, out);
    if ((flags & RowFormat.HAS_DICTIONARY) != 0) {
      out.putUnsigned(texts.size());
      texts.forEach(out::putBytes);
    }
  }

  private void reserve(int count) {
    if (values.length < count) {
      values = new long[count];
      nulls = new long[count];
    }
  }

  private void readDictionary(ByteReader block, int count) {
    dictionary = new byte[block.getCount(count)][];
    Arrays.setAll(dictionary, i -> block.getBytes());
    for (int i = 0; i < count; i++) {
      boolean known = values[i] >= 0 && values[i] < dictionary.length;
      if (!known && !isNull(i)) {
        throw block.damaged("a text is missing from its column's dictionary");
      }
    }
  }
}
