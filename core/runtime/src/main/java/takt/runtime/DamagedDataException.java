package takt.runtime;

/**
 * Rows, a chunk or a shuffle buffer are not what a lane writes, or are of a version it does not
 * know.
 */
public final class DamagedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedDataException(String message) {
    super(message);
  }
}
