package takt.client;

/**
 * A running job has let go of a checkpoint, or of lineage, before it was read. Or a checkpoint is
 * lost, and a new read finds another.
 */
public final class OvertakenException extends TaktException {
  private static final long serialVersionUID = 1;

  private final boolean byLoss;

  OvertakenException(String job) {
    this(
        "job '"
            + job
            + "' has let go of what was being read, as it ran on; try again, or stop the job first with 'takt stop'",
        false);
  }

  private OvertakenException(String message, boolean byLoss) {
    super(message);
    this.byLoss = byLoss;
  }

  static OvertakenException byLoss(String job) {
    return new OvertakenException(
        "a checkpoint of job '" + job + "' was lost as it was read; try again", true);
  }

  /** If so, nothing but a part of a checkpoint has been read. */
  public boolean isByLoss() {
    return byLoss;
  }
}
