package takt.connectors.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Adds what only JSON has to the cursor: white space, any string, and values to pass over. */
final class PlainJson extends PlainText {
  static final long NULL = word("null");

  /** Both are far below what the parser refuses. */
  private static final int MAX_STRING_BYTES = 1 << 20;

  private static final int MAX_SKIPPED_DEPTH = 64;

  private static final int NANO_DIGITS = 9;
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";

  /** What Java puts for bytes that are not UTF-8. */
  private static final char REPLACEMENT = 0xFFFD;

  void skipSpaces() {
    while (at < end && bytes[at] <= ' ' && isSpace(bytes[at])) {
      at++;
    }
  }

  private static boolean isSpace(byte next) {
    return next == ' ' || next == '\n' || next == '\r' || next == '\t';
  }

  /** Moves past any white space, and then past this character if it is the next. */
  boolean skipMark(char mark) {
    skipSpaces();
    return skip(mark);
  }

  /** Reads a string. Null if it is faulty or huge. */
  @Nullable String string() {
    int start = at + 1;
    if (!skip('"')) {
      return null;
    }
    skipPlain();
    if (at - start <= MAX_STRING_BYTES && skip('"')) {
      return new String(bytes, start, at - 1 - start, ISO_8859_1);
    }
    boolean hasEscapes = false;
    for (; !skip('"'); skipPlain()) {
      if (isAt('\\') && at + 1 < end) {
        hasEscapes = true;
        at += 2;
      } else if (at == end || bytes[at] >= 0) {
        return null;
      }
      while (at < end && bytes[at] < 0) {
        at++;
      }
    }
    if (at - start > MAX_STRING_BYTES) {
      return null;
    }
    String text = new String(bytes, start, at - 1 - start, UTF_8);
    return text.indexOf(REPLACEMENT) >= 0 ? null : hasEscapes ? unescaped(text) : text;
  }

  /** Reads a time in UTC, such as "2025-01-31T23:59:00.5Z". Null for any other form. */
  @Nullable Instant utcTime() {
    int year = digitsAfter('"', 4);
    int month = digitsAfter('-', 2);
    int day = digitsAfter('-', 2);
    int hour = digitsAfter('T', 2);
    int minute = digitsAfter(':', 2);
    int second = digitsAfter(':', 2);
    long nanos = 0;
    if (skip('.')) {
      int start = at;
      nanos = digits(0);
      int count = at - start;
      nanos = count > 0 && count <= NANO_DIGITS ? nanos * TENS[NANO_DIGITS - count] : -1;
    }
    if ((year | month | day | hour | minute | second | nanos) < 0 || !skip('Z') || !skip('"')) {
      return null;
    }
    try {
      return LocalDateTime.of(year, month, day, hour, minute, second, (int) nanos)
          .toInstant(ZoneOffset.UTC);
    } catch (DateTimeException forTheParserToReport) {
      return null;
    }
  }

  /** Reads a mark and exactly so many digits, or gives -1. */
  private int digitsAfter(char mark, int count) {
    int start = at + 1;
    long value = skip(mark) ? digits(0) : -1;
    return at - start == count ? (int) value : -1;
  }

  /** Reads a key and its colon. */
  @Nullable String key() {
    skipSpaces();
    int start = at;
    String key = string();
    return at - start <= MAX_TOKEN_BYTES && skipMark(':') ? key : null;
  }

  /** Moves past a key and its colon, and says whether they were sound. */
  boolean skipKey() {
    skipSpaces();
    int start = at;
    return skipString() && at - start <= MAX_TOKEN_BYTES && skipMark(':');
  }

  /** Moves past any value, and says whether it was sound. */
  boolean skipValue(int depth) {
    skipSpaces();
    if (isAt('"')) {
      return skipString();
    }
    boolean isObject = skip('{');
    if (!isObject && !skip('[')) {
      return skipWord(TRUE) || skipWord(FALSE) || skipWord(NULL) || skipNumber();
    }
    char close = isObject ? '}' : ']';
    if (skipMark(close)) {
      return true;
    }
    do {
      if (depth == MAX_SKIPPED_DEPTH || (isObject && !skipKey()) || !skipValue(depth + 1)) {
        return false;
      }
    } while (skipMark(','));
    return skip(close);
  }

  private boolean skipString() {
    int start = at;
    if (skipQuoted()) {
      return true;
    }
    at = start;
    return string() != null;
  }

  private static @Nullable String unescaped(String text) {
    StringBuilder result = new StringBuilder(text.length());
    boolean hasSurrogates = false;
    int from = 0;
    for (int mark; (mark = text.indexOf('\\', from)) >= 0; ) {
      result.append(text, from, mark);
      int known = ESCAPES.indexOf(text.charAt(mark + 1));
      from = mark + 2;
      if (known >= 0) {
        result.append(ESCAPED.charAt(known));
      } else if (text.charAt(mark + 1) == 'u' && hasFourHexDigits(text, from)) {
        char unit = (char) HexFormat.fromHexDigits(text, from, from + 4);
        hasSurrogates |= Character.isSurrogate(unit);
        result.append(unit);
        from += 4;
      } else {
        return null;
      }
    }
    String whole = result.append(text, from, text.length()).toString();
    return hasSurrogates && JsonValues.hasHalfAPair(whole) ? null : whole;
  }

  private static boolean hasFourHexDigits(String text, int from) {
    for (int i = from; i < from + 4; i++) {
      if (i == text.length() || !HexFormat.isHexDigit(text.charAt(i))) {
        return false;
      }
    }
    return true;
  }
}
