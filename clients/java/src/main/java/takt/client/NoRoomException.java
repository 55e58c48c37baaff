package takt.client;

/** A {@link Room} cannot have the bytes that were asked for. */
public final class NoRoomException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isLasting;

  public NoRoomException(String message, boolean isLasting) {
    super(message, null, false, false);
    this.isLasting = isLasting;
  }

  /** Whether the work would not fit even if it were alone. */
  public boolean isLasting() {
    return isLasting;
  }
}
