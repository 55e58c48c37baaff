package takt.runtime.codec;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a value holds, apart from any class. A type alone decides how the value is encoded. */
public sealed interface Type {
  /** The {@link #words} of a type whose values differ in size. */
  int VARIABLE = -1;

  /** The words that a value takes on its own, or {@link #VARIABLE}. */
  int words();

  enum Primitive implements Type {
    BOOLEAN(1),
    BYTE(8),
    SHORT(16),
    CHAR(16),
    INT(32),
    LONG(64),
    FLOAT(32),
    DOUBLE(64);

    public final int bits;

    Primitive(int bits) {
      this.bits = bits;
    }

    @Override
    public int words() {
      return 1;
    }

    public boolean isFloating() {
      return this == FLOAT || this == DOUBLE;
    }

    /** Turns the low {@link #bits} of a word into an integer's value, or a double's bits. */
    public long widen(long raw) {
      return switch (this) {
        case BOOLEAN -> raw & 1;
        case BYTE -> (byte) raw;
        case SHORT -> (short) raw;
        case CHAR -> (char) raw;
        case INT -> (int) raw;
        case FLOAT -> Double.doubleToLongBits(Float.intBitsToFloat((int) raw));
        case LONG, DOUBLE -> raw;
      };
    }
  }

  record Boxed(Primitive primitive) implements Type {
    @Override
    public int words() {
      return 1;
    }
  }

  record Text() implements Type {
    @Override
    public int words() {
      return VARIABLE;
    }
  }

  /**
   * An enum. A constant's code is its place among the names plus one; null's is zero.
   *
   * @param headBits its width in a record's head. In {@link KeyTypes} the codes may need more.
   */
  record Choice(List<String> names, int headBits) implements Type {
    public Choice(List<String> names) {
      this(names, bitsOf(names));
    }

    private static int bitsOf(List<String> names) {
      return Integer.SIZE - Integer.numberOfLeadingZeros(names.size() | 1);
    }

    boolean hasOutgrownItsBits() {
      return bitsOf(names) > headBits;
    }

    @Override
    public int words() {
      return 1;
    }
  }

  /** Classes that are text in JSON and in rows. */
  enum Spelled implements Type {
    INSTANT,
    DECIMAL,
    MESSAGE_KEY,
    HEADERS;

    @Override
    public int words() {
      return this == INSTANT ? 2 : VARIABLE;
    }
  }

  /** A map: the sequence of its keys in their natural order, then that of its values. */
  record Mapping(Type key, Type value) implements Type {
    @Override
    public int words() {
      return VARIABLE;
    }
  }

  /** An array or a list. */
  record Sequence(Type element) implements Type {
    @Override
    public int words() {
      return VARIABLE;
    }
  }

  /** A record: a head with some bits for each field, then the fields that have a body. */
  record Struct(List<Field> fields, int headWords, int words) implements Type {
    /** Lays out the head with the widest fields first, so that little space is lost. */
    public static Struct of(List<String> names, List<Type> types) {
      Field[] fields = new Field[names.size()];
      int word = 0;
      int used = 0;
      for (int bits = Long.SIZE; bits > 0; bits--) {
        for (int i = 0; i < fields.length; i++) {
          if (headBits(types.get(i)) == bits) {
            if (used + bits > Long.SIZE) {
              word++;
              used = 0;
            }
            fields[i] = new Field(names.get(i), types.get(i), word, used, bits, null);
            used += bits;
          }
        }
      }
      addHighBits(fields, word, used);
      int words = word + 1;
      for (Field field : fields) {
        if (field.hasBody() && words != VARIABLE) {
          words = field.type().words() == VARIABLE ? VARIABLE : words + field.type().words();
        }
      }
      return new Struct(List.of(fields), word + 1, words);
    }

    /**
     * Shares the free end of the head evenly among the enums, so that none moves when another
     * grows. Codes that fit their field leave those bits zero, as they were.
     */
    private static void addHighBits(Field[] fields, int lastWord, int used) {
      int enums = (int) Arrays.stream(fields).filter(f -> f.type() instanceof Choice).count();
      int share = (Long.SIZE - used) / Math.max(1, enums);
      int shift = used;
      for (int i = 0; i < fields.length; i++) {
        Field low = fields[i];
        if (!(low.type() instanceof Choice choice)) {
          continue;
        }
        if (Choice.bitsOf(choice.names()) > low.bits() + share) {
          throw new IllegalArgumentException(
              "has room for only %d constants in its field %s; keep to those"
                  .formatted((1L << (low.bits() + share)) - 1, low.name()));
        }
        if (choice.hasOutgrownItsBits()) {
          Field high = new Field(low.name(), choice, lastWord, shift, share, null);
          fields[i] = new Field(low.name(), choice, low.word(), low.shift(), low.bits(), high);
        }
        shift += share;
      }
    }

    private static int headBits(Type type) {
      if (type instanceof Choice choice) {
        return choice.headBits();
      }
      return type instanceof Primitive primitive ? primitive.bits : 1;
    }
  }

  /**
   * A field and its place in the head.
   *
   * @param high the place of the bits that an enum has beyond those, if any
   */
  record Field(String name, Type type, int word, int shift, int bits, @Nullable Field high) {
    /** If so, the head says only whether the field is there. */
    public boolean hasBody() {
      return !(type instanceof Primitive || type instanceof Choice);
    }

    /** The zeros that stand in for a null's body, so that a fixed size stays fixed. */
    public int nullWords() {
      return Math.max(0, type.words());
    }

    public long mask() {
      return -1L >>> (Long.SIZE - bits);
    }

    public long get(long[] words, int head) {
      long low = words[head + word] >>> shift & mask();
      return high == null ? low : low | high.get(words, head) << bits;
    }

    /** Sets the field in a head that has zeros in its place. */
    void put(long[] words, int head, long value) {
      words[head + word] |= (value & mask()) << shift;
      if (high != null) {
        high.put(words, head, value >>> bits);
      }
    }
  }
}
