package takt.api;

/** The totals of {@link Stream#sum}. Valid only during the call that it was passed to. */
public interface Sums extends Context {
  /** Adds to one total. The job fails if the total, or a part of it, overflows 64 bits. */
  void add(int index, long amount);
}
