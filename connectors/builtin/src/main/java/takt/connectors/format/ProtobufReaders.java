package takt.connectors.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.connectors.format.Scalar.Kind;

/**
 * Turns Protobuf messages into a job's records, as {@link Conversions} do. Fields match by name.
 */
final class ProtobufReaders {
  /**
   * Whether a value that does not fit its field is a complaint, and not read as the parser has it.
   */
  private final boolean strict;

  private final Semantics semantics;
  private final ProtobufFields known;

  ProtobufReaders(Semantics semantics, List<FieldDescriptor> extensions) {
    this.semantics = semantics;
    known =
        new ProtobufFields(
            Rule.PROTOBUF_EXTENSIONS_ARE_FIELDS.holdsIn(semantics) ? extensions : List.of());
    strict = Rule.PROTOBUF_VALUES_ARE_CHECKED.holdsIn(semantics);
  }

  /** Parses the message that fills these bytes. */
  Message parse(Descriptor type, ByteString bytes) throws IOException {
    return DynamicMessage.parseFrom(
        type, strict ? ProtobufMisfits.marked(known, type, bytes) : bytes, known.registry);
  }

  /**
   * @throws DecodeException if no message of the type is a value of the target
   */
  UnaryOperator<Object> of(Descriptor type, ValueType target) throws DecodeException {
    if (type.getFullName().equals("google.protobuf.Timestamp")
        && Conversions.is(target, Kind.INSTANT)) {
      return message -> instant((Message) message, type);
    }
    if (type.getFile().getName().equals("google/protobuf/wrappers.proto")
        && !(target instanceof RecordShape)) {
      FieldDescriptor wrapped = type.getFields().get(0);
      UnaryOperator<Object> inner = value(wrapped, target);
      return message -> read((Message) message, wrapped, inner);
    }
    if (!(target instanceof RecordShape shape)) {
      throw Conversions.mismatch(target, "a message " + type.getFullName());
    }
    return record(known.of(type), shape);
  }

  private Object read(Message message, FieldDescriptor field, UnaryOperator<Object> conversion) {
    return misfits(message, field) ? misfit(field) : conversion.apply(message.getField(field));
  }

  private boolean misfits(Message message, FieldDescriptor field) {
    return strict && message.getUnknownFields().hasField(field.getNumber());
  }

  private static DecodeException misfit(FieldDescriptor field) {
    return new DecodeException(
        field.getType() == FieldDescriptor.Type.STRING
            ? "the value is no string in UTF-8"
            : "the value does not fit the schema's "
                + field.getType().name().toLowerCase(Locale.ROOT));
  }

  private Object instant(Message time, Descriptor type) {
    FieldDescriptor seconds = type.findFieldByName("seconds");
    FieldDescriptor nanos = type.findFieldByName("nanos");
    if (misfits(time, seconds) || misfits(time, nanos)) {
      return new DecodeException("the value does not fit the schema's Timestamp");
    }
    try {
      return Instant.ofEpochSecond((Long) time.getField(seconds), (Integer) time.getField(nanos));
    } catch (DateTimeException | ArithmeticException e) {
      return new DecodeException("the time is out of range");
    }
  }

  private UnaryOperator<Object> record(List<FieldDescriptor> all, RecordShape shape)
      throws DecodeException {
    Map<Integer, List<FieldDescriptor>> byTaker = new HashMap<>();
    List<FieldDescriptor> fields = new ArrayList<>();
    for (FieldDescriptor each : all) {
      int taker = shape.names().takerOf(each.getName());
      if (!each.isExtension()
          || (taker == FieldNames.NONE ? semantics.isStrict() : !byTaker.containsKey(taker))) {
        fields.add(each);
      }
      byTaker.computeIfAbsent(taker, unused -> new ArrayList<>()).add(each);
    }
    int[] sourceOf = shape.names().columns(fields.stream().map(FieldDescriptor::getName).toList());
    List<Function<Message, @Nullable Object>> readers = new ArrayList<>();
    for (int i = 0; i < sourceOf.length; i++) {
      try {
        readers.add(
            sourceOf[i] == FieldNames.NONE
                ? message -> null
                : oneOf(
                    fields.get(sourceOf[i]),
                    byTaker.getOrDefault(i, List.of()),
                    shape.field(i).type()));
      } catch (DecodeException e) {
        if (!shape.field(i).lenient()) {
          throw e.in(shape.field(i).name());
        }
        readers.add(message -> null);
      }
    }
    return message -> {
      @Nullable Object[] values = new Object[sourceOf.length];
      for (int i = 0; i < values.length; i++) {
        values[i] = readers.get(i).apply((Message) message);
      }
      return Conversions.record(shape, values);
    };
  }

  /**
   * Reads a component that all these fields are named for. If the chosen one is the message's own,
   * it hides the others. Among extensions, those count that a record sets. Tolerant rules reject no
   * record for an extension, since their jars have run without seeing any.
   */
  private Function<Message, @Nullable Object> oneOf(
      FieldDescriptor chosen, List<FieldDescriptor> rivals, ValueType target)
      throws DecodeException {
    if (!chosen.isExtension() || (rivals.size() == 1 && semantics.isStrict())) {
      return field(chosen, target);
    }
    List<Function<Message, @Nullable Object>> readers = new ArrayList<>();
    for (FieldDescriptor each : rivals) {
      try {
        readers.add(field(each, target));
      } catch (DecodeException e) {
        readers.add(message -> isSet(message, each) ? e : null);
      }
    }
    DecodeException clash =
        new DecodeException(
            "it has different values in the extensions "
                + FieldNames.shown(rivals.stream().map(FieldDescriptor::getFullName).toList()));
    return message -> {
      boolean anyIsSet = rivals.stream().anyMatch(each -> isSet(message, each));
      Set<@Nullable Object> values = new HashSet<>();
      for (int i = 0; i < rivals.size(); i++) {
        if (!anyIsSet || isSet(message, rivals.get(i))) {
          values.add(readers.get(i).apply(message));
        }
      }
      Object value = values.size() == 1 ? values.iterator().next() : anyIsSet ? clash : null;
      return value instanceof DecodeException && !semantics.isStrict() ? null : value;
    };
  }

  private boolean isSet(Message message, FieldDescriptor field) {
    return misfits(message, field)
        || (field.isRepeated()
            ? message.getRepeatedFieldCount(field) > 0
            : message.hasField(field));
  }

  private Function<Message, @Nullable Object> field(FieldDescriptor field, ValueType target)
      throws DecodeException {
    Function<Message, @Nullable Object> reader = fittingField(field, target);
    return message -> misfits(message, field) ? misfit(field) : reader.apply(message);
  }

  private Function<Message, @Nullable Object> fittingField(FieldDescriptor field, ValueType target)
      throws DecodeException {
    if (field.isMapField()) {
      return map(field, target);
    }
    if (field.isRepeated()) {
      if (!(target instanceof ValueType.Sequence sequence)) {
        throw Conversions.mismatch(target, "a repeated field");
      }
      UnaryOperator<Object> element = value(field, sequence.element());
      return message -> {
        List<@Nullable Object> read = new ArrayList<>();
        ((List<?>) message.getField(field)).forEach(each -> read.add(element.apply(each)));
        return Conversions.sequence(sequence, read);
      };
    }
    UnaryOperator<Object> value = value(field, target);
    boolean mayLack = field.hasPresence() && !field.hasDefaultValue();
    return message ->
        mayLack && !message.hasField(field) ? null : value.apply(message.getField(field));
  }

  private Function<Message, @Nullable Object> map(FieldDescriptor field, ValueType target)
      throws DecodeException {
    if (!(target instanceof ValueType.Mapping mapping)) {
      throw Conversions.mismatch(target, "a map");
    }
    FieldDescriptor keyField = field.getMessageType().findFieldByNumber(1);
    FieldDescriptor valueField = field.getMessageType().findFieldByNumber(2);
    UnaryOperator<Object> key = value(keyField, mapping.key());
    UnaryOperator<Object> value = value(valueField, mapping.value());
    return message -> {
      List<Conversions.Entry> read = new ArrayList<>();
      for (Object each : (List<?>) message.getField(field)) {
        Message entry = (Message) each;
        read.add(
            new Conversions.Entry(
                entry.getField(keyField),
                read(entry, keyField, key),
                read(entry, valueField, value)));
      }
      return Conversions.map(read, strict);
    };
  }

  private UnaryOperator<Object> value(FieldDescriptor field, ValueType target)
      throws DecodeException {
    return switch (field.getType()) {
      case INT32, SINT32, SFIXED32, INT64, SINT64, SFIXED64 -> Conversions.ofWhole(target);
      case UINT32, FIXED32 -> {
        UnaryOperator<Object> whole = Conversions.ofWhole(target);
        yield value -> whole.apply(Integer.toUnsignedLong((Integer) value));
      }
      case UINT64, FIXED64 -> {
        UnaryOperator<Object> whole = Conversions.ofWhole(target);
        yield value ->
            (Long) value >= 0
                ? whole.apply(value)
                : Conversions.parsed((Scalar) target, Long.toUnsignedString((Long) value));
      }
      case FLOAT, DOUBLE -> Conversions.ofFloating(target);
      case BOOL -> {
        Conversions.expect(target, "a boolean", Kind.BOOLEAN);
        yield value -> value;
      }
      case STRING -> Conversions.ofText(target);
      case ENUM -> {
        UnaryOperator<Object> text = Conversions.ofText(target);
        yield value -> {
          EnumValueDescriptor constant = (EnumValueDescriptor) value;
          return constant.getIndex() < 0
              ? new DecodeException("the schema has no constant " + constant.getNumber())
              : text.apply(constant.getName());
        };
      }
      case BYTES -> {
        if (target.javaClass() != byte[].class) {
          throw Conversions.mismatch(target, "bytes");
        }
        yield value -> ((ByteString) value).toByteArray();
      }
      case MESSAGE, GROUP -> of(field.getMessageType(), target);
    };
  }
}
