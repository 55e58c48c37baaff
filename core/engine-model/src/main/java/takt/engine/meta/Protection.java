package takt.engine.meta;

/**
 * Whether a running job has a second copy, so that a worker's failure makes no batch late.
 *
 * @param why a clause for the user that says why it has none; else empty
 */
public record Protection(State state, String why) {
  public static final Protection WHOLE = new Protection(State.PROTECTED, "");

  /** Tells what needs attention from what is as the job and the cluster were set up. */
  public enum State {
    PROTECTED,
    /** It should be protected, and is not. */
    MISSING,
    /** Its settings, its source or the cluster's size rule protection out. */
    OFF
  }

  public static Protection missing(String why) {
    return new Protection(State.MISSING, why);
  }

  public static Protection off(String why) {
    return new Protection(State.OFF, why);
  }
}
