package takt.connectors.format;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.SourceContext;

/**
 * A component of an input record, for code that does not have the job's classes.
 *
 * @param text whether JSON holds its value in a string
 * @param choice whether it is text, and yet an empty text is no value of it
 * @param required whether a record without a value is an error; null if that is not known
 * @param exact whether no other spelling of the name stands for it
 */
public record InputField(
    String name, boolean text, boolean choice, @Nullable Boolean required, boolean exact) {
  /** The fields of a job's record class, which the text formats must be able to decode. */
  public static List<InputField> of(SourceContext job) {
    return new RecordShape(job.recordType(), job.optionalFields(), job.semantics())
        .names()
        .fields();
  }

  /** The same, or none if only a decoder of the job's own can make its records. */
  public static List<InputField> ofTextFormats(SourceContext job) {
    try {
      return of(job);
    } catch (IllegalArgumentException notForTheTextFormats) {
      return List.of();
    }
  }

  /** The same field as far as it is known after an upgrade, which may have dropped it. */
  public InputField perhapsDropped() {
    return mustBePresent() ? new InputField(name, text, choice, null, exact) : this;
  }

  public boolean mustBePresent() {
    return Boolean.TRUE.equals(required);
  }

  /** Whether an empty CSV cell is surely no value of it. */
  public boolean needsValue() {
    return mustBePresent() && (!text || choice);
  }

  public boolean mayBeAbsent() {
    return Boolean.FALSE.equals(required);
  }
}
