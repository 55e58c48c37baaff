package takt.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table that every worker has whole. Read it with {@link Stream#lookUp}. */
public interface BroadcastTable<K, V> {
  String name();

  /** The table as of the current batch. Do not change its rows, or keep it beyond the call. */
  interface Rows<K, V> {
    /** The key's latest record, or null if it has none. */
    @Nullable V get(K key);

    /** In an order that depends only on their keys. */
    List<V> all();
  }
}
