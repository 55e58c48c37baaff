package takt.runtime.input;

import java.util.Set;

/**
 * One of the sources that a job declares.
 *
 * @param name empty if it has none
 * @param type the record class that its input is decoded to
 * @param optionalFields the fields of that class that the input may lack
 * @param asMessages whether the job gets each record with its metadata
 * @param needsMetadata whether it does so, or a table checks the records' keys
 */
public record InputSchema(
    String name,
    Class<?> type,
    Set<String> optionalFields,
    boolean asMessages,
    boolean needsMetadata) {
  public InputSchema needingMetadata() {
    return new InputSchema(name, type, optionalFields, asMessages, true);
  }
}
