package takt.api;

/** The totals of {@link Stream#sum}. Valid only during the call that it was passed to. */
public interface Sums extends Context {
  /** Adds to one total. The job fails if the whole total lies beyond 64 bits. */
  void add(int index, long amount);
}
