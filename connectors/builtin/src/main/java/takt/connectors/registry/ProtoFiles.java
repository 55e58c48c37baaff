package takt.connectors.registry;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.squareup.wire.schema.CoreLoader;
import com.squareup.wire.schema.ErrorCollector;
import com.squareup.wire.schema.Linker;
import com.squareup.wire.schema.Loader;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.MessageType;
import com.squareup.wire.schema.ProtoFile;
import com.squareup.wire.schema.Schema;
import com.squareup.wire.schema.Type;
import com.squareup.wire.schema.internal.SchemaEncoder;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;

/** Turns the text of a {@code .proto} file, with those that it imports, into descriptors. */
public final class ProtoFiles implements Loader {
  private static final String MAIN = "takt/main.proto";

  /** A comment, a string, or an octal number, whose digits are the group. */
  private static final Pattern OCTAL =
      Pattern.compile(
          "//[^\\n]*+|/\\*.*?\\*/|\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'"
              + "|(?<![\\w.])(?<![\\d.][eE][+-])0([0-7]{1,30}+)(?![\\w.])",
          Pattern.DOTALL);

  private final Map<String, String> texts;
  private final Map<String, FileDescriptor> built = new TreeMap<>();

  private final Semantics semantics;

  private ProtoFiles(Map<String, String> texts, Semantics semantics) {
    this.semantics = semantics;
    this.texts = texts;
  }

  /**
   * A schema's main file.
   *
   * @param nestedByProtoc for each message's full name, the names of its nested messages in
   *     protoc's order, with an empty one for each map field
   * @param extensions those of this file and of all that it imports
   */
  public record Parsed(
      FileDescriptor file,
      Map<String, List<String>> nestedByProtoc,
      List<FieldDescriptor> extensions) {}

  /** Throws an unchecked exception for a schema that is not valid. */
  public static Parsed parse(Registry.Schema schema, Semantics semantics) {
    Map<String, String> texts = new HashMap<>(schema.references());
    texts.put(MAIN, schema.text());
    if (Rule.PROTOBUF_NUMBERS_HAVE_ANY_BASE.holdsIn(semantics)) {
      texts.replaceAll((name, text) -> inDecimal(text));
    }
    ProtoFiles files = new ProtoFiles(texts, semantics);
    Schema linked =
        new Linker(files, new ErrorCollector(), true, true).link(List.of(files.load(MAIN)));
    try {
      Map<String, List<String>> nested = new HashMap<>();
      for (Type type : linked.protoFile(MAIN).typesAndNestedTypes()) {
        if (type instanceof MessageType message) {
          nested.put(message.getType().toString(), nestedByProtoc(message));
        }
      }
      FileDescriptor main = files.build(linked, MAIN);
      List<FieldDescriptor> extensions =
          files.built.values().stream()
              .flatMap(file -> extensionsIn(file.getExtensions(), file.getMessageTypes()))
              .toList();
      return new Parsed(main, nested, extensions);
    } catch (InvalidProtocolBufferException | DescriptorValidationException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Protobuf reads {@code 010} as eight, and Wire's parser as ten. */
  private static String inDecimal(String text) {
    return OCTAL
        .matcher(text)
        .replaceAll(
            found -> found.group(1) == null ? "$0" : new BigInteger(found.group(1), 8).toString());
  }

  private static Stream<FieldDescriptor> extensionsIn(
      List<FieldDescriptor> own, List<Descriptor> types) {
    return Stream.concat(
        own.stream(),
        types.stream().flatMap(type -> extensionsIn(type.getExtensions(), type.getNestedTypes())));
  }

  private static List<String> nestedByProtoc(MessageType message) {
    Map<Location, String> names =
        new TreeMap<>(
            Comparator.comparingInt(Location::getLine).thenComparingInt(Location::getColumn));
    message.getNestedTypes().stream()
        .filter(MessageType.class::isInstance)
        .forEach(type -> names.put(type.getLocation(), type.getName()));
    message.getDeclaredFields().stream()
        .filter(field -> field.getType().isMap())
        .forEach(field -> names.put(field.getLocation(), ""));
    return List.copyOf(names.values());
  }

  private FileDescriptor build(Schema linked, String path)
      throws InvalidProtocolBufferException, DescriptorValidationException {
    FileDescriptor file = built.get(path);
    if (file == null) {
      ProtoFile parsed = linked.protoFile(path);
      List<String> imports = new ArrayList<>(parsed.getImports());
      imports.addAll(parsed.getPublicImports());
      var proto = encoded(linked, parsed).toBuilder().clearDependency().clearPublicDependency();
      if (Rule.PROTOBUF_EXTENSIONS_ARE_FIELDS.holdsIn(semantics)) {
        addExtensions(linked, parsed, parsed.getTypes(), proto.getMessageTypeBuilderList());
      }
      List<FileDescriptor> needed = new ArrayList<>();
      for (String each : imports) {
        if (parsed.getPublicImports().contains(each)) {
          proto.addPublicDependency(needed.size());
        }
        proto.addDependency(each);
        needed.add(build(linked, each));
      }
      file = FileDescriptor.buildFrom(proto.build(), needed.toArray(FileDescriptor[]::new));
      built.put(path, file);
    }
    return file;
  }

  private static FileDescriptorProto encoded(Schema linked, ProtoFile file)
      throws InvalidProtocolBufferException {
    return FileDescriptorProto.parseFrom(new SchemaEncoder(linked).encode(file).toByteArray());
  }

  /** Wire encodes only a file's own extensions, so each message's are encoded as a file's. */
  private static void addExtensions(
      Schema linked, ProtoFile file, List<Type> types, List<DescriptorProto.Builder> messages)
      throws InvalidProtocolBufferException {
    Map<String, DescriptorProto.Builder> byName = new HashMap<>();
    messages.forEach(message -> byName.put(message.getName(), message));
    for (Type type : types) {
      DescriptorProto.Builder message = byName.get(type.getName());
      if (message == null) {
        continue;
      }
      if (!type.getNestedExtendList().isEmpty()) {
        ProtoFile own =
            file.copy(
                file.getLocation(),
                List.of(),
                List.of(),
                List.of(),
                file.getPackageName(),
                List.of(),
                List.of(),
                type.getNestedExtendList(),
                file.getOptions(),
                file.getSyntax());
        message.addAllExtension(encoded(linked, own).getExtensionList());
      }
      addExtensions(linked, file, type.getNestedTypes(), message.getNestedTypeBuilderList());
    }
  }

  @Override
  public ProtoFile load(String path) {
    String text = texts.get(path);
    if (text != null) {
      return ProtoFile.Companion.get(ProtoParser.Companion.parse(Location.get(path), text));
    }
    try {
      return CoreLoader.INSTANCE.load(path);
    } catch (IllegalStateException e) {
      throw new IllegalArgumentException(
          "it imports " + path + ", which is not among its references", e);
    }
  }

  @Override
  public Loader withErrors(ErrorCollector errors) {
    return this;
  }
}
