package takt.runtime.collect;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.CollectionSpec;
import takt.api.ListSpec;
import takt.api.MapSpec;
import takt.api.StateSpec;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.KeyCodec;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Tuple;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.exec.Template;
import takt.runtime.state.KeyLookup;
import takt.runtime.state.StoreShape;

/** How a list or a map is stored. docs/formats/state.md gives the entries. */
public final class CollectionLayout {
  static final Type NUMBER = new Type.Boxed(Type.Primitive.LONG);
  static final List<String> HEAD_NUMBERS = List.of("oldest_ms", "first", "last", "size", "slots");

  /** One of the stores, and the type of its values. */
  record Part(StoreShape shape, Type value) {}

  final CollectionSpec spec;
  final Type key;

  /** Whether there are {@linkplain Page pages}. Before semantics V4 every element is loose. */
  final boolean packs;

  /** The types in a page's columns. */
  final List<Type> columns;

  final Codec value;

  /** A loose element. */
  final Tuple element;

  /** For a map: its keys as elements hold them, and as the index does. */
  final @Nullable Codec mapKey;

  final @Nullable Codec indexedKey;

  /** Null for a map. */
  private final @Nullable Template<StoredList> lists;

  final Part heads;
  final Part loose;
  final @Nullable Part index;
  final @Nullable Part pages;

  public CollectionLayout(CollectionSpec spec, Type key, Codecs codecs, Semantics semantics) {
    this.spec = spec;
    this.key = key;
    packs = Rule.SMALL_COLLECTIONS_ARE_PACKED.holdsIn(semantics);
    String name = spec.name();
    String keys = Shapes.describe(key);
    String kind;
    if (spec instanceof MapSpec<?, ?> map) {
      mapKey = KeyCodec.of(codecs.of(map.keyType()));
      indexedKey = codecs.forKeys(mapKey);
      value = codecs.of(map.valueType());
      element = new Tuple(List.of("written_ms", "before", "after", "key", "value"), mapKey, value);
      columns = List.of(NUMBER, mapKey.type, value.type);
      kind = KeyLookup.WITH_MAP + Shapes.describe(indexedKey.type);
      index = part(name + "/index", keys, NUMBER);
      pages = null;
      lists = null;
    } else {
      mapKey = null;
      indexedKey = null;
      value = codecs.of(((ListSpec<?>) spec).type());
      element = new Tuple(List.of("written_ms", "value"), value);
      columns = List.of(NUMBER, value.type);
      kind = KeyLookup.WITH_LIST;
      index = null;
      pages = packs ? part(name + KeyLookup.PAGES, keys, recordOf(List.of(), columns)) : null;
      ListCursor cursors = new Template<>(ListCursor.class, TypedListCursor.class, value).make();
      lists = new Template<>(StoredList.class, TypedList.class, cursors);
    }
    heads = part(name, keys + kind, recordOf(HEAD_NUMBERS, packs ? columns : List.of()));
    loose = part(name + KeyLookup.ELEMENTS, keys, element.type);
  }

  Elements open(Stage stage, Journal journal, Words currentKey) {
    return lists == null
        ? new StoredMap(stage, this, journal, currentKey)
        : lists.make(stage, this, journal, currentKey);
  }

  /** The heads' comes first. */
  public List<StoreShape> shapes() {
    return Stream.of(heads, loose, index, pages).filter(Objects::nonNull).map(Part::shape).toList();
  }

  private static Part part(String name, String key, Type value) {
    return new Part(new StoreShape(name, key, Shapes.describe(value), StateSpec.NEVER), value);
  }

  private static Type recordOf(List<String> numbers, List<Type> columns) {
    List<String> names = new ArrayList<>(numbers);
    List<Type> types = new ArrayList<>(Collections.nCopies(numbers.size(), Type.Primitive.LONG));
    for (int i = 0; i < columns.size(); i++) {
      names.add(i == 0 ? "written_ms" : i == columns.size() - 1 ? "value" : "key");
      types.add(new Type.Sequence(columns.get(i)));
    }
    return Type.Struct.of(names, types);
  }
}
