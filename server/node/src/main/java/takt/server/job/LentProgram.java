package takt.server.job;

import java.io.Closeable;
import java.io.IOException;
import takt.api.connector.Semantics;
import takt.engine.job.JobLoader;
import takt.engine.job.JobSpec;
import takt.engine.job.Submission;
import takt.runtime.Program;

/** A program that runs as other jobs too, with Takt's own connectors. They leave it open. */
public final class LentProgram {
  private final CompiledJob code;

  public LentProgram(Program program) {
    code = new CompiledJob(program, LentProgram.class.getClassLoader(), Semantics.LATEST);
  }

  public JobLoader.Pinned pin(long jobId, Submission submission) throws IOException {
    return Loader.pin(code, jobId, submission, null);
  }

  /**
   * @param closed hears that the job is closed
   */
  public OpenJob load(JobSpec spec, Closeable closed) throws IOException {
    return new OpenJob(code, spec, new JobSources(code).open(spec), Loader.Rehearser.NONE, closed);
  }
}
