package takt.engine.job;

/** Bounds a text that a job's code or data may have made, before it is sent or stored. */
public final class Excerpt {
  public static final int MAX_CHARS = 4000;

  /** Each end keeps this much. A message names its cause first, and its remedy last. */
  private static final int END_CHARS = MAX_CHARS / 2 - 50;

  private Excerpt() {}

  public static String of(String text) {
    if (text.length() <= MAX_CHARS) {
      return text;
    }
    int from = boundary(text, END_CHARS);
    int to = boundary(text, text.length() - END_CHARS);
    return text.substring(0, from)
        + " ["
        + (to - from)
        + " characters left out] "
        + text.substring(to);
  }

  private static int boundary(String text, int at) {
    return Character.isLowSurrogate(text.charAt(at)) ? at - 1 : at;
  }
}
