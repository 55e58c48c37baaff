package takt.api;

/** The totals of {@link Stream#sum}. Valid only during the call that it was passed to. */
public interface Sums extends Context {
  /** Adds to one total, which wraps around on overflow. */
  void add(int index, long amount);
}
