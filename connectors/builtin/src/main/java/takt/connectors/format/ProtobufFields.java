package takt.connectors.format;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.ExtensionRegistry;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of a schema's messages, with those that its extensions add. */
final class ProtobufFields {
  final ExtensionRegistry registry = ExtensionRegistry.newInstance();
  private final List<FieldDescriptor> extensions;

  ProtobufFields(List<FieldDescriptor> extensions) {
    this.extensions = extensions;
    for (FieldDescriptor each : extensions) {
      if (each.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        registry.add(each, DynamicMessage.getDefaultInstance(each.getMessageType()));
      } else {
        registry.add(each);
      }
    }
  }

  /** A message's own fields, and then its extensions. */
  List<FieldDescriptor> of(Descriptor type) {
    return Stream.concat(
            type.getFields().stream(),
            extensions.stream().filter(each -> each.getContainingType().equals(type)))
        .toList();
  }

  @Nullable FieldDescriptor byNumber(Descriptor type, int number) {
    var added =
        type.isExtensionNumber(number)
            ? registry.findImmutableExtensionByNumber(type, number)
            : null;
    return added == null ? type.findFieldByNumber(number) : added.descriptor;
  }
}
