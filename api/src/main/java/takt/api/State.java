package takt.api;

import org.jspecify.annotations.Nullable;

/**
 * The current key's state. Values are copied in and out, so a change counts only once it is {@link
 * #set}. Valid only during the call that it was passed to.
 */
public interface State<S> {
  /** Null if the key is new, was cleared or has expired. */
  @Nullable S get();

  /** The value, or else a copy of the fallback. Faster than {@link #get} and a test for null. */
  S orElse(S fallback);

  /** Replaces the value, and starts its time to expiry anew. */
  void set(S value);

  void clear();
}
