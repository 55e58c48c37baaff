package takt.runtime.disk;

/**
 * A lane lacks some of its state, as when the disk has not given back what it wrote. The lane gives
 * no result any more, until {@link takt.runtime.Lane#dropAll}.
 */
public final class StateLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isOwnDisksFault;

  StateLostException(String message, boolean isOwnDisksFault) {
    super(message);
    this.isOwnDisksFault = isOwnDisksFault;
  }

  public boolean isOwnDisksFault() {
    return isOwnDisksFault;
  }
}
