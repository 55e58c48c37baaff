package takt.client;

/** The job, output or batch that a request names does not exist, or no longer does. */
public final class NotFoundException extends TaktException {
  private static final long serialVersionUID = 1;

  public NotFoundException(String message) {
    super(message);
  }

  static NotFoundException deleted(String job) {
    return new NotFoundException("job '" + job + "' has been deleted");
  }
}
