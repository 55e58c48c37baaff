package takt.connectors.format;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.avro.InvalidNumberEncodingException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;
import takt.api.connector.SourceContext;
import takt.api.migrations.Rule;
import takt.connectors.registry.ProtoFiles;
import takt.connectors.registry.Registry;
import takt.connectors.registry.SchemaRulings;
import takt.connectors.registry.SchemaRulings.Ruling;

/**
 * Decoders for records that name their schema in a registry. They share the schemas, each of which
 * is fetched once. Thread-safe.
 */
public final class FramedDecoders {
  /** In place of a unit: milliseconds, or whichever is the only one of its kind. */
  public static final String USUAL_UNIT = "";

  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** At this bound all are forgotten, and fetched again when they are needed. */
  private static final int MAX_SCHEMAS = 1000;

  /** Reads what follows the header, for one schema. Returns a record or a complaint. */
  private interface Body {
    @Nullable Object read(byte[] bytes, int start, int length, AvroInput avro) throws IOException;
  }

  private record Known(int edition, Ruling ruling, Body body) {}

  private final Format format;
  private final Registry registry;
  private final RecordShape shape;
  private final Map<String, String> pinnedUnits;
  private final Map<Integer, Known> known = new ConcurrentHashMap<>();

  /**
   * @param pinnedUnits by field; see {@link #unitAt}
   */
  public FramedDecoders(
      Format format,
      Registry registry,
      Class<?> type,
      SourceContext job,
      Map<String, String> pinnedUnits) {
    this.pinnedUnits = pinnedUnits;
    this.format = format;
    this.registry = registry;
    shape = new RecordShape(type, job.optionalFields(), job.semantics());
  }

  /**
   * Throws {@link IllegalArgumentException} if the job can read no record of the subject's latest
   * schema.
   *
   * @return the units of that schema's times
   */
  public Map<String, String> checkLatest(String subject) throws IOException {
    Optional<Registry.Schema> latest = registry.latest(subject);
    try {
      if (latest.isPresent()) {
        bind(latest.get(), unitsOf(latest.get())::get);
      }
      return latest.map(this::unitsOf).orElse(Map.of());
    } catch (DecodeException e) {
      throw new IllegalArgumentException(
          "the job cannot read the latest schema of '%s': %s".formatted(subject, e.getMessage()),
          e);
    }
  }

  /** Makes a decoder of one partition, for one thread. */
  public <T> Decoder<T> decoder(Class<T> type, int partition, SchemaRulings rulings) {
    AvroInput avro = new AvroInput();
    return new Decoder<>() {
      @Override
      public T decode(byte[] bytes, int start, int length) throws IOException {
        return decodeAt(0, bytes, start, length);
      }

      @Override
      public T decodeAt(long offset, byte[] bytes, int start, int length) throws IOException {
        Object value =
            body(schemaId(bytes, start, length), partition, offset, rulings)
                .read(bytes, start + HEADER_BYTES, length - HEADER_BYTES, avro);
        if (value == null || value instanceof DecodeException) {
          throw value == null ? new DecodeException("the record is null") : (DecodeException) value;
        }
        return type.cast(value);
      }
    };
  }

  /** The id that a record starts with. It is negative if there is none. */
  public static int schemaIdOf(byte[] bytes, int start, int length) {
    return length < HEADER_BYTES || bytes[start] != 0
        ? -1
        : ByteBuffer.wrap(bytes).getInt(start + 1);
  }

  private static int schemaId(byte[] bytes, int start, int length) throws DecodeException {
    int id = schemaIdOf(bytes, start, length);
    if (id < 0) {
      throw new DecodeException("it does not start with a zero byte and a schema's id");
    }
    return id;
  }

  private Body body(int id, int partition, long offset, SchemaRulings rulings) throws IOException {
    Known its = known.get(id);
    int edition = rulings.edition();
    if (its == null || its.edition != edition || !its.ruling.settles(partition, offset)) {
      Ruling ruling = rulings.rule(registry, id, partition, offset, this::bringsAUnit);
      Registry.Schema schema = ruling.schema();
      its =
          new Known(
              edition, ruling, schema == null ? unknown(id) : bindOrComplain(id, schema, rulings));
      if (known.size() >= MAX_SCHEMAS) {
        known.clear();
      }
      known.put(id, its);
    }
    return its.ruling.rejects(partition, offset) ? unknown(id) : its.body;
  }

  private Body bindOrComplain(int id, Registry.Schema schema, SchemaRulings rulings)
      throws IOException {
    try {
      return bind(schema, path -> unitAt(path, rulings));
    } catch (DecodeException e) {
      return complain(id, e);
    }
  }

  private static Body unknown(int id) {
    return complain(
        id, new DecodeException("the registry had none when the record was first read"));
  }

  private static Body complain(int id, DecodeException cause) {
    DecodeException complaint = cause.in("schema " + id);
    return (bytes, start, length, avro) -> complaint;
  }

  private Body bind(Registry.Schema schema, Function<String, @Nullable String> unitAt)
      throws IOException {
    if (!schema.type().equals(format.name())) {
      throw new DecodeException(
          "it is %s, and the source has format=%s".formatted(schema.type(), format));
    }
    try {
      return format == Format.AVRO
          ? avro(schema, unitAt)
          : protobuf(ProtoFiles.parse(schema, shape.semantics()));
    } catch (UncheckedIOException fromTheRegistry) {
      throw fromTheRegistry.getCause();
    } catch (RuntimeException e) {
      throw new DecodeException("it cannot be parsed: " + e.getMessage());
    }
  }

  private static Schema parseAvro(Registry.Schema schema) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    schema.references().values().forEach(parser::parse);
    return parser.parse(schema.text());
  }

  /** The fields that the job reads as plain numbers, and that therefore need a unit. */
  public Set<String> numberFields() {
    return TimeUnits.numbersOf(shape);
  }

  /** By field, the units of a schema's times. */
  public Map<String, String> unitsOf(Registry.Schema schema) {
    try {
      return schema.type().equals(Format.AVRO.name())
          ? TimeUnits.of(parseAvro(schema), shape)
          : Map.of();
    } catch (RuntimeException cannotBeParsed) {
      return Map.of();
    }
  }

  private boolean bringsAUnit(Registry.Schema schema) {
    return shape.semantics().isStrict()
        && !Rule.UNITS_ARE_PINNED.holdsIn(shape.semantics())
        && !pinnedUnits.keySet().containsAll(unitsOf(schema).keySet());
  }

  /**
   * The pinned unit, or null for the usual one. Before V6, the first schema that has one decides.
   */
  private @Nullable String unitAt(String path, SchemaRulings rulings) {
    if (Rule.UNITS_ARE_PINNED.holdsIn(shape.semantics())) {
      String unit = pinnedUnits.getOrDefault(path, USUAL_UNIT);
      return unit.equals(USUAL_UNIT) ? null : unit;
    }
    try {
      return pinnedUnits.containsKey(path)
          ? pinnedUnits.get(path)
          : rulings.inOrder(registry).stream()
              .map(each -> unitsOf(each).get(path))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Body avro(Registry.Schema schema, Function<String, @Nullable String> unitAt)
      throws DecodeException {
    AvroReaders.Reader reader =
        new AvroReaders(shape.semantics(), unitAt).of(parseAvro(schema), shape);
    return (bytes, start, length, in) -> {
      in.open(bytes, start, length);
      try {
        Object value = reader.read(in);
        return in.bytesLeft() == 0
            ? value
            : new DecodeException(in.bytesLeft() + " bytes follow the record");
      } catch (EOFException e) {
        return new DecodeException("the record ends too early");
      } catch (InvalidNumberEncodingException e) {
        return new DecodeException("not Avro: a number is too long");
      }
    };
  }

  /** A file has many types of message, and each record says which is its own. */
  private Body protobuf(ProtoFiles.Parsed schema) throws DecodeException {
    MessageIndexes indexes =
        new MessageIndexes(
            schema, Rule.PROTOBUF_INDEXES_COUNT_BOTH_WAYS.holdsIn(shape.semantics()));
    ProtobufReaders messages = new ProtobufReaders(shape.semantics(), schema.extensions());
    Map<Descriptor, UnaryOperator<Object>> readers = new ConcurrentHashMap<>();
    List<Descriptor> all = schema.file().getMessageTypes();
    if (all.size() == 1
        && all.get(0).getNestedTypes().stream().allMatch(type -> type.getOptions().getMapEntry())) {
      readers.put(all.get(0), messages.of(all.get(0), shape));
    }
    return (bytes, start, length, avro) -> {
      try {
        CodedInputStream in = CodedInputStream.newInstance(bytes, start, length);
        Descriptor type = indexes.readType(in);
        UnaryOperator<Object> reader = readers.get(type);
        if (reader == null) {
          reader = messages.of(type, shape);
          readers.put(type, reader);
        }
        int read = in.getTotalBytesRead();
        return reader.apply(
            messages.parse(
                type, UnsafeByteOperations.unsafeWrap(bytes, start + read, length - read)));
      } catch (InvalidProtocolBufferException e) {
        return new DecodeException("not Protobuf: " + e.getMessage());
      }
    };
  }
}
