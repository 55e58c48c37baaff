package takt.connectors.format;

import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import takt.api.connector.Decoder;
import takt.api.connector.Semantics;
import takt.api.connector.SourceContext;

/** How a record is laid out in bytes. */
public enum Format {
  /** The components in order, little-endian, without padding. */
  BINARY,
  /** One line of comma-separated values, with the components in order. */
  CSV,
  /** One object, whose keys are the components' names. */
  JSON,
  /** A zero byte, a schema's id in a registry, and a record of that schema. */
  AVRO,
  /** Likewise, with the place of the message's type in its file after the id. */
  PROTOBUF;

  /** Whether its records name their schemas in a registry. {@link FramedDecoders} reads those. */
  public boolean isFramed() {
    return this == AVRO || this == PROTOBUF;
  }

  /** The format that an address names, such as {@code json}. */
  public static Format named(String name) {
    for (Format format : values()) {
      if (format.toString().equals(name)) {
        return format;
      }
    }
    throw new IllegalArgumentException(
        "unknown format '" + name + "': use json, csv, binary, avro or protobuf");
  }

  /**
   * Makes a decoder for use by one thread. It throws {@link DecodeException} for a bad record.
   *
   * @param optionalFields components, by either spelling, that a text record may lack
   * @throws IllegalArgumentException with a message for the user, if the class cannot be decoded
   */
  public <T> Decoder<T> decoder(Class<T> type, Set<String> optionalFields) {
    return decoder(type, optionalFields, Semantics.LATEST);
  }

  /** Makes a decoder that reads a job's input by the job's rules. */
  public <T> Decoder<T> decoder(Class<T> type, SourceContext job) {
    return decoder(type, job.optionalFields(), job.semantics());
  }

  private <T> Decoder<T> decoder(Class<T> type, Set<String> optionalFields, Semantics semantics) {
    return switch (this) {
      case AVRO, PROTOBUF ->
          throw new IllegalArgumentException(
              "format=" + this + " is for Kafka topics with a schema registry");
      case BINARY -> BinaryDecoders.of(type);
      case CSV ->
          CsvDecoder.inComponentOrder(type, new RecordShape(type, optionalFields, semantics));
      case JSON -> new JsonDecoder<>(type, new RecordShape(type, optionalFields, semantics));
    };
  }

  /** The size of a class's records in the binary format, if they all have the same. */
  public static OptionalInt binarySizeBytes(Class<?> type) {
    FixedLayout layout = FixedLayout.of(new RecordShape(type));
    return layout == null ? OptionalInt.empty() : OptionalInt.of(layout.sizeBytes());
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
