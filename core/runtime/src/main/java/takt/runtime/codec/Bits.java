package takt.runtime.codec;

import org.jspecify.annotations.Nullable;

/**
 * A primitive's bits at the low end of a word, with zeros above. All NaNs get the same bits, since
 * machines differ in which one they produce. Generated codecs call these methods by name.
 */
final class Bits {
  private Bits() {}

  static long of(boolean value) {
    return value ? 1 : 0;
  }

  static long of(byte value) {
    return value & 0xFFL;
  }

  static long of(short value) {
    return value & 0xFFFFL;
  }

  static long of(char value) {
    return value;
  }

  static long of(int value) {
    return value & 0xFFFFFFFFL;
  }

  static long of(long value) {
    return value;
  }

  static long of(float value) {
    return of(Float.floatToIntBits(value));
  }

  static long of(double value) {
    return Double.doubleToLongBits(value);
  }

  static long presence(@Nullable Object value) {
    return value == null ? 0 : 1;
  }

  static boolean toBoolean(long bits) {
    return (bits & 1) != 0;
  }

  static byte toByte(long bits) {
    return (byte) bits;
  }

  static short toShort(long bits) {
    return (short) bits;
  }

  static char toChar(long bits) {
    return (char) bits;
  }

  static int toInt(long bits) {
    return (int) bits;
  }

  static long toLong(long bits) {
    return bits;
  }

  static float toFloat(long bits) {
    return Float.intBitsToFloat((int) bits);
  }

  static double toDouble(long bits) {
    return Double.longBitsToDouble(bits);
  }
}
