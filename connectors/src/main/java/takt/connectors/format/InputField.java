package takt.connectors.format;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.connector.SourceContext;

/**
 * A component of an input record, for code that does not have the job's classes.
 *
 * @param text whether JSON holds its value in a string
 * @param required whether a record without a value is an error; null if that was not stored
 * @param exact whether no other spelling of the name stands for it
 */
public record InputField(String name, boolean text, @Nullable Boolean required, boolean exact) {
  /** The fields of a job's record class, which the text formats must be able to decode. */
  public static List<InputField> of(SourceContext job) {
    return new RecordShape(job.recordType(), job.optionalFields(), job.semantics())
        .names()
        .fields();
  }

  public boolean mustBePresent() {
    return Boolean.TRUE.equals(required);
  }

  public boolean mayBeAbsent() {
    return Boolean.FALSE.equals(required);
  }
}
