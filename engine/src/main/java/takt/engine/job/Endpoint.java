package takt.engine.job;

/**
 * A job's source or sink.
 *
 * @param label for people; holds no password
 * @param pinned what its provider needs to open it; never shown
 */
public record Endpoint(String scheme, String label, String pinned) {
  public static final Endpoint STORE = new Endpoint("store", "store", "");
  public static final Endpoint DISCARD = new Endpoint("discard", "discard", "");

  /** Whether this is a sink that publishers fill from the commit log. */
  public boolean isOutside() {
    return !equals(STORE) && !equals(DISCARD);
  }

  @Override
  public String toString() {
    return label;
  }
}
