package takt.runtime.codec;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A map that decodes its entries as they are passed through. A look-up passes through them. */
final class EncodedMap extends AbstractMap<String, @Nullable Object> {
  private final List<@Nullable Object> keys;
  private final List<@Nullable Object> values;

  /** Moves the cursor past the map. */
  EncodedMap(Type.Mapping type, Words in) {
    keys = new EncodedList(type.key(), in);
    values = new EncodedList(type.value(), in);
  }

  @Override
  public Set<Entry<String, @Nullable Object>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return keys.size();
      }

      @Override
      public Iterator<Entry<String, @Nullable Object>> iterator() {
        return IntStream.range(0, size()).mapToObj(EncodedMap.this::entry).iterator();
      }
    };
  }

  private Entry<String, @Nullable Object> entry(int index) {
    return new SimpleImmutableEntry<>(String.valueOf(keys.get(index)), values.get(index));
  }
}
