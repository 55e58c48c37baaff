package takt.kafka.source;

import java.util.List;
import takt.api.connector.Decoder;
import takt.api.connector.SourceContext;
import takt.connectors.format.Format;
import takt.connectors.format.InputField;

/** Makes a topic's decoder: a format's, or one of the user's own. */
final class Decoders {
  private Decoders() {}

  /** The job's fields, or none if only a decoder of its own can make its records. */
  static List<InputField> fields(SourceContext job) {
    try {
      return InputField.of(job);
    } catch (IllegalArgumentException notForTheTextFormats) {
      return List.of();
    }
  }

  /**
   * Makes a decoder for one thread.
   *
   * @param className of a {@link Decoder} beside the job's record class, or empty
   */
  static <T> Decoder<T> of(String format, String className, Class<T> type, SourceContext job) {
    if (className.isEmpty()) {
      return Format.named(format).decoder(type, job);
    }
    Decoder<?> own;
    try {
      own =
          Class.forName(className, false, job.recordType().getClassLoader())
              .asSubclass(Decoder.class)
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException | ClassCastException e) {
      throw new IllegalArgumentException(
          ("cannot use decoder=%s (%s): it must be a public class in the job's jar that implements"
                  + " Decoder<%s> and has a public constructor without parameters")
              .formatted(className, e.getCause() == null ? e : e.getCause(), type.getSimpleName()),
          e);
    }
    return (bytes, start, length) -> type.cast(own.decode(bytes, start, length));
  }
}
