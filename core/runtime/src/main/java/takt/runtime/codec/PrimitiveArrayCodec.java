package takt.runtime.codec;

import java.lang.reflect.Array;
import java.util.Arrays;

/** Encodes an array of primitives as its length, then as many elements to a word as fit. */
final class PrimitiveArrayCodec extends Codec {
  private final Type.Primitive element;
  private final Class<?> elementClass;

  PrimitiveArrayCodec(Type.Primitive element, Class<?> elementClass) {
    super(new Type.Sequence(element));
    this.element = element;
    this.elementClass = elementClass;
  }

  private int words(int count) {
    return (int) (((long) count * element.bits + 63) / 64);
  }

  @Override
  public void write(Object value, Words out) {
    int count = Array.getLength(value);
    out.add(count);
    if (value instanceof long[] longs) {
      out.add(longs, 0, count);
    } else if (value instanceof double[] doubles) {
      int start = out.extend(count);
      for (int i = 0; i < count; i++) {
        out.array[start + i] = Bits.of(doubles[i]);
      }
    } else {
      int start = out.addZeros(words(count));
      for (int i = 0; i < count; i++) {
        long bit = (long) i * element.bits;
        out.array[start + (int) (bit >>> 6)] |= narrow(value, i) << bit;
      }
    }
  }

  private long narrow(Object array, int i) {
    return switch (element) {
      case BOOLEAN -> Bits.of(((boolean[]) array)[i]);
      case BYTE -> Bits.of(((byte[]) array)[i]);
      case SHORT -> Bits.of(((short[]) array)[i]);
      case CHAR -> Bits.of(((char[]) array)[i]);
      case INT -> Bits.of(((int[]) array)[i]);
      default -> Bits.of(((float[]) array)[i]);
    };
  }

  @Override
  public Object read(Words in) {
    int count = in.checkCount(in.next(), element.bits);
    int start = in.take(words(count));
    if (element == Type.Primitive.LONG) {
      return Arrays.copyOfRange(in.array, start, start + count);
    }
    if (element == Type.Primitive.DOUBLE) {
      double[] doubles = new double[count];
      for (int i = 0; i < count; i++) {
        doubles[i] = Bits.toDouble(in.array[start + i]);
      }
      return doubles;
    }
    Object array = Array.newInstance(elementClass, count);
    for (int i = 0; i < count; i++) {
      long bit = (long) i * element.bits;
      setNarrow(array, i, in.array[start + (int) (bit >>> 6)] >>> bit);
    }
    return array;
  }

  private void setNarrow(Object array, int i, long bits) {
    switch (element) {
      case BOOLEAN -> ((boolean[]) array)[i] = Bits.toBoolean(bits);
      case BYTE -> ((byte[]) array)[i] = Bits.toByte(bits);
      case SHORT -> ((short[]) array)[i] = Bits.toShort(bits);
      case CHAR -> ((char[]) array)[i] = Bits.toChar(bits);
      case INT -> ((int[]) array)[i] = Bits.toInt(bits);
      default -> ((float[]) array)[i] = Bits.toFloat(bits);
    }
  }
}
