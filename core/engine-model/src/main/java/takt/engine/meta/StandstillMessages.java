package takt.engine.meta;

import java.util.List;
import org.jspecify.annotations.Nullable;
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

  /** The jobs that stand still, and how those that run are protected. */
  @Message(tag = 111)
  public record StandstillsAre(long question, List<Job> jobs, @Added(6) List<Running> running) {
    /** With pairs, it has for each of its places the ids of the workers that hold it. */
    public record Running(String name, @Nullable Protection protection, List<List<String>> pairs) {
      public static final Running UNKNOWN = new Running("", null, List.of());
    }

    /** One of them, with a sentence for its user. */
    public record Job(String name, String why) {}
  }
}
