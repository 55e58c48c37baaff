package takt.runtime.codec;

import takt.runtime.codec.Type.Primitive;

/** Encodes keys so that {@code -0.0} is the same key as {@code 0.0}, at any depth. */
public final class KeyCodec extends Codec {
  private final Codec values;

  private KeyCodec(Codec values) {
    super(values.type);
    this.values = values;
  }

  /** The codec itself, if its values hold no floating-point number. */
  public static Codec of(Codec values) {
    return hasFloating(values.type) ? new KeyCodec(values) : values;
  }

  private static boolean hasFloating(Type type) {
    if (type instanceof Type.Struct struct) {
      return struct.fields().stream().anyMatch(field -> hasFloating(field.type()));
    } else if (type instanceof Type.Sequence sequence) {
      return hasFloating(sequence.element());
    } else if (type instanceof Type.Mapping map) {
      return hasFloating(map.value());
    } else if (type instanceof Type.Boxed boxed) {
      return boxed.primitive().isFloating();
    }
    return type instanceof Primitive primitive && primitive.isFloating();
  }

  @Override
  public void write(Object value, Words out) {
    int start = out.size;
    values.write(value, out);
    unsignZeros(type, new Words(out.array, start, out.size));
  }

  @Override
  public Object read(Words in) {
    return values.read(in);
  }

  /** Moves past one value. */
  public static void unsignZeros(Type type, Words key) {
    if (type instanceof Type.Struct struct) {
      int head = key.take(struct.headWords());
      for (Type.Field field : struct.fields()) {
        if (!field.hasBody()) {
          unsignZero(field.type(), key.array, head + field.word(), field.shift());
        } else if (field.get(key.array, head) != 0) {
          unsignZeros(field.type(), key);
        } else {
          key.take(field.nullWords());
        }
      }
    } else if (type instanceof Type.Sequence sequence) {
      unsignElements(sequence.element(), key);
    } else if (type instanceof Type.Mapping map) {
      unsignElements(map.key(), key);
      unsignElements(map.value(), key);
    } else if (type instanceof Type.Spelled spelled) {
      SpelledCodec.of(spelled).read(key);
    } else if (type instanceof Type.Text) {
      TextCodec.INSTANCE.read(key);
    } else {
      unsignZero(
          type instanceof Type.Boxed boxed ? boxed.primitive() : type, key.array, key.take(1), 0);
    }
  }

  private static void unsignElements(Type element, Words key) {
    int bits = element instanceof Primitive primitive ? primitive.bits : 1;
    int perWord = Long.SIZE / bits;
    long count = key.next();
    int word = 0;
    for (int i = 0; i < count; i++) {
      word = i % perWord == 0 ? key.take(1) : word;
      int shift = i % perWord * bits;
      if (element instanceof Primitive) {
        unsignZero(element, key.array, word, shift);
      } else if ((key.array[word] >>> shift & 1) != 0) {
        unsignZeros(element, key);
      }
    }
  }

  private static void unsignZero(Type type, long[] words, int word, int shift) {
    if (type instanceof Primitive number && number.isFloating()) {
      long mask = -1L >>> (Long.SIZE - number.bits) << shift;
      long sign = Long.highestOneBit(mask);
      if ((words[word] & mask) == sign) {
        words[word] ^= sign;
      }
    }
  }
}
