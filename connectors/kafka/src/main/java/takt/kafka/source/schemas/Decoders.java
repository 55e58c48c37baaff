package takt.kafka.source.schemas;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;
import takt.api.Options;
import takt.api.connector.Decoder;
import takt.api.connector.GivenOptions;
import takt.api.connector.SourceContext;
import takt.connectors.format.Format;
import takt.connectors.format.FramedDecoders;
import takt.connectors.format.InputField;
import takt.connectors.registry.SchemaRulings;
import takt.kafka.KafkaConnection;
import takt.kafka.RegistrySettings;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.fetch.OversizeValue;

/** Makes a topic's decoder: a format's, or one of the user's own. */
public final class Decoders {
  /** Its threads start when they are needed, and end when they have been idle. */
  private final Executor helpers = new ForkJoinPool(Runtime.getRuntime().availableProcessors());

  private final Map<String, String> given;
  private final Format format;
  private final String className;
  private final SourceContext job;
  private final @Nullable FramedDecoders framed;

  /**
   * @param className of a {@link Decoder} beside the job's record class, or empty
   * @param timeUnits see {@link PinnedTopic#timeUnits}
   */
  public Decoders(
      KafkaConnection connection,
      String format,
      String className,
      SourceContext job,
      @Nullable Map<String, String> timeUnits) {
    given = DecodingSettings.of(connection).ofDecoder();
    this.format = Format.named(format);
    this.className = className;
    this.job = job;

    framed =
        className.isEmpty() && this.format.isFramed()
            ? new FramedDecoders(
                this.format,
                new RegistrySettings(connection).registry(),
                job.recordType(),
                job,
                timeUnits == null ? Map.of() : timeUnits)
            : null;
  }

  /** The job's fields, or none if only a decoder of its own can make its records. */
  public static List<InputField> fields(SourceContext job) {
    return InputField.ofTextFormats(job);
  }

  /**
   * Throws {@link IllegalArgumentException} if it is clear at submit that the topic cannot be
   * decoded.
   *
   * @return the units of the times in the topic's latest schema
   */
  public Map<String, String> check(String topic) throws IOException {
    if (className.isEmpty() && !given.isEmpty()) {
      throw new IllegalArgumentException("options of the form decoder.NAME need decoder=CLASS");
    }
    if (framed != null) {
      return framed.checkLatest(topic + "-value");
    }
    Decoder<?> unused = unframed(job.recordType());
    return Map.of();
  }

  /** Makes a decoder of one partition, for one thread. */
  public <T> Decoder<T> make(Class<T> type, int partition, SchemaRulings rulings) {
    if (className.isEmpty() && (format == Format.JSON || format == Format.CSV)) {
      return new SharedDecoder<>(type, () -> unframed(type), helpers);
    }
    return OversizeValue.rejectedBefore(
        framed != null ? framed.decoder(type, partition, rulings) : unframed(type));
  }

  /** The names of the options that the user's decoder asks for. */
  public Set<String> optionNames() {
    GivenOptions options = new GivenOptions(given);
    if (!className.isEmpty()) {
      Decoder<?> unused = own(job.recordType(), options);
    }
    return options.asked();
  }

  private <T> Decoder<T> unframed(Class<T> type) {
    return className.isEmpty() ? format.decoder(type, job) : own(type, new GivenOptions(given));
  }

  private <T> Decoder<T> own(Class<T> type, GivenOptions options) {
    Decoder<?> own;
    try {
      var found =
          Class.forName(className, false, job.recordType().getClassLoader())
              .asSubclass(Decoder.class);
      boolean takesOptions =
          Arrays.stream(found.getConstructors())
              .anyMatch(
                  each -> Arrays.equals(each.getParameterTypes(), new Class<?>[] {Options.class}));
      own =
          takesOptions
              ? found.getConstructor(Options.class).newInstance(options)
              : found.getConstructor().newInstance();
    } catch (ReflectiveOperationException | ClassCastException e) {
      throw new IllegalArgumentException(
          ("cannot use decoder=%s (%s): it must be a public class in the job's jar that implements"
                  + " Decoder<%s> and has a public constructor that takes Options or nothing")
              .formatted(className, e.getCause() == null ? e : e.getCause(), type.getSimpleName()),
          e);
    }
    options.requireAllAsked("decoder");
    return new Decoder<>() {
      @Override
      public T decode(byte[] bytes, int start, int length) throws IOException {
        return type.cast(own.decode(bytes, start, length));
      }

      @Override
      public T decodeAt(long offset, byte[] bytes, int start, int length) throws IOException {
        return type.cast(own.decodeAt(offset, bytes, start, length));
      }
    };
  }
}
