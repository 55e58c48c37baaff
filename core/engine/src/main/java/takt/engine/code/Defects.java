package takt.engine.code;

import java.util.HashMap;
import java.util.Map;
import takt.base.World;
import takt.engine.policy.FailureTuning;

/**
 * A node's recent exceptions that nothing foresaw. The first in a job may be the node's own, so the
 * node only starts that job anew. One that the job causes comes again, and then fails it.
 */
public final class Defects {
  private final World world;
  private final Map<Long, Long> lastMsByJob = new HashMap<>();

  public Defects(World world) {
    this.world = world;
  }

  /** Notes one, and returns whether the job is to fail. */
  public boolean isRepeat(long job, Throwable defect) {
    world.metDefect(defect);
    long nowMs = world.loop().millis();
    lastMsByJob.values().removeIf(lastMs -> nowMs - lastMs > FailureTuning.DEFECT_KEPT_MS);
    return lastMsByJob.put(job, nowMs) != null;
  }

  /** Why the job has failed. */
  public static String describe(String node, Throwable defect) {
    return "%s met an error with this job: %s. Its log has the details; `takt resume` goes on from the last committed batch"
        .formatted(node, defect);
  }
}
