package takt.engine.coordinator;

/**
 * This coordinator does not lead, or lost the lead while it worked on the request, which may then
 * have taken effect.
 */
public final class NotLeaderException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotLeaderException() {
    super("this coordinator does not lead the cluster");
  }
}
