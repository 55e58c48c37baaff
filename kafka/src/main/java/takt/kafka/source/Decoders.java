package takt.kafka.source;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import takt.api.connector.Decoder;
import takt.api.connector.SourceContext;
import takt.connectors.format.Format;

/** Makes a topic's decoder: a format's, or one of the user's own. */
final class Decoders {
  private Decoders() {}

  /** A record class's components, as the text formats name them. */
  static List<Inlet.Field> fields(Class<?> type) {
    var snakeCase = new SnakeCaseStrategy();
    return Stream.ofNullable(type.getRecordComponents())
        .flatMap(Arrays::stream)
        .map(
            each ->
                new Inlet.Field(
                    snakeCase.translate(each.getName()),
                    each.getType() == String.class || each.getType().isEnum()))
        .toList();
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
