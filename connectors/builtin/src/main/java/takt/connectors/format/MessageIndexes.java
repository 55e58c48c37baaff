package takt.connectors.format;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.connectors.registry.ProtoFiles;

/**
 * Reads which type of message a framed record has: a count and as many indexes, of ever more deeply
 * nested types. A count of 0 stands for the first type.
 *
 * <p>Serializers count nested types in two ways. Confluent's for Java counts the messages that the
 * text spells out. Those that go by protoc's descriptor also count a hidden type for each map
 * field.
 *
 * @param bothWays false for the earlier semantics, which know only the first way
 */
record MessageIndexes(ProtoFiles.Parsed schema, boolean bothWays) {
  Descriptor readType(CodedInputStream in) throws IOException {
    int count = in.readSInt32();
    Descriptor byText =
        count < 0 ? null : at(schema.file().getMessageTypes(), count == 0 ? 0 : in.readSInt32());
    Descriptor byProtoc = bothWays ? byText : null;
    for (int left = count; left > 1 && (byText != null || byProtoc != null); left--) {
      int index = in.readSInt32();
      byText = byText == null ? null : at(byText.getNestedTypes(), index);
      byProtoc = byProtoc == null ? null : nestedByProtoc(byProtoc, index);
    }
    if (byProtoc == null || byProtoc.equals(byText)) {
      if (byText == null) {
        throw new DecodeException("it names a type of message that its schema lacks");
      }
      return byText;
    } else if (byText == null || byText.getOptions().getMapEntry()) {
      return byProtoc;
    }
    throw new DecodeException(
        "its type is %s or %s, since serializers differ in whether they count a map field; declare maps after nested messages"
            .formatted(byText.getFullName(), byProtoc.getFullName()));
  }

  private @Nullable Descriptor nestedByProtoc(Descriptor outer, int index) {
    String name = at(schema.nestedByProtoc().getOrDefault(outer.getFullName(), List.of()), index);
    return name == null ? null : outer.findNestedTypeByName(name);
  }

  private static <T> @Nullable T at(List<T> all, int index) {
    return index < 0 || index >= all.size() ? null : all.get(index);
  }
}
