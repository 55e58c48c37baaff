package takt.api.connector;

import java.util.Set;

/**
 * What a source knows of the job that reads it.
 *
 * @param jobId unique to one submission, unlike the name
 * @param recordType the record class that the job decodes its input to
 * @param optionalFields fields of that class that the input may lack; they then read as zero or
 *     null
 */
public record SourceContext(
    String jobName,
    long jobId,
    long intervalMs,
    Class<?> recordType,
    Set<String> optionalFields,
    Semantics semantics) {
  public SourceContext(
      String jobName,
      long jobId,
      long intervalMs,
      Class<?> recordType,
      Set<String> optionalFields) {
    this(jobName, jobId, intervalMs, recordType, optionalFields, Semantics.LATEST);
  }
}
