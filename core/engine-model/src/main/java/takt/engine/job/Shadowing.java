package takt.engine.job;

/**
 * Makes a job the shadow of a live one. It has that job's origin, and so its batch numbers, and
 * runs a batch only once that job has committed it.
 *
 * @param originMs see {@link JobRecord#originMs}
 * @param joinsAt the live job's next batch at the submit. Earlier ones are the shadow's history,
 *     and run with the values that the parameters had then.
 * @param followedThrough the shadow's record has the live job's values up to this batch
 */
public record Shadowing(
    long liveId, String liveName, long originMs, long joinsAt, long followedThrough) {
  /**
   * Throws {@link IllegalArgumentException}, with a message for the user, unless it is a shadow.
   */
  public static Shadowing of(JobSpec job) {
    Shadowing its = job.shadowOf();
    if (its == null) {
      throw new IllegalArgumentException(
          "job %s is no shadow; name one that was submitted with --shadow-of"
              .formatted(job.name()));
    }
    return its;
  }

  /** Says that the live job is gone. */
  public String orphaned() {
    return "the shadow's live job, " + liveName + ", has been deleted";
  }

  public Shadowing followingThrough(long batch) {
    return new Shadowing(liveId, liveName, originMs, joinsAt, batch);
  }
}
