package takt.runtime.codec;

import java.util.List;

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

  /** An enum. A constant's code is its ordinal plus one; null's is zero. */
  record Choice(List<String> names) implements Type {
    @Override
    public int words() {
      return 1;
    }
  }

  /** An {@code Instant} or a {@code BigDecimal}, which are text in JSON and in rows. */
  enum Spelled implements Type {
    INSTANT,
    DECIMAL;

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
            fields[i] = new Field(names.get(i), types.get(i), word, used, bits);
            used += bits;
          }
        }
      }
      int words = word + 1;
      for (Field field : fields) {
        if (field.hasBody() && words != VARIABLE) {
          words = field.type().words() == VARIABLE ? VARIABLE : words + field.type().words();
        }
      }
      return new Struct(List.of(fields), word + 1, words);
    }

    private static int headBits(Type type) {
      if (type instanceof Choice choice) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(choice.names().size() | 1);
      }
      return type instanceof Primitive primitive ? primitive.bits : 1;
    }
  }

  /** A field and its place in the head. */
  record Field(String name, Type type, int word, int shift, int bits) {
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
      return words[head + word] >>> shift & mask();
    }
  }
}
