package takt.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The current key's map. Entries are copied in and out one at a time, so only {@link #clear} and
 * {@link #toMap} take longer as it grows. Valid only during the call that it was passed to.
 */
public interface MapState<K, V> {
  int size();

  default boolean isEmpty() {
    return size() == 0;
  }

  @Nullable V get(K key);

  /** Neither may be null. */
  void put(K key, V value);

  void remove(K key);

  /** A copy of the entries, in the order in which they were last put. */
  Map<K, V> toMap();

  void clear();
}
