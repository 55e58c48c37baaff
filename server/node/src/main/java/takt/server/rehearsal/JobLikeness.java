package takt.server.rehearsal;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import takt.connectors.format.Format;
import takt.engine.job.Endpoint;
import takt.engine.job.JobSpec;
import takt.kafka.KafkaAddress;
import takt.kafka.Likeness;
import takt.kafka.sink.SinkLikeness;
import takt.kafka.source.SourceLikeness;

/**
 * What a rehearsal copies of a job on Kafka.
 *
 * @param source the one with the most partitions
 * @param sink the first on Kafka, if there is any
 */
record JobLikeness(Likeness source, @Nullable Likeness sink) {
  /** Empty if the job reads no topic. */
  static Optional<JobLikeness> of(JobSpec spec) {
    try {
      return read(spec);
    } catch (IOException e) {
      return Optional.empty(); // The job's loading fails too, and says why.
    }
  }

  private static Optional<JobLikeness> read(JobSpec spec) throws IOException {
    Likeness source = null;
    for (Endpoint.Member part : spec.source().partsOf(KafkaAddress.SCHEME)) {
      Likeness its = SourceLikeness.of(part.pinned());
      source = source == null || its.partitions() > source.partitions() ? its : source;
    }
    if (source == null) {
      return Optional.empty();
    }
    List<Endpoint.Member> sinks = spec.sink().partsOf(KafkaAddress.SCHEME);
    Likeness sink = sinks.isEmpty() ? null : SinkLikeness.of(sinks.get(0).pinned());
    return Optional.of(
        new JobLikeness(
            forPractice(source, source.options()),
            sink == null ? null : forPractice(sink, sink.options().isEmpty() ? "" : "&key=id")));
  }

  boolean usesTls() {
    return source.usesTls() || (sink != null && sink.usesTls());
  }

  /** There is neither a registry nor the job's own decoder to practise with. */
  private static Likeness forPractice(Likeness like, String options) {
    return new Likeness(
        like.isPlain() ? like.format() : Format.JSON,
        options,
        like.usesTls(),
        like.partitions(),
        true);
  }
}
