package takt.api;

/** The time from {@code startMs} up to, but without, {@code endMs}. */
public record Window(long startMs, long endMs) {
  /** The time to give a window's result in a later window, where it is then never late. */
  public long lastMs() {
    return endMs - 1;
  }
}
