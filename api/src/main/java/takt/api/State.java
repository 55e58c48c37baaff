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

  /** Forgets the value. The key's lists and maps stay. */
  void clear();

  /** The key's list, which {@link KeyedStream#with} must have given to this step. */
  default <E> ListState<E> list(ListSpec<E> spec) {
    throw new IllegalStateException("This state has no list '" + spec.name() + "'");
  }

  /** The key's map, likewise. */
  default <K, V> MapState<K, V> map(MapSpec<K, V> spec) {
    throw new IllegalStateException("This state has no map '" + spec.name() + "'");
  }
}
