package takt.engine.coordinator.archive;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.engine.meta.Scope;

/**
 * Values that a round needs and must not wait for. Each is fetched when it is first asked for, and
 * forgotten once a round has not asked for it.
 */
final class Lookups<K, V> {
  /** Fetches a value, for as long as the scope is open. It closes the scope to be asked again. */
  interface Fetch<V> {
    void begin(Scope scope, Consumer<V> found);
  }

  private final class Lookup {
    final Scope fetching = scope.child();
    @Nullable V value;
    boolean wasAsked;
  }

  private final Scope scope;
  private final Runnable arrived;
  private final Map<K, Lookup> all = new LinkedHashMap<>();

  Lookups(Scope scope, Runnable arrived) {
    this.scope = scope;
    this.arrived = arrived;
  }

  /** Null until the value has come. */
  @Nullable V get(K key, Fetch<V> fetch) {
    Lookup known = all.get(key);
    Lookup lookup = known != null && known.fetching.isOpen() ? known : begin(key, fetch);
    lookup.wasAsked = true;
    return lookup.value;
  }

  private Lookup begin(K key, Fetch<V> fetch) {
    Lookup lookup = new Lookup();
    all.put(key, lookup);
    fetch.begin(
        lookup.fetching,
        found -> {
          lookup.value = found;
          arrived.run();
        });
    return lookup;
  }

  void endRound() {
    all.values().stream().filter(one -> !one.wasAsked).forEach(one -> one.fetching.close());
    all.values().removeIf(one -> !one.wasAsked);
    all.values().forEach(one -> one.wasAsked = false);
  }
}
