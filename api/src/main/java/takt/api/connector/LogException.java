package takt.api.connector;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Why one of a sink's {@link Logs} did not do what was asked. An append may yet take effect. */
public final class LogException extends IOException {
  /** The remedy for a sink in which a job cannot go on. */
  public static final String USE_NEW_SINK =
      "Export this job and submit it with a new sink. That begins after the export, so the batches in between are in neither sink:"
          + " take them from this job with 'takt read' before you delete it with --drop-unpublished. A job without a checkpoint is submitted anew instead.";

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
  private final transient Logs.@Nullable Tip ifUnwritten;

  /** The message is a noun phrase that follows "waits for", or a sentence if entries are lost. */
  public LogException(Kind kind, String message, String remedy) {
    this(kind, message, remedy, null);
  }

  private LogException(Kind kind, String message, String remedy, Logs.@Nullable Tip ifUnwritten) {
    super(message);
    this.ifUnwritten = ifUnwritten;
    this.kind = kind;
    this.remedy = Objects.toString(remedy, "");
  }

  /**
   * Says that a log has removed what came after the known tip, and cannot tell whether any of that
   * was the job's.
   *
   * @param ifUnwritten the tip from which to look if none of it was
   */
  public static LogException unsure(String message, String remedy, Logs.Tip ifUnwritten) {
    return new LogException(Kind.REFUSED, message, remedy, ifUnwritten);
  }

  /** Null unless it is {@link #unsure}. */
  public Logs.@Nullable Tip ifUnwritten() {
    return ifUnwritten;
  }

  public Kind kind() {
    return kind;
  }

  /** What the user can do, as a sentence. */
  public String remedy() {
    return remedy;
  }
}
