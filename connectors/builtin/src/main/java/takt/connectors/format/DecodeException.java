package takt.connectors.format;

import java.io.IOException;

/**
 * A record that cannot be decoded. The message is the reason shown in {@code rejects}. It has no
 * stack trace, so that a flood of bad records costs little more than good ones.
 */
public final class DecodeException extends IOException {
  private static final long serialVersionUID = 1;
  private static final int MAX_SHOWN_CHARS = 40;

  public DecodeException(String reason) {
    super(reason);
  }

  /** Says, for example, {@code '1.5' is not a whole number}. */
  static DecodeException ofValue(char[] text, int start, int end, String complaint) {
    return new DecodeException(quoted(new String(text, start, end - start)) + " " + complaint);
  }

  /** A user's text, cut short enough for a message. */
  static String quoted(String text) {
    if (text.codePointCount(0, text.length()) <= MAX_SHOWN_CHARS) {
      return "'" + text + "'";
    }
    return "'" + text.substring(0, text.offsetByCodePoints(0, MAX_SHOWN_CHARS)) + "...'";
  }

  /** The same complaint, with the field that it is about. */
  DecodeException in(String field) {
    return new DecodeException(field + ": " + getMessage());
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
