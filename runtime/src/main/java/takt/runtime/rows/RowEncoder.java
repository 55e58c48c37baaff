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
import takt.runtime.OutputSchema;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * Turns one output's encoded records into blocks of rows, a column at a time. Runs no code of the
 * user's. Each record is led by two words: its offset, and its {@link #header}.
 */
public final class RowEncoder {
  public static final int HEADER_WORDS = 2;

  private final Output output;
  private final Semantics semantics;
  private final byte[] name;
  private final ColumnPacker packer = new ColumnPacker();
  private final List<byte[]> dictionary = new ArrayList<>();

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

  /**
   * @param words the record's size with its two leading words
   */
  public static long header(int partition, int words) {
    return (long) partition << 32 | words;
  }

  /** Encodes one record, for a caller that has few. */
  public void add(int partition, long offset, Object record, Words records) {
    int start = records.extend(HEADER_WORDS);
    output.codec().write(record, records);
    records.array[start] = offset;
    records.array[start + 1] = header(partition, records.size - start);
  }

  /**
   * Writes all the records, and returns their digest.
   *
   * @param out null if only the digest is wanted
   */
  public long write(long batch, Words records, @Nullable ByteWriter out) {
    reserve(Math.min(RowFormat.MAX_ROWS, records.size / (HEADER_WORDS + 1)));
    long digest = 0;
    for (int at = 0; at < records.size; ) {
      int count = 0;
      for (; at < records.size && count < RowFormat.MAX_ROWS; at += (int) records.array[at + 1]) {
        heads[count++] = at + HEADER_WORDS;
      }
      rows = count;
      digest += writeBlock(batch, records, out);
    }
    return digest;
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

  private long writeBlock(long batch, Words records, @Nullable ByteWriter out) {
    int start = out == null ? 0 : beginBlock(out);
    Arrays.fill(digests, 0, rows, RowFormat.hash(name));
    if (output.withOrigin()) {
      writeOrigins(batch, records.array, out);
    }
    // A reason may differ from one JVM to the next, so the digest of a reject ends here.
    boolean reject = output.name().equals(Output.REJECTS);
    long originDigest = reject ? sumOfDigests() : 0;
    writeFields(records, out);
    if (out != null) {
      out.setInt(start - Integer.BYTES, out.size() - start);
    }
    return reject ? originDigest : sumOfDigests();
  }

  /** Returns where the bytes start that the block's length covers. */
  private int beginBlock(ByteWriter out) {
    out.putByte(RowFormat.VERSION);
    out.putLow(0, Integer.BYTES);
    int start = out.size();
    out.putBytes(name);
    out.putUnsigned(rows);
    return start;
  }

  private long sumOfDigests() {
    long sum = 0;
    for (int i = 0; i < rows; i++) {
      sum += digests[i];
    }
    return sum;
  }

  private void writeOrigins(long batch, long[] words, @Nullable ByteWriter out) {
    Arrays.fill(values, 0, rows, batch);
    putNumbers(out);
    tightGather(words, -1, 32, 32, true);
    putNumbers(out);
    tightGather(words, -2, 0, Long.SIZE, false);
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
    if (type != Type.Primitive.FLOAT || semantics == Semantics.V1) {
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
