package takt.server.job;

import java.io.IOException;
import java.nio.file.Path;
import takt.api.connector.Semantics;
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
          new JobSources(code).pin(jobId, submission), new JobSinks(code).pin(jobId, submission));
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
}
