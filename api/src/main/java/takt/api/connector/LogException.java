package takt.api.connector;

import java.io.IOException;

/** Why one of a sink's {@link Logs} did not do what was asked. An append may yet take effect. */
public final class LogException extends IOException {
  private static final long serialVersionUID = 1;

  /** What Takt does next. */
  public enum Kind {
    /** The log is asked again. */
    REFUSED,
    /** Likewise, and if another worker reaches the sink, the work moves there. */
    UNREACHABLE,
    /** Entries are gone that cannot be put back in their place. The job fails. */
    LOST
  }

  private final Kind kind;
  private final String remedy;

  /** The message is a noun phrase that follows "waits for", or a sentence if entries are lost. */
  public LogException(Kind kind, String message, String remedy) {
    super(message);
    this.kind = kind;
    this.remedy = remedy;
  }

  public Kind kind() {
    return kind;
  }

  /** What the user can do, as a sentence. */
  public String remedy() {
    return remedy;
  }
}
