package takt.api;

import java.time.Duration;

/** Declares a {@link MapState}. */
public record MapSpec<K, V>(
    @Override String name, Class<K> keyType, Class<V> valueType, @Override long expiryMs)
    implements CollectionSpec {
  public MapSpec {
    StateSpec.checkExpiry(name, expiryMs);
  }

  public static <K, V> MapSpec<K, V> of(String name, Class<K> keyType, Class<V> valueType) {
    return new MapSpec<>(name, keyType, valueType, StateSpec.NEVER);
  }

  /** Each entry is removed this long after it was last put. */
  public MapSpec<K, V> expiringAfter(Duration age) {
    return new MapSpec<>(name, keyType, valueType, age.toMillis());
  }
}
