package takt.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.RowFormat;

/** Fills one column of a {@link RowTable} from blocks, and packs any of its rows. */
final class TableColumn {
  /** A text is looked for among so many first ones, so that blocks share an enum's names. */
  private static final int SHARED_TEXTS = 16;

  private final RowColumn all;
  private final long[] scratch;
  private final boolean isText;
  private final List<byte[]> written = new ArrayList<>();

  /** For each text, where it may be among those of the block that is being written. */
  private int[] writtenAt = {};

  private int texts;

  TableColumn(OutputSchema.Type type, RowColumn all, long[] scratch) {
    this.all = all;
    this.scratch = scratch;
    isText = type == OutputSchema.Type.TEXT || type == OutputSchema.Type.JSON;
    all.isText = isText;
  }

  boolean isText() {
    return isText;
  }

  /** Returns the bytes of the rows' texts, with each counted as often as it occurs. */
  long add(int at, RowColumn from, int count) {
    if (all.values.length < at + count) {
      all.values = Arrays.copyOf(all.values, Math.max(at + count, 2 * at));
    }
    System.arraycopy(from.values, 0, all.values, at, count);
    if (all.hasNulls || from.hasNulls) {
      if (all.nulls.length < at + count) {
        all.nulls = Arrays.copyOf(all.nulls, all.values.length);
      }
      Arrays.fill(all.nulls, all.hasNulls ? at : 0, at + count, 0);
      if (from.hasNulls) {
        System.arraycopy(from.nulls, 0, all.nulls, at, count);
      }
      all.hasNulls = true;
    }
    return isText ? addTexts(at, from.dictionary, count) : 0;
  }

  int textBytes(int row) {
    return all.isNull(row) ? 0 : all.dictionary[(int) all.values[row]].length;
  }

  void write(int[] rows, int from, int count, ColumnPacker packer, ByteWriter out) {
    out.putByte((all.hasNulls ? RowFormat.HAS_NULLS : 0) | (isText ? RowFormat.HAS_DICTIONARY : 0));
    if (all.hasNulls) {
      gather(all.nulls, rows, from, count);
      packer.pack(scratch, 0, 1, count, out);
    }
    gather(all.values, rows, from, count);
    for (int i = 0; isText && i < count; i++) {
      scratch[i] = all.isNull(rows[from + i]) ? 0 : writtenId((int) scratch[i]);
    }
    packer.pack(scratch, 0, 1, count, out);
    if (isText) {
      out.putUnsigned(written.size());
      written.forEach(out::putBytes);
      written.clear();
    }
  }

  void clear() {
    all.hasNulls = false;
    Arrays.fill(all.dictionary, 0, texts, null);
    texts = 0;
  }

  private long addTexts(int at, byte[][] dictionary, int count) {
    if (all.dictionary.length < texts + dictionary.length) {
      int capacity = Math.max(texts + dictionary.length, 2 * texts);
      all.dictionary = Arrays.copyOf(all.dictionary, capacity);
      writtenAt = new int[capacity];
    }
    int shared = dictionary.length <= SHARED_TEXTS ? Math.min(texts, SHARED_TEXTS) : 0;
    int[] ids = new int[dictionary.length];
    Arrays.setAll(ids, i -> idOf(dictionary[i], shared));
    long bytes = 0;
    for (int row = at; row < at + count; row++) {
      if (!all.isNull(row)) {
        bytes += dictionary[(int) all.values[row]].length;
        all.values[row] = ids[(int) all.values[row]];
      }
    }
    return bytes;
  }

  private int idOf(byte[] text, int shared) {
    for (int id = 0; id < shared; id++) {
      if (Arrays.equals(all.dictionary[id], text)) {
        return id;
      }
    }
    all.dictionary[texts] = text;
    return texts++;
  }

  private int writtenId(int id) {
    byte[] text = all.dictionary[id];
    if (writtenAt[id] >= written.size() || !Arrays.equals(written.get(writtenAt[id]), text)) {
      writtenAt[id] = written.size();
      written.add(text);
    }
    return writtenAt[id];
  }

  private void gather(long[] values, int[] rows, int from, int count) {
    for (int i = 0; i < count; i++) {
      scratch[i] = values[rows[from + i]];
    }
  }
}
