package takt.engine.job;

import java.io.IOException;
import takt.api.migrations.Rule;

/** A job has been making wrong records of its input. The message says what to do. */
public final class MisreadInputException extends IOException {
  private static final long serialVersionUID = 1;
  private static final String PREFIX = "misread input: ";

  public MisreadInputException(String message) {
    super(PREFIX + message);
  }

  /** Whether a job has failed with one, and no upgrade has since found its sources sound. */
  public static boolean holdsUp(JobRecord job) {
    return job.failure().startsWith(PREFIX)
        && !Rule.SCHEMAS_ARE_VERIFIED.holdsIn(job.latestCode().semantics());
  }
}
