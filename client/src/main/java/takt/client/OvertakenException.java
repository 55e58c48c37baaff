package takt.client;

/** A running job has let go of a checkpoint, or of lineage, before it was read. */
public final class OvertakenException extends TaktException {
  private static final long serialVersionUID = 1;

  OvertakenException(String job) {
    super(
        "job '"
            + job
            + "' has let go of what was being read, as it ran on; try again, or stop the job first with 'takt stop'");
  }
}
