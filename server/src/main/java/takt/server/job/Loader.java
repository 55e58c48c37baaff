package takt.server.job;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import takt.api.connector.LogSink;
import takt.api.connector.Semantics;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkProvider;
import takt.connectors.Providers;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.JobLoader;
import takt.engine.job.JobSpec;
import takt.engine.job.Submission;

/** Loads built-in jobs and users' jars, and finds their connectors by an address's scheme. */
public final class Loader implements JobLoader {
  private final Path scratch;

  /** The scratch folder holds each jar for the moment that it takes to open it. */
  public Loader(Path scratch) {
    this.scratch = scratch;
  }

  @Override
  public Pinned pin(long jobId, Submission submission) throws IOException {
    try (JobCode code =
        JobCode.open(
            submission.code(), submission.jar(), submission.options(), Semantics.LATEST, scratch)) {
      return new Pinned(
          new JobSources(code).pin(jobId, submission), pinSink(code, jobId, submission));
    }
  }

  @Override
  public OpenJob load(JobSpec spec, byte[] jar) throws IOException {
    JobCode code =
        JobCode.open(
            spec.code().name(), jar, spec.code().options(), spec.code().semantics(), scratch);
    try {
      return new OpenJob(code, new JobSources(code).open(spec));
    } catch (IOException | RuntimeException | Error e) {
      code.close();
      throw e;
    }
  }

  private static Endpoint pinSink(JobCode code, long jobId, Submission submission)
      throws IOException {
    String address = submission.sink();
    for (Endpoint own : List.of(Endpoint.STORE, Endpoint.DISCARD)) {
      if (address.equals(own.label())) {
        return own;
      }
    }
    SinkProvider provider = Providers.sink(code.providers(SinkProvider.class), address);
    Export from = submission.from();
    SinkContext context =
        code.sinkContext(submission.name(), from == null ? jobId : from.descent().firstId());
    Endpoint endpoint = endpoint(address, provider.pin(address, context));
    if (from != null) {
      try (Sink sink = provider.open(endpoint.pinned(), context)) {
        requireSeam(from, endpoint, filled(sink));
      }
    }
    return endpoint;
  }

  private static ShardProgress filled(Sink sink) throws IOException {
    if (sink instanceof LogSink logs) {
      return logs.filled();
    }
    try (ShardWriter first = sink.claim(0)) {
      return first.claimedAt();
    }
  }

  /**
   * A sink that the exported job filled must end exactly at the export. Batches that are run again
   * may be cut elsewhere, so passing over those that it has could lose or repeat records.
   */
  private static void requireSeam(Export from, Endpoint sink, ShardProgress found) {
    long first = from.descent().firstBatch();
    if (!found.equals(ShardProgress.START)
        && !(from.settled() && found.equals(new ShardProgress(first, first)))) {
      throw new IllegalArgumentException(
          ("%s has the output of job '%s' through batch %d, and the export %s batch %d, so rows could be repeated or lost;"
                  + " stop the job that fills it with 'takt stop' and export that, or give another sink")
              .formatted(
                  sink.label(),
                  from.job(),
                  found.nextBatch() - 1,
                  from.settled() ? "ends with" : "was taken as the job ran, after",
                  first - 1));
    }
  }

  private static Endpoint endpoint(String address, String pinned) {
    return new Endpoint(Providers.scheme(address), Addresses.label(address), pinned);
  }
}
