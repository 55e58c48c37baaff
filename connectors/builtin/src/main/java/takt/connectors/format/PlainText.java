package takt.connectors.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.io.NumberInput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A cursor that reads values straight from a record's bytes, if they are written the usual way:
 * numbers as JSON has them, and text in printable ASCII with no escapes. That is several times
 * quicker than a parser. It judges nothing: on any other bytes it gives up, and the decoder hands
 * the whole record to the parser, which has the last word and all the messages.
 *
 * <p>It takes eight bytes at a time, so that a value's length costs no wrongly predicted branch.
 */
class PlainText {
  /** Below any length that a parser refuses in a number, a name or a cell. */
  static final int MAX_TOKEN_BYTES = 900;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = EACH_BYTE << 7;
  static final int MAX_DIGITS = 19;

  /** A double holds so many digits exactly, and a division of two such numbers rounds once. */
  private static final int EXACT_DIGITS = 15;

  static final long[] TENS = new long[EXACT_DIGITS + 1];
  static final long TRUE = word("true");
  static final long FALSE = word("false");

  static {
    TENS[0] = 1;
    for (int i = 1; i < TENS.length; i++) {
      TENS[i] = 10 * TENS[i - 1];
    }
  }

  byte[] bytes = {};
  int at;
  int end;

  /** What {@link #readPrimitive} has read: a whole number, a double's bits, or 1 for true. */
  long primitive;

  private final char[] token = new char[MAX_TOKEN_BYTES];

  /** The last number's digits without its point, and how many follow that. */
  private long significand;

  /** Negative unless the last number is short and has no exponent. */
  private int decimals;

  /** Up to eight ASCII characters, as {@link #wordAt} reads them. */
  static long word(String text) {
    return wordAt(text.getBytes(ISO_8859_1), 0, text.length());
  }

  /** Eight bytes, the first lowest, with zeros for those from the end on. */
  static long wordAt(byte[] bytes, int start, int end) {
    int left = end - start;
    if (left >= Long.BYTES) {
      return (long) WORDS.get(bytes, start);
    }
    if (left > 0 && end >= Long.BYTES) {
      return (long) WORDS.get(bytes, end - Long.BYTES) >>> (Long.SIZE - Byte.SIZE * left);
    }
    long word = 0;
    for (int i = end - 1; i >= start; i--) {
      word = word << Byte.SIZE | (bytes[i] & 0xFF);
    }
    return word;
  }

  static long fullWordAt(byte[] bytes, int start) {
    return (long) WORDS.get(bytes, start);
  }

  /** The values of eight bytes that are taken for digits. */
  static long digitsIn(long word) {
    return word ^ (EACH_BYTE * '0');
  }

  /** How many of {@link #digitsIn} are digits, from the first on. */
  static int countOf(long digits) {
    // A carry can only spoil the bytes after the first that is no digit.
    long others = ((digits + EACH_BYTE * (0x80 - 10)) | digits) & HIGH_BITS;
    return Long.numberOfTrailingZeros(others) >>> 3;
  }

  /** Appends fewer than eight of {@link #digitsIn} to a number. */
  static long withFirst(int count, long digits, long before) {
    // One shift by all 64 bits would leave the word as it is.
    long last = digits << Byte.SIZE << (Long.SIZE - Byte.SIZE * (count + 1));
    return before * TENS[count] + eightDigits(last);
  }

  static long withAll(long digits, long before) {
    return before * 100_000_000 + eightDigits(digits);
  }

  /** The bits of a word's first bytes. */
  static long maskOf(int count) {
    return count >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, count))) - 1;
  }

  final void open(byte[] record, int start, int length) {
    bytes = record;
    at = start;
    end = start + length;
  }

  final boolean isAtEnd() {
    return at == end;
  }

  final boolean isAt(char next) {
    return at < end && bytes[at] == next;
  }

  /** Moves past this character, if it is the next. */
  final boolean skip(char next) {
    if (isAt(next)) {
      at++;
      return true;
    }
    return false;
  }

  /** Moves past a {@link #word}, if it is the next. */
  final boolean skipWord(long word) {
    int length = Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE;
    if ((wordAt(bytes, at, end) & maskOf(length)) == word) {
      at += length;
      return true;
    }
    return false;
  }

  /** Reads a number or a truth value into {@link #primitive}, and says whether it was plain. */
  final boolean readPrimitive(Scalar type) {
    Scalar.Kind kind = type.kind();
    if (kind.isWhole()) {
      return readWhole(kind);
    }
    if (kind == Scalar.Kind.BOOLEAN) {
      primitive = isAt('t') ? 1 : 0;
      return skipWord(primitive == 1 ? TRUE : FALSE);
    }
    return readFloating(kind, type.isStrict());
  }

  /** Reads a number or a truth value, or else a text in quotes. Null if it is not plain. */
  final @Nullable Object value(Scalar type) {
    int start = at;
    if (!type.isText()) {
      return readPrimitive(type) ? boxed(type) : null;
    }
    if (type.kind() == Scalar.Kind.DECIMAL && !isAt('"')) {
      return skipNumber() ? parse(type, start, at) : null;
    }
    return skipQuoted() ? parse(type, start + 1, at - 1) : null;
  }

  private @Nullable Object boxed(Scalar type) {
    return switch (type.kind()) {
      case FLOAT -> Float.valueOf((float) Double.longBitsToDouble(primitive));
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(primitive));
      case BOOLEAN -> Boolean.valueOf(primitive == 1);
      default -> type.whole(primitive);
    };
  }

  /** Reads a value without quotes or padding, up to the delimiter. Null if it is not plain. */
  final @Nullable Object bare(Scalar type, char delimiter) {
    int start = at;
    skipBare(delimiter);
    return at > start && bytes[start] != ' ' && bytes[at - 1] != ' '
        ? parse(type, start, at)
        : null;
  }

  /** Moves on to the delimiter, or to the first byte that is not plain. */
  final void skipBare(char delimiter) {
    int limit = at + Math.min(end - at, MAX_TOKEN_BYTES);
    while (at < limit && bytes[at] != delimiter && isPlain(bytes[at])) {
      at++;
    }
  }

  private static boolean isPlain(byte next) {
    return next >= ' ' && next != '"' && next != '\\';
  }

  /** Moves past a text in quotes, and says whether it was plain. */
  final boolean skipQuoted() {
    int start = at;
    if (!skip('"')) {
      return false;
    }
    skipPlain();
    return at - start <= MAX_TOKEN_BYTES && skip('"');
  }

  /** Moves on to the first byte that is not plain. */
  final void skipPlain() {
    for (int from = at; ; from += Long.BYTES) {
      long word = wordAt(bytes, from, end);
      long quotes = (word ^ (EACH_BYTE * '"')) - EACH_BYTE;
      long escapes = (word ^ (EACH_BYTE * '\\')) - EACH_BYTE;
      // A borrow can only spoil the bytes after the first that is not plain.
      long others = (word | (word - EACH_BYTE * ' ') | quotes | escapes) & HIGH_BITS;
      if (others != 0) {
        at = from + (Long.numberOfTrailingZeros(others) >>> 3);
        return;
      }
    }
  }

  /** Moves past a number, and says whether it was plain. */
  final boolean skipNumber() {
    int start = at;
    skip('-');
    int first = at;
    significand = digits(0);
    int point = at;
    boolean plain = point == first + 1 || (point > first && bytes[first] != '0');
    if (skip('.')) {
      significand = digits(significand);
      plain &= at > point + 1;
    }
    decimals = at - first <= EXACT_DIGITS ? Math.max(0, at - point - 1) : -1;
    if (skip('e') || skip('E')) {
      at += isAt('+') || isAt('-') ? 1 : 0;
      int exponent = at;
      digits(0);
      plain &= at > exponent;
      decimals = -1;
    }
    return plain && at - start <= MAX_TOKEN_BYTES;
  }

  /** Nineteen digits can overflow a long, but only into its sign. */
  final boolean readWhole(Scalar.Kind kind) {
    boolean negative = skip('-');
    int start = at;
    long value = digits(0);
    int count = at - start;
    primitive = negative ? -value : value;
    return count > 0
        && count <= MAX_DIGITS
        && value >= 0
        && (bytes[start] != '0' || count == 1)
        && kind.holds(primitive);
  }

  private boolean readFloating(Scalar.Kind kind, boolean isStrict) {
    int start = at;
    if (!skipNumber()) {
      return false;
    }
    double value;
    if (kind == Scalar.Kind.FLOAT) {
      value = NumberInput.parseFloat(token(start, at), 0, at - start, true);
    } else if (decimals < 0) {
      value = NumberInput.parseDouble(token(start, at), 0, at - start, true);
    } else {
      double size = (double) significand / TENS[decimals];
      value = bytes[start] == '-' ? -size : size;
    }
    primitive = Double.doubleToRawLongBits(value);
    boolean isFloat = kind == Scalar.Kind.FLOAT;
    return !Double.isInfinite(value)
        && !(isStrict
            && (isFloat || decimals < 0)
            && Rounding.changes(token, 0, at - start, value, isFloat));
  }

  /** Moves past any digits, and appends them to a number, which may overflow. */
  final long digits(long before) {
    long value = before;
    for (int from = at; ; from += Long.BYTES) {
      long digits = digitsIn(wordAt(bytes, from, end));
      int count = countOf(digits);
      if (count < Long.BYTES) {
        at = from + count;
        return withFirst(count, digits, value);
      }
      value = withAll(digits, value);
    }
  }

  /** The first digit is in the lowest byte. Joins neighbours, then pairs, then fours. */
  private static long eightDigits(long word) {
    long pairs = ((word * (10 << 8 | 1)) >>> 8) & 0x00FF00FF00FF00FFL;
    long fours = ((pairs * (100 << 16 | 1)) >>> 16) & 0x0000FFFF0000FFFFL;
    return (fours * (10_000L << 32 | 1)) >>> 32;
  }

  private char[] token(int start, int stop) {
    for (int i = start; i < stop; i++) {
      token[i - start] = (char) bytes[i];
    }
    return token;
  }

  private @Nullable Object parse(Scalar type, int start, int stop) {
    if (type.kind() == Scalar.Kind.STRING) {
      return new String(bytes, start, stop - start, ISO_8859_1);
    }
    try {
      return type.parse(token(start, stop), 0, stop - start);
    } catch (DecodeException forTheParserToReport) {
      return null;
    }
  }
}
