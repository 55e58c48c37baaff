package takt.engine.commit;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobSpec;
import takt.engine.log.Manifest;
import takt.engine.log.Precedents;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.runtime.JobFailedException;

/**
 * Keeps a restored job from committing a batch otherwise than its originals did. Rows, answers,
 * reads and checkpoints all follow the commit, so none of a wrong restored job gets past this.
 */
final class PrecedentCheck {
  private boolean isReady;
  private @Nullable Precedents precedents;

  /** Calls back if it is not ready at once. */
  PrecedentCheck(MetastoreCalls meta, JobSpec job, Runnable ready) {
    isReady = job.archiving() == null || job.archiving().originalJob() == null;
    if (!isReady) {
      meta.latest(
          MetastorePaths.precedents(job.id()),
          found -> {
            precedents = found == null ? null : Precedents.FORMAT.decode(found.data());
            isReady = true;
            ready.run();
          });
    }
  }

  boolean isReady() {
    return isReady;
  }

  void require(Manifest made) {
    OptionalLong unlike = precedents == null ? OptionalLong.empty() : precedents.firstUnlike(made);
    if (unlike.isPresent()) {
      throw new JobFailedException(
          ("batch %d has come out otherwise than in the archived job, so this job cannot go on in"
                  + " its place. Delete it with --drop-unpublished, and submit it from the archive"
                  + " again, with the options and the source's address as they were. If they were, the"
                  + " input has changed or the code is not deterministic: give another sink and a new"
                  + " --archive")
              .formatted(unlike.getAsLong()));
    }
  }
}
