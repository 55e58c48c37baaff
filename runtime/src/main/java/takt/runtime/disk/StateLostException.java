package takt.runtime.disk;

/**
 * The disk has not given back what a lane wrote to it. The lane gives no result any more, until
 * {@link takt.runtime.Lane#dropAll}.
 */
public final class StateLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  StateLostException(String why) {
    super("The state on this worker's disk is damaged: " + why);
  }
}
