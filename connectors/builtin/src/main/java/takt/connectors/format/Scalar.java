package takt.connectors.format;

import com.fasterxml.jackson.core.io.NumberInput;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A type whose value is one piece of text. Parsing never wraps or guesses.
 *
 * @param isStrict whether it refuses {@link Rounding}
 * @param readsOutput whether it takes the rare values that outputs hold, such as NaN
 */
record Scalar(
    Kind kind,
    Class<?> javaClass,
    Map<String, Object> constants,
    boolean isStrict,
    boolean readsOutput)
    implements ValueType {
  enum Kind {
    BYTE(Byte.SIZE),
    SHORT(Short.SIZE),
    INT(Integer.SIZE),
    LONG(Long.SIZE),
    FLOAT(0),
    DOUBLE(0),
    BOOLEAN(0),
    STRING(0),
    ENUM(0),
    INSTANT(0),
    DECIMAL(0);

    /** 0 unless it is a whole number. */
    private final int wholeBits;

    Kind(int wholeBits) {
      this.wholeBits = wholeBits;
    }

    boolean isWhole() {
      return wholeBits > 0;
    }

    /** For a whole number. */
    long most() {
      return Long.MAX_VALUE >>> (Long.SIZE - wholeBits);
    }

    boolean holds(long whole) {
      int unusedBits = Long.SIZE - wholeBits;
      return isWhole() && whole << unusedBits >> unusedBits == whole;
    }
  }

  /** Arithmetic on a number such as 1e999999999 would not end. */
  static final int MAX_DECIMAL_DIGITS = 1000;

  /** As outputs spell them. JSON has no such numbers, so it holds them in strings. */
  static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

  /** ISO-8601, also as databases write it: with a space, and an offset such as +01 or +0100. */
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final Map<Class<?>, Kind> KINDS =
      Map.of(
          byte.class,
          Kind.BYTE,
          short.class,
          Kind.SHORT,
          int.class,
          Kind.INT,
          long.class,
          Kind.LONG,
          float.class,
          Kind.FLOAT,
          double.class,
          Kind.DOUBLE,
          boolean.class,
          Kind.BOOLEAN,
          String.class,
          Kind.STRING,
          Instant.class,
          Kind.INSTANT,
          BigDecimal.class,
          Kind.DECIMAL);

  /** Null if the class is not a scalar. */
  static @Nullable Scalar of(Class<?> type, boolean isStrict, boolean readsOutput) {
    if (type.isEnum()) {
      Map<String, Object> constants = new LinkedHashMap<>();
      for (Object constant : type.getEnumConstants()) {
        constants.put(((Enum<?>) constant).name(), constant);
      }
      return new Scalar(Kind.ENUM, type, constants, isStrict, readsOutput);
    }
    Kind kind = KINDS.get(MethodType.methodType(type).unwrap().returnType());
    return kind == null ? null : new Scalar(kind, type, Map.of(), isStrict, readsOutput);
  }

  Object parse(char[] text, int start, int end) throws DecodeException {
    return switch (kind) {
      case BYTE -> Byte.valueOf((byte) integer(text, start, end, Byte.MAX_VALUE));
      case SHORT -> Short.valueOf((short) integer(text, start, end, Short.MAX_VALUE));
      case INT -> Integer.valueOf((int) integer(text, start, end, Integer.MAX_VALUE));
      case LONG -> Long.valueOf(integer(text, start, end, Long.MAX_VALUE));
      case FLOAT, DOUBLE -> floating(text, start, end);
      case BOOLEAN -> truth(text, start, end);
      case STRING -> new String(text, start, end - start);
      case ENUM -> constant(text, start, end);
      case INSTANT -> instant(text, start, end);
      case DECIMAL -> decimal(text, start, end);
    };
  }

  /** A whole number as this type, or null if it does not fit. */
  @Nullable Object whole(long value) {
    if (!kind.holds(value)) {
      return null;
    }
    return switch (kind) {
      case BYTE -> Byte.valueOf((byte) value);
      case SHORT -> Short.valueOf((short) value);
      case INT -> Integer.valueOf((int) value);
      default -> Long.valueOf(value);
    };
  }

  /** Whether JSON may hold the value in a string. */
  boolean isText() {
    return kind.compareTo(Kind.STRING) >= 0;
  }

  Object parse(String text) throws DecodeException {
    return parse(text.toCharArray(), 0, text.length());
  }

  boolean isNumber() {
    return isWhole() || kind == Kind.FLOAT || kind == Kind.DOUBLE || kind == Kind.DECIMAL;
  }

  boolean isWhole() {
    return kind.isWhole();
  }

  private static long integer(char[] text, int start, int end, long max) throws DecodeException {
    boolean negative = start < end && text[start] == '-';
    int first = negative || (start < end && text[start] == '+') ? start + 1 : start;
    boolean digits = first < end;
    boolean fits = true;
    long negated = 0; // Negative, since the least long has no positive twin.
    for (int i = first; i < end; i++) {
      int digit = text[i] - '0';
      digits &= digit >= 0 && digit <= 9;
      fits &= negated >= Long.MIN_VALUE / 10;
      negated = negated * 10 - digit;
      fits &= negated <= 0;
    }
    if (!digits) {
      throw DecodeException.ofValue(text, start, end, "is not a whole number");
    }
    if (!fits || negated < (negative ? -max - 1 : -max)) {
      throw DecodeException.ofValue(text, start, end, "is outside " + (-max - 1) + " to " + max);
    }
    return negative ? negated : -negated;
  }

  /** Whether the text is a value of this type that has no digits. */
  boolean isNotFinite(String text) {
    return readsOutput && (kind == Kind.FLOAT || kind == Kind.DOUBLE) && NOT_FINITE.contains(text);
  }

  private Object floating(char[] text, int start, int end) throws DecodeException {
    String digits = new String(text, start, end - start);
    if (isNotFinite(digits)) {
      return kind == Kind.FLOAT ? (Object) Float.valueOf(digits) : (Object) Double.valueOf(digits);
    }
    if (!NumberInput.looksLikeValidNumber(digits)) {
      throw DecodeException.ofValue(text, start, end, "is not a number");
    }
    Number value;
    if (kind == Kind.FLOAT) {
      value = NumberInput.parseFloat(digits, true);
    } else {
      value = NumberInput.parseDouble(digits, true);
    }
    if (Double.isInfinite(value.doubleValue())) {
      throw DecodeException.ofValue(text, start, end, "is too large");
    }
    if (isStrict && Rounding.changes(text, start, end, value.doubleValue(), kind == Kind.FLOAT)) {
      throw Rounding.complaint(digits, value);
    }
    return value;
  }

  private Instant instant(char[] text, int start, int end) throws DecodeException {
    try {
      return TIME.parse(CharBuffer.wrap(text, start, end - start), Instant::from);
    } catch (DateTimeException e) {
      Instant outermost = readsOutput ? beyondDates(new String(text, start, end - start)) : null;
      if (outermost != null) {
        return outermost;
      }
      throw DecodeException.ofValue(
          text, start, end, "is not a time with its zone, like 2025-01-31T23:59:00Z");
    }
  }

  /** The years of {@link Instant#MIN} and {@link Instant#MAX} are no date's. */
  private static @Nullable Instant beyondDates(String text) {
    try {
      Instant time = Instant.parse(text);
      return time.toString().equals(text) ? time : null;
    } catch (DateTimeException e) {
      return null;
    }
  }

  private BigDecimal decimal(char[] text, int start, int end) throws DecodeException {
    int length = end - start;
    try {
      BigDecimal value = null;
      if (length <= MAX_DECIMAL_DIGITS) {
        value = new BigDecimal(text, start, length);
      } else if (readsOutput) {
        // The JDK's parser takes quadratic time.
        value = NumberInput.parseBigDecimal(text, start, length, true);
      }
      // Digits that are written out cost their sender as much as their reader.
      long mostScale =
          MAX_DECIMAL_DIGITS + (readsOutput && value != null ? value.precision() - 1L : 0);
      if (value == null || Math.abs((long) value.scale()) > mostScale) {
        throw DecodeException.ofValue(
            text, start, end, "has over " + MAX_DECIMAL_DIGITS + " digits");
      }
      return value;
    } catch (NumberFormatException e) {
      throw DecodeException.ofValue(text, start, end, "is not a number");
    }
  }

  private static Boolean truth(char[] text, int start, int end) throws DecodeException {
    String word = new String(text, start, end - start);
    boolean value = word.equalsIgnoreCase("true");
    if (!value && !word.equalsIgnoreCase("false")) {
      throw DecodeException.ofValue(text, start, end, "is not true or false");
    }
    return value;
  }

  private Object constant(char[] text, int start, int end) throws DecodeException {
    Object constant = constants.get(new String(text, start, end - start));
    if (constant == null) {
      throw DecodeException.ofValue(text, start, end, "is not a " + javaClass.getSimpleName());
    }
    return constant;
  }
}
