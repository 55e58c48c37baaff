package takt.api;

import java.time.Duration;

/** Declares a {@link ListState}. */
public record ListSpec<E>(@Override String name, Class<E> type, @Override long expiryMs)
    implements CollectionSpec {
  public ListSpec {
    StateSpec.checkExpiry(name, expiryMs);
  }

  public static <E> ListSpec<E> of(String name, Class<E> type) {
    return new ListSpec<>(name, type, StateSpec.NEVER);
  }

  /** Each element is removed this long after it was added. */
  public ListSpec<E> expiringAfter(Duration age) {
    return new ListSpec<>(name, type, age.toMillis());
  }
}
