package takt.client;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes whole numbers in ASCII, eight digits at a time (journal/json-path.md). */
final class Digits {
  /** The room that {@link #write} needs. It may spoil what follows the number there. */
  static final int ROOM_BYTES = 20;

  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long ZEROS = 0x3030303030303030L;
  private static final long NINE_DIGITS = 100_000_000;

  private Digits() {}

  /** Returns the position after the number. */
  static int write(long value, byte[] to, int start) {
    if (value >= 0) {
      return unsigned(value, to, start);
    }
    to[start] = '-';
    // The least long has no positive twin, so the last digit is taken off first.
    int at = value <= -10 ? unsigned(-(value / 10), to, start + 1) : start + 1;
    to[at] = (byte) ('0' - value % 10);
    return at + 1;
  }

  private static int unsigned(long value, byte[] to, int start) {
    if (value < NINE_DIGITS) {
      return leading(value, to, start);
    }
    long high = value / NINE_DIGITS;
    int at =
        high < NINE_DIGITS
            ? leading(high, to, start)
            : padded(high % NINE_DIGITS, to, leading(high / NINE_DIGITS, to, start));
    return padded(value - high * NINE_DIGITS, to, at);
  }

  private static int leading(long value, byte[] to, int at) {
    long digits = eightDigits(value);
    int zeros = Long.numberOfTrailingZeros(digits | (1L << 56)) >>> 3;
    WORDS.set(to, at, (digits | ZEROS) >>> (Byte.SIZE * zeros));
    return at + Long.BYTES - zeros;
  }

  private static int padded(long value, byte[] to, int at) {
    WORDS.set(to, at, eightDigits(value) | ZEROS);
    return at + Long.BYTES;
  }

  /**
   * Splits into fours, then pairs, then digits, with the first in the lowest byte. Each product
   * divides all parts at once, by 100 and then by 10.
   */
  private static long eightDigits(long value) {
    long high = value / 10_000;
    long fours = high | ((value - high * 10_000) << 32);
    long hundreds = ((fours * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | ((fours - hundreds * 100) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | ((pairs - tens * 10) << 8);
  }
}
