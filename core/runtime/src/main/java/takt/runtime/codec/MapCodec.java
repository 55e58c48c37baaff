package takt.runtime.codec;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.api.RejectedException;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;

/** Encodes a map in the order of its keys, so that neither hashes nor history decide its words. */
final class MapCodec extends Codec {
  private final Codec keys;
  private final Codec values;
  private final boolean sortsOnRead;

  MapCodec(Codec key, Codec value, String place, Semantics semantics) {
    super(new Type.Mapping(key.type, value.type));
    boolean whole =
        key.type instanceof Type.Boxed boxed
            && !boxed.primitive().isFloating()
            && boxed.primitive() != Type.Primitive.BOOLEAN;
    if (!(whole
        || key.type instanceof Type.Text
        || key.type instanceof Type.Choice
        || key.type == Type.Spelled.INSTANT)) {
      throw new IllegalArgumentException(
          place + " is a Map, whose keys must be strings, whole numbers, enums or instants");
    }
    keys = new SequenceCodec(key, null);
    values = new SequenceCodec(value, null);
    // A stored map has the order that its constants had when it was written.
    sortsOnRead = key.type instanceof Type.Choice && Rule.MAPS_ARE_SORTED.holdsIn(semantics);
  }

  @Override
  public void write(Object value, Words out) {
    Map<?, ?> map = (Map<?, ?>) value;
    List<?> sorted = new ArrayList<>(map.keySet());
    if (sorted.contains(null)) {
      throw new RejectedException("A map has a null key");
    }
    sorted.sort(null);
    keys.write(sorted, out);
    values.write(sorted.stream().map(map::get).toList(), out);
  }

  @Override
  public Object read(Words in) {
    List<?> sorted = (List<?>) keys.read(in);
    List<?> theirs = (List<?>) values.read(in);
    Map<Object, Object> map = sortsOnRead ? new TreeMap<>() : new LinkedHashMap<>();
    for (int i = 0; i < sorted.size(); i++) {
      map.put(sorted.get(i), theirs.get(i));
    }
    return sortsOnRead ? new LinkedHashMap<>(map) : map;
  }
}
