package takt.api;

/** Where the current record stands. Valid only during the call that it was passed to. */
public interface Context {
  long batch();

  /** The batch's number times the batch interval. It never runs backward. */
  long clockMs();

  /**
   * The partition of the input record that this one came from, or -1 if it came from a timer, a
   * window or an aggregate. See {@link Pipeline#source(String, Class, String...)} for its number in
   * a job with several sources.
   */
  int partition();

  /**
   * The offset of the input record that this one came from, or else the timer's time, the window's
   * end or the aggregate's {@link #clockMs}.
   */
  long offset();

  /** The parameter's value in this batch. Do not change it. */
  <P> P get(Parameter<P> parameter);
}
