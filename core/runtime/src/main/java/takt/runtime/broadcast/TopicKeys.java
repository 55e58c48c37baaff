package takt.runtime.broadcast;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import takt.api.MessageKey;
import takt.api.connector.Semantics;
import takt.runtime.codec.KeyCodec;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * Reads a topic's keys as a table's. They must be text or JSON, since eight bytes may be a long as
 * well as a registry's frame, and a guess could delete another row.
 */
record TopicKeys(Type type, Semantics semantics) {
  /** Throws {@link IllegalArgumentException} if it is none of this type. */
  Words decode(MessageKey key) {
    Words words = new Words();
    Trees.fromTree("it", type, treeOf(key), words);
    KeyCodec.unsignZeros(type, new Words(words.array, 0, words.size));
    return words;
  }

  /** The name of the lone column that {@link #decode} takes off, or null if there is none. */
  @Nullable String column(MessageKey key) {
    String text = key.text();
    try {
      var lone = text.indexOf('{') < 0 ? null : loneColumn(payload(Trees.parse(text, semantics)));
      return lone == null ? null : String.valueOf(lone.getKey());
    } catch (IllegalArgumentException notJson) {
      return null;
    }
  }

  private @Nullable Object treeOf(MessageKey key) {
    if (type == Type.Spelled.MESSAGE_KEY) {
      return key.toString();
    }
    String text = key.text();
    if (text.indexOf(0) >= 0 || !MessageKey.of(text).equals(key)) {
      throw new IllegalArgumentException("it is binary");
    }
    boolean isText =
        type instanceof Type.Text || type instanceof Type.Choice || type instanceof Type.Spelled;
    if (!isText) {
      Object tree = unwrapped(Trees.parse(text, semantics));
      return tree instanceof String quoted ? Trees.parse(quoted, semantics) : tree;
    }
    try {
      Object inner =
          text.startsWith("{") || text.startsWith("\"")
              ? unwrapped(Trees.parse(text, semantics))
              : text;
      return inner instanceof String || inner instanceof Number ? inner.toString() : text;
    } catch (IllegalArgumentException notJson) {
      return text;
    }
  }

  /** Takes off Kafka Connect's envelope, and the object in which Debezium has a lone column. */
  private @Nullable Object unwrapped(@Nullable Object json) {
    Object tree = payload(json);
    var lone = loneColumn(tree);
    return lone == null ? tree : lone.getValue();
  }

  private static @Nullable Object payload(@Nullable Object json) {
    return json instanceof Map<?, ?> envelope
            && envelope.keySet().equals(Set.of("schema", "payload"))
        ? envelope.get("payload")
        : json;
  }

  private Map.@Nullable Entry<?, ?> loneColumn(@Nullable Object tree) {
    boolean wantsObject = type instanceof Type.Struct || type instanceof Type.Mapping;
    return !wantsObject && tree instanceof Map<?, ?> columns && columns.size() == 1
        ? columns.entrySet().iterator().next()
        : null;
  }
}
