package takt.engine.reread;

import java.io.IOException;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;
import takt.engine.meta.Scope;
import takt.engine.policy.RecomputeTuning;

/**
 * The reads of one replay on one thread. After a timeout a new reader begins at the cut's start, so
 * that the replay keeps its progress.
 */
public final class Rereads {
  /**
   * A read that the source has not answered.
   *
   * @param patientUntilMs by the loop. To begin anew without this worker would cost all the time
   *     that the replay has run, so it is worth a wait as long.
   */
  public record Timeout(IOException cause, long patientUntilMs) {}

  /** Closes the reader that has timed out and gives a new one, or throws to give up. */
  public interface Renewal {
    SourceReader after(Timeout timeout) throws IOException;
  }

  private final Scope scope;
  private final Renewal renewal;
  private final long startedAtMs;

  public Rereads(Scope scope, Renewal renewal) {
    this.scope = scope;
    this.renewal = renewal;
    startedAtMs = scope.millis();
  }

  /** Hands over each of a cut's records once. It stops trying when the scope closes. */
  public void read(SourceReader first, Position from, Position to, RecordSink into)
      throws IOException {
    Once sink = new Once(into);
    long firstTryAtMs = scope.millis();
    SourceReader reader = first;
    for (long triedAtMs = firstTryAtMs; ; triedAtMs = scope.millis()) {
      try {
        reader.reread(from, to, sink);
        return;
      } catch (IOException e) {
        boolean isTimeout =
            !(e instanceof InputLostException)
                && !sink.wasRefused()
                && scope.millis() - triedAtMs >= RecomputeTuning.LEAST_TIMEOUT_MS;
        if (!isTimeout || !scope.isOpen()) {
          throw e;
        }
        reader = renewal.after(new Timeout(e, firstTryAtMs + (firstTryAtMs - startedAtMs)));
        sink.rewind();
      }
    }
  }
}
