package takt.api.connector;

import java.util.Set;

/**
 * What a source knows of the job that reads it.
 *
 * @param jobId unique to one submission, unlike the name
 * @param recordType the record class that the job decodes its input to
 * @param optionalFields fields of that class that the input may lack; they then read as zero or
 *     null
 * @param readsMessages what {@link RecordSink#wantsMetadata} will say until an upgrade, for a
 *     reader that fetches ahead
 * @param rereadMs for how long after a record's arrival a job that is on time may read it again. A
 *     log that expires must keep it for longer.
 */
public record SourceContext(
    String jobName,
    long jobId,
    long intervalMs,
    Class<?> recordType,
    Set<String> optionalFields,
    Semantics semantics,
    boolean readsMessages,
    long rereadMs) {
  public SourceContext(
      String jobName,
      long jobId,
      long intervalMs,
      Class<?> recordType,
      Set<String> optionalFields,
      Semantics semantics,
      boolean readsMessages) {
    this(jobName, jobId, intervalMs, recordType, optionalFields, semantics, readsMessages, 0);
  }

  public SourceContext(
      String jobName,
      long jobId,
      long intervalMs,
      Class<?> recordType,
      Set<String> optionalFields,
      Semantics semantics) {
    this(jobName, jobId, intervalMs, recordType, optionalFields, semantics, false);
  }

  public SourceContext(
      String jobName,
      long jobId,
      long intervalMs,
      Class<?> recordType,
      Set<String> optionalFields) {
    this(jobName, jobId, intervalMs, recordType, optionalFields, Semantics.LATEST);
  }
}
