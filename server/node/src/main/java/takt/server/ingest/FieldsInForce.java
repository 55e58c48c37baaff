package takt.server.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import takt.connectors.format.InputField;
import takt.engine.job.Code;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.kafka.source.schemas.TopicLayout;
import takt.server.job.InputFields;

/**
 * The fields by which a record that is appended now will be read.
 *
 * @param doubt why that cannot be said yet; the fields are then the latest that are known
 */
record FieldsInForce(List<InputField> fields, Optional<String> doubt) {
  static FieldsInForce of(JobRecord job, int source, TopicLayout topic, long nowMs)
      throws IOException {
    Optional<InputFields> latest = InputFields.of(job.latestCode(), source, topic);
    if (latest.isEmpty()) {
      return new FieldsInForce(
          topic.fieldsAtSubmit(),
          Optional.of(
              "an earlier release stored the job's code without its fields, which CSV needs until the job has run or been upgraded"));
    }
    for (Code leaving : stillReading(job, nowMs)) {
      if (!InputFields.of(leaving, source, topic)
          .map(InputFields::fields)
          .equals(latest.map(InputFields::fields))) {
        return new FieldsInForce(
            latest.get().fields(),
            Optional.of("the job is being upgraded to code that reads other fields"));
      }
    }
    return new FieldsInForce(latest.get().fields(), Optional.empty());
  }

  /** The earlier revisions whose last batch has yet to close. */
  private static List<Code> stillReading(JobRecord job, long nowMs) {
    List<Code> earlier = new ArrayList<>();
    if (job.upgrade() != null && job.state() == JobState.STOPPING) {
      earlier.add(job.spec().code());
    }
    job.spec().predecessors().stream()
        .filter(each -> job.closesAtMs(each.lastBatch()) > nowMs)
        .forEach(each -> earlier.add(each.code()));
    return earlier;
  }
}
