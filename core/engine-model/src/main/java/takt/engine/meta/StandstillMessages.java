package takt.engine.meta;

import java.util.List;
import takt.base.Added;
import takt.base.Message;

/** What a client and the leading coordinator say to each other about jobs that do not move. */
public final class StandstillMessages {
  /** A wait is reported to users once it has lasted this long. */
  public static final long LASTING_MS = 2000;

  private StandstillMessages() {}

  /** A client asks why jobs stand still. Only a leader answers. */
  @Message(tag = 110)
  public record StandstillsAsked(long question) {}

  /** The jobs that stand still, and those that have pairs. */
  @Message(tag = 111)
  public record StandstillsAre(long question, List<Job> jobs, @Added(6) List<Paired> paired) {
    /** A job with pairs, and for each of its places the ids of the workers that hold it. */
    public record Paired(String name, List<List<String>> pairs) {}

    /** One of them, with a sentence for its user. */
    public record Job(String name, String why) {}
  }
}
