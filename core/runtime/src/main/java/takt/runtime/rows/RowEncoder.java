package takt.runtime.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.OutputSchema;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Envelope;
import takt.runtime.time.FiringOrigins;

/**
 * Turns one output's encoded records into blocks of rows, a column at a time. Runs no code of the
 * user's. Each record is led by two words, its offset and a header, and followed by its path.
 */
public final class RowEncoder {
  public static final int HEADER_WORDS = 2;

  // From the top, a header has the partition, the path's words, and in 32 bits the words in all.
  private static final int PATH_SHIFT = 32;
  private static final int PARTITION_SHIFT = 42;

  private final Output output;
  private final Semantics semantics;
  private final byte[] name;
  private final ColumnPacker packer = new ColumnPacker();
  private final List<byte[]> dictionary = new ArrayList<>();
  private final Places places = new Places();
  private long orderDigest;

  // One element for each row of the block.
  private int[] heads = {};
  private int[] bodies = {};
  private long[] values = {};
  private long[] nulls = {};
  private long[] digests = {};
  private int rows;

  public RowEncoder(Output output, Semantics semantics) {
    this.semantics = semantics;
    this.output = output;
    this.name = output.name().getBytes(UTF_8);
  }

  /** Ends the record whose {@link #HEADER_WORDS} start here, and gives it its origin. */
  public static void end(int start, int partition, long offset, Words path, Words records) {
    // A path has a word or two as a rule, which a bulk copy would take longer to set out on.
    for (int i = 0; i < path.size; i++) {
      records.add(path.array[i]);
    }
    records.array[start] = offset;
    records.array[start + 1] =
        (long) partition << PARTITION_SHIFT
            | (long) path.size << PATH_SHIFT
            | (records.size - start);
  }

  /** Encodes one record, for a caller that has few. */
  public void add(int partition, long offset, Words path, Object record, Words records) {
    int start = records.extend(HEADER_WORDS);
    output.codec().write(record, records);
    end(start, partition, offset, path, records);
  }

  /**
   * Writes all the records, and returns their digest.
   *
   * @param batch as readers count them
   * @param part see {@link Places#part}
   * @param out null if only the digest is wanted
   */
  public long write(long batch, long part, Words records, @Nullable ByteWriter out) {
    reserve(Math.min(RowFormat.MAX_ROWS, records.size / (HEADER_WORDS + 1)));
    long digest = 0;
    orderDigest = 0;
    for (int at = 0; at < records.size; ) {
      int count = 0;
      long headers = 0;
      for (; at < records.size && count < RowFormat.MAX_ROWS; at += (int) records.array[at + 1]) {
        heads[count++] = at + HEADER_WORDS;
        headers |= records.array[at + 1];
      }
      rows = count;
      places.clear(part);
      digest += writeBlock(batch, headers, records, out);
    }
    return digest;
  }

  /**
   * Tells in which order one call emitted the rows of the last {@link #write}, as their digest does
   * not. A block that is made again in another order must not stand in for a half published one.
   */
  public long orderDigest() {
    return orderDigest;
  }

  static int partition(long header) {
    return (int) (header >>> PARTITION_SHIFT);
  }

  static int pathWords(long header) {
    return (int) (header >>> PATH_SHIFT) & Envelope.MAX_PATH_WORDS;
  }

  private void reserve(int count) {
    if (heads.length < count) {
      int capacity = Math.min(RowFormat.MAX_ROWS, 2 * count);
      heads = new int[capacity];
      bodies = new int[capacity];
      values = new long[capacity];
      nulls = new long[capacity];
      digests = new long[capacity];
    }
  }

  /**
   * @param headers has every bit that some record's header has
   */
  private long writeBlock(long batch, long headers, Words records, @Nullable ByteWriter out) {
    boolean hasPlaces = Rule.ROWS_HAVE_PLACES.holdsIn(semantics);
    boolean hasPaths = hasPlaces && pathWords(headers) > 0;
    boolean hasFirings = partition(headers) > Envelope.MAX_PARTITION;
    if (hasPaths || (hasPlaces && out != null && (hasFirings || !output.withOrigin()))) {
      places.tightGather(records.array, heads, rows);
    }
    int start = out == null ? 0 : RowFormat.beginBlock(hasPlaces, name, rows, out);
    if (hasPlaces && out != null) {
      places.write(hiddenColumns(hasFirings), packer, out);
    }
    Arrays.fill(digests, 0, rows, RowFormat.hash(name));
    if (output.withOrigin()) {
      writeOrigins(batch, hasFirings, hasPaths, records.array, out);
    }
    // A reason may differ from one JVM to the next, so the digest of a reject ends here.
    boolean reject = output.name().equals(Output.REJECTS);
    long originDigest = reject ? sumOfDigests() : 0;
    writeFields(records, out);
    if (out != null) {
      RowFormat.endBlock(start, out);
    }
    if (hasPaths && !reject) {
      orderDigest += places.tightDigest(digests);
    }
    return reject ? originDigest : sumOfDigests();
  }

  /** What the columns that readers see do not say of the places. */
  private int hiddenColumns(boolean hasFirings) {
    boolean hidesOffsets = !output.withOrigin();
    for (int i = 0; hasFirings && i < rows; i++) {
      hidesOffsets |= hasTimeInPath(i);
    }
    return hidesOffsets ? Places.PARTITIONS | Places.OFFSETS : hasFirings ? Places.PARTITIONS : 0;
  }

  private boolean hasTimeInPath(int row) {
    return FiringOrigins.hasTimeInPath(places.partition(row), places.offset(row));
  }

  private long sumOfDigests() {
    long sum = 0;
    for (int i = 0; i < rows; i++) {
      sum += digests[i];
    }
    return sum;
  }

  private void writeOrigins(
      long batch, boolean hasFirings, boolean hasPaths, long[] words, @Nullable ByteWriter out) {
    Arrays.fill(values, 0, rows, batch);
    putNumbers(out);
    tightGather(words, -1, PARTITION_SHIFT, Long.SIZE - PARTITION_SHIFT, false);
    for (int i = 0; hasFirings && i < rows; i++) {
      values[i] = values[i] > Envelope.MAX_PARTITION ? -1 : values[i];
    }
    putNumbers(out);
    tightGather(words, -2, 0, Long.SIZE, false);
    for (int i = 0; hasFirings && hasPaths && i < rows; i++) {
      values[i] = hasTimeInPath(i) ? places.pathWord(i, FiringOrigins.TIME_WORD) : values[i];
    }
    putNumbers(out);
  }

  private void writeFields(Words records, @Nullable ByteWriter out) {
    Type type = output.codec().type;
    int headWords = type instanceof Type.Struct struct ? struct.headWords() : 0;
    for (int i = 0; i < rows; i++) {
      bodies[i] = heads[i] + headWords;
    }
    if (!(type instanceof Type.Struct struct)) {
      Arrays.fill(values, 0, rows, 1);
      writeBodies(type, 0, records, out);
      return;
    }
    for (Type.Field field : struct.fields()) {
      boolean signed =
          field.type() instanceof Type.Primitive primitive
              && primitive != Type.Primitive.BOOLEAN
              && primitive != Type.Primitive.CHAR;
      tightGather(records.array, field.word(), field.shift(), field.bits(), signed);
      if (field.hasBody()) {
        writeBodies(field.type(), field.nullWords(), records, out);
      } else if (field.type() instanceof Type.Choice choice) {
        writeChoices(choice, out);
      } else {
        for (int i = 0; field.type() == Type.Primitive.FLOAT && i < rows; i++) {
          values[i] = widen(Type.Primitive.FLOAT, values[i]);
        }
        putNumbers(out);
      }
    }
  }

  /**
   * A float becomes the double with the same shortest decimal, so that 19.99 stays 19.99. Jackson
   * finds the same digits on every JDK.
   */
  private long widen(Type.Primitive type, long raw) {
    if (type != Type.Primitive.FLOAT || !Rule.FLOATS_KEEP_THEIR_DIGITS.holdsIn(semantics)) {
      return type.widen(raw);
    }
    float value = Float.intBitsToFloat((int) raw);
    double sameDigits = NumberInput.parseDouble(NumberOutput.toString(value, true), true);
    return Double.doubleToLongBits((float) sameDigits == value ? sameDigits : value);
  }

  /** Copies some bits of each row's head to {@link #values}. */
  private void tightGather(long[] words, int word, int shift, int bits, boolean signed) {
    int up = Long.SIZE - shift - bits;
    int down = Long.SIZE - bits;
    long mask = signed ? -1 : -1L >>> down;
    for (int i = 0; i < rows; i++) {
      values[i] = words[heads[i] + word] << up >> down & mask;
    }
  }

  private void putNumbers(@Nullable ByteWriter out) {
    for (int i = 0; i < rows; i++) {
      digests[i] = RowFormat.fold(digests[i], values[i]);
    }
    putColumn(false, false, out);
  }

  private void writeChoices(Type.Choice choice, @Nullable ByteWriter out) {
    int[] idOfCode = new int[choice.names().size() + 1];
    long[] hashOfCode = new long[idOfCode.length];
    Arrays.fill(idOfCode, 1, idOfCode.length, -1);
    hashOfCode[0] = RowFormat.NULL;
    long anyNull = 0;
    for (int i = 0; i < rows; i++) {
      int code = (int) values[i];
      if (idOfCode[code] < 0) {
        idOfCode[code] = dictionary.size();
        hashOfCode[code] = addText(choice.names().get(code - 1));
      }
      nulls[i] = code == 0 ? 1 : 0;
      anyNull |= nulls[i];
      values[i] = idOfCode[code];
      digests[i] = RowFormat.fold(digests[i], hashOfCode[code]);
    }
    putColumn(anyNull != 0, true, out);
  }

  /** Reads each row's next body. On entry, {@link #values} says which rows have one. */
  private void writeBodies(Type type, int nullWords, Words records, @Nullable ByteWriter out) {
    boolean json = Output.shown(type) == OutputSchema.Type.JSON;
    Words in = new Words(records.array, 0, records.size);
    Map<String, Entry> entries = new HashMap<>(2 * rows);
    boolean anyNull = false;
    for (int i = 0; i < rows; i++) {
      in.at = bodies[i];
      nulls[i] = 1 - values[i];
      long digested = RowFormat.NULL;
      if (nulls[i] != 0) {
        anyNull = true;
        in.take(nullWords);
      } else if (type instanceof Type.Boxed boxed) {
        values[i] = widen(boxed.primitive(), in.next());
        digested = values[i];
      } else {
        Object tree = Objects.requireNonNull(Trees.read(type, in));
        Entry entry =
            entries.computeIfAbsent(
                json ? Trees.toJson(tree, semantics) : (String) tree,
                text -> new Entry(dictionary.size(), addText(text)));
        values[i] = entry.id();
        digested = entry.hash();
      }
      bodies[i] = in.at;
      digests[i] = RowFormat.fold(digests[i], digested);
    }
    putColumn(anyNull, !(type instanceof Type.Boxed), out);
  }

  private record Entry(int id, long hash) {}

  private long addText(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    dictionary.add(utf8);
    return RowFormat.hash(utf8);
  }

  private void putColumn(boolean anyNull, boolean text, @Nullable ByteWriter out) {
    if (out == null) {
      dictionary.clear();
      return;
    }
    out.putByte((anyNull ? RowFormat.HAS_NULLS : 0) | (text ? RowFormat.HAS_DICTIONARY : 0));
    if (anyNull) {
      packer.pack(nulls, 0, 1, rows, out);
    }
    packer.pack(values, 0, 1, rows, out);
    if (text) {
      out.putUnsigned(dictionary.size());
      dictionary.forEach(out::putBytes);
      dictionary.clear();
    }
  }
}
