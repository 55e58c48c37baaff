package takt.runtime.collect;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.CollectionSpec;
import takt.api.ListSpec;
import takt.api.MapSpec;
import takt.api.StateSpec;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.KeyCodec;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Tuple;
import takt.runtime.codec.Type;
import takt.runtime.state.KeyLookup;
import takt.runtime.state.StoreShape;

/**
 * How a list or a map is stored.
 *
 * @param mapKey encodes a map's key for the index; null for a list
 * @param shapes of the heads, the elements and, for a map, the index of its keys
 */
public record CollectionLayout(
    CollectionSpec spec, Type key, Tuple element, @Nullable Codec mapKey, List<StoreShape> shapes) {

  static final Type SLOT = new Type.Boxed(Type.Primitive.LONG);

  public static CollectionLayout of(CollectionSpec spec, Type key, Codecs codecs) {
    String keys = Shapes.describe(key);
    Codec mapKey = null;
    Tuple element;
    if (spec instanceof MapSpec<?, ?> map) {
      Codec asValue = KeyCodec.of(codecs.of(map.keyType()));
      mapKey = codecs.forKeys(asValue);
      element =
          new Tuple(
              List.of("written_ms", "before", "after", "key", "value"),
              asValue,
              codecs.of(map.valueType()));
    } else {
      element = new Tuple(List.of("written_ms", "value"), codecs.of(((ListSpec<?>) spec).type()));
    }
    List<StoreShape> shapes = new ArrayList<>();
    shapes.add(
        shape(
            spec.name(),
            keys
                + (mapKey == null
                    ? KeyLookup.WITH_LIST
                    : KeyLookup.WITH_MAP + Shapes.describe(mapKey.type)),
            Elements.HEAD.type));
    shapes.add(shape(spec.name() + KeyLookup.ELEMENTS, keys, element.type));
    if (mapKey != null) {
      shapes.add(shape(spec.name() + "/index", keys, SLOT));
    }
    return new CollectionLayout(spec, key, element, mapKey, shapes);
  }

  private static StoreShape shape(String name, String key, Type value) {
    return new StoreShape(name, key, Shapes.describe(value), StateSpec.NEVER);
  }
}
