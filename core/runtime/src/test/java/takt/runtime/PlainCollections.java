package takt.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.ListState;
import takt.api.MapState;

/** One key's list and map as the manual describes them, on Java's own collections. */
final class PlainCollections<K, E> {
  private record Aged<E>(long writtenMs, E value) {}

  private final List<Aged<E>> elements = new ArrayList<>();
  private final Map<K, Aged<E>> entries = new LinkedHashMap<>();
  private long clockMs;
  private int removed;

  void begin(long nowMs, Duration life) {
    clockMs = nowMs;
    elements.removeIf(each -> nowMs - each.writtenMs >= life.toMillis());
    entries.values().removeIf(each -> nowMs - each.writtenMs >= life.toMillis());
  }

  PlainCollections<K, E> copy() {
    PlainCollections<K, E> copy = new PlainCollections<>();
    copy.elements.addAll(elements);
    copy.entries.putAll(entries);
    copy.clockMs = clockMs;
    return copy;
  }

  ListState<E> list() {
    return new PlainList();
  }

  MapState<K, E> map() {
    return new PlainMap();
  }

  private final class PlainList implements ListState<E> {
    @Override
    public int size() {
      return elements.size();
    }

    @Override
    public E get(int index) {
      return elements.get(index).value;
    }

    @Override
    public void add(E element) {
      elements.add(new Aged<>(clockMs, element));
    }

    @Override
    public E removeFirst() {
      removed++;
      return elements.remove(0).value;
    }

    @Override
    public void clear() {
      removed += size();
      elements.clear();
    }

    @Override
    public Iterator<E> iterator() {
      return new Iterator<>() {
        private int passed;

        @Override
        public boolean hasNext() {
          return Math.max(0, passed - removed) < size();
        }

        @Override
        public E next() {
          passed = Math.max(passed, removed);
          return get(passed++ - removed);
        }
      };
    }
  }

  private final class PlainMap implements MapState<K, E> {
    @Override
    public int size() {
      return entries.size();
    }

    @Override
    public @Nullable E get(K key) {
      Aged<E> found = entries.get(key);
      return found == null ? null : found.value;
    }

    @Override
    public void put(K key, E value) {
      remove(key);
      entries.put(key, new Aged<>(clockMs, value));
    }

    @Override
    public void remove(K key) {
      entries.remove(key);
    }

    @Override
    public Map<K, E> toMap() {
      Map<K, E> copy = new LinkedHashMap<>();
      entries.forEach((key, aged) -> copy.put(key, aged.value));
      return copy;
    }

    @Override
    public void clear() {
      entries.clear();
    }
  }
}
