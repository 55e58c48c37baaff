package takt.connectors.format;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.math.BigDecimal;

/** Tells whether a {@code float} or {@code double} still is the number that it was made from. */
final class Rounding {
  /**
   * Text with so few decimals states a number exactly, as a count or an amount does. A longer
   * fraction is what a program prints of its own approximation.
   */
  private static final int MOST_EXACT_DECIMALS = 4;

  private static final int SAFE_FLOAT_DIGITS = 6;
  private static final int SAFE_DOUBLE_DIGITS = 15;

  private Rounding() {}

  /** For a typed number. The double 0.1 and the float 0.1 are the same: both mean that decimal. */
  static boolean changes(Number given, Number floating) {
    double read = floating.doubleValue();
    if (given instanceof Float || given instanceof Double) {
      return Double.compare(given.doubleValue(), read) != 0
          && given.doubleValue() != Double.parseDouble(shortest(floating));
    }
    return read >= 0x1p63 || (long) read != given.longValue();
  }

  /** For the text of a number. It is the same if the finite value that was read prints so. */
  static boolean changes(char[] text, int start, int end, double read, boolean isFloat) {
    int safeDigits = isFloat ? SAFE_FLOAT_DIGITS : SAFE_DOUBLE_DIGITS;
    if (end - start <= safeDigits || end - start > Scalar.MAX_DECIMAL_DIGITS) {
      return false;
    }
    int digits = 0;
    int point = end;
    boolean hasExponent = false;
    for (int at = start; at < end && !hasExponent; at++) {
      digits += Character.isDigit(text[at]) ? 1 : 0;
      point = text[at] == '.' ? at : point;
      hasExponent = Character.isLetter(text[at]);
    }
    if (digits <= safeDigits || (!hasExponent && end - point - 1 > MOST_EXACT_DECIMALS)) {
      return false;
    }
    try {
      BigDecimal given = new BigDecimal(text, start, end - start);
      return given.scale() >= 0
          && given.scale() <= MOST_EXACT_DECIMALS
          && given
                  .subtract(new BigDecimal(read))
                  .abs()
                  .compareTo(BigDecimal.valueOf(5, given.scale() + 1))
              > 0
          && given.compareTo(new BigDecimal(isFloat ? shortest((float) read) : shortest(read)))
              != 0;
    } catch (NumberFormatException forItsHugeExponent) {
      return false;
    }
  }

  static DecodeException complaint(Object given, Number read) {
    return new DecodeException(
        "a %s would round %s to %s; read it as a wider type"
            .formatted(
                read instanceof Float ? "float" : "double",
                given instanceof Double wide ? shortest(wide) : given,
                shortest(read)));
  }

  /** Jackson finds the same digits on every JDK. */
  private static String shortest(Number floating) {
    return floating instanceof Float narrow
        ? NumberOutput.toString(narrow.floatValue(), true)
        : NumberOutput.toString(floating.doubleValue(), true);
  }
}
