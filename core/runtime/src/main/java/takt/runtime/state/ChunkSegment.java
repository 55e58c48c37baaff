package takt.runtime.state;

import org.jspecify.annotations.Nullable;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Trees;
import takt.runtime.codec.TrimmedWords;
import takt.runtime.codec.Type;
import takt.runtime.codec.WordLoops;
import takt.runtime.codec.Words;

/**
 * Some entries on their way into a chunk or out of one. Each word of fixed place is packed as a
 * column. Keys and values of variable size leave their lengths there, and follow as a tail.
 */
final class ChunkSegment {
  static final int MAX_ENTRIES = 1024;
  private static final int FULL_WORDS = 1 << 14;

  /** Takes entries. The views are valid only during the call. */
  interface Visitor {
    /**
     * @param value null for a key that was cleared
     */
    void entry(long batch, Words key, @Nullable Words value);
  }

  private final int keyWords;
  private final int valueWords;
  private final int stride;
  private final WordLoops loops;
  private final Words columns = new Words();
  private final Words tail = new Words();

  /** Either size may be {@link Type#VARIABLE}. */
  ChunkSegment(int keyWords, int valueWords) {
    this.keyWords = keyWords;
    this.valueWords = valueWords;
    this.stride = 1 + Math.max(1, keyWords) + Math.max(1, valueWords);
    loops = WordLoops.of(stride);
  }

  long memoryBytes() {
    return (long) Long.BYTES * (columns.array.length + tail.array.length);
  }

  boolean isFull() {
    return columns.size == MAX_ENTRIES * stride || columns.size + tail.size >= FULL_WORDS;
  }

  int words() {
    return columns.size + tail.size;
  }

  void add(long batch, Words key, @Nullable Words value) {
    columns.add(2 * batch + (value == null ? 1 : 0));
    addPart(key, keyWords);
    if (value == null) {
      columns.addZeros(Math.max(1, valueWords));
    } else {
      addPart(value, valueWords);
    }
  }

  /** Adds an entry that is not cleared, and whose key and value lie right after its stamp. */
  void addWhole(long batch, long[] slab, int entry) {
    int at = columns.extend(stride);
    loops.copy(slab, entry, columns.array, at, stride);
    columns.array[at] = 2 * batch;
  }

  private void addPart(Words part, int fixedWords) {
    if (fixedWords == Type.VARIABLE) {
      columns.add(part.size - part.at);
      tail.add(part.array, part.at, part.size - part.at);
    } else {
      columns.add(part.array, part.at, fixedWords);
    }
  }

  /** Writes the entries, if there are any, and forgets them. */
  void flush(ColumnPacker packer, ByteWriter out) {
    int count = columns.size / stride;
    if (count == 0) {
      return;
    }
    out.putUnsigned(count);
    for (int column = 0; column < stride; column++) {
      packer.pack(columns.array, column, stride, count, out);
    }
    TrimmedWords.write(tail, out);
    columns.clear();
    tail.clearAndTrim();
  }

  /** Reads the rest of a chunk, and turns its values from the stored type into the present one. */
  static void readAll(
      ByteReader chunk, int keyWords, StoreShape stored, Type present, Visitor visitor) {
    Type older = Shapes.parse(stored.value());
    Visitor migrating = migrating(older, present, visitor);
    ChunkSegment segment = new ChunkSegment(keyWords, older.words());
    ColumnPacker packer = new ColumnPacker();
    while (chunk.remaining() > 0) {
      segment.read(packer, chunk);
      segment.visit(chunk, migrating);
    }
  }

  static Visitor migrating(Type older, Type present, Visitor visitor) {
    if (older.equals(present)) {
      return visitor;
    }
    Words migrated = new Words();
    return (batch, key, value) -> {
      migrated.clear();
      if (value != null) {
        Trees.migrate(older, value, present, migrated);
      }
      visitor.entry(batch, key, value == null ? null : migrated);
    };
  }

  private void read(ColumnPacker packer, ByteReader in) {
    int count = in.getCount(MAX_ENTRIES);
    columns.clear();
    columns.extend(count * stride);
    for (int column = 0; column < stride; column++) {
      packer.unpack(in, columns.array, column, stride, count);
    }
    TrimmedWords.read(in, tail);
  }

  private void visit(ByteReader in, Visitor visitor) {
    while (columns.at < columns.size) {
      long stamp = columns.next();
      boolean cleared = (stamp & 1) != 0;
      Words key = nextPart(keyWords);
      Words value = nextPart(valueWords);
      if (stamp < 0 || key.at == key.size || (value.at == value.size && !cleared)) {
        throw in.damaged("an entry lacks its batch, key or value");
      }
      visitor.entry(stamp >>> 1, key, cleared ? null : value);
    }
  }

  private Words nextPart(int fixedWords) {
    Words from = fixedWords == Type.VARIABLE ? tail : columns;
    int start = from.take(fixedWords == Type.VARIABLE ? (int) columns.next() : fixedWords);
    return new Words(from.array, start, from.at);
  }
}
