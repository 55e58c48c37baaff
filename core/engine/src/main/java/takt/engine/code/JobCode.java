package takt.engine.code;

import java.util.function.Consumer;
import takt.engine.job.Excerpt;

/** Calls into a job's code or its connectors on a strand, where any throw would stop the node. */
public final class JobCode {
  /** May throw anything. */
  public interface Call {
    void run() throws Exception;
  }

  private JobCode() {}

  /** Hands whatever the call throws to the handler, on the same thread. */
  public static void run(Call call, Consumer<Throwable> handler) {
    try {
      call.run();
    } catch (Throwable thrown) {
      handler.accept(thrown);
    }
  }

  /** For the user, of code that makes a node start anew. */
  public static String endsNode(String node, String how) {
    return "The job's code has ended %s. It %s; give the job code that does not"
        .formatted(node, how);
  }

  /** For the user. An exception's message says enough, and an error's does not. */
  public static String describe(Throwable thrown) {
    try {
      String message = thrown instanceof Exception ? thrown.getMessage() : null;
      return Excerpt.of(message != null ? message : thrown.toString());
    } catch (RuntimeException | StackOverflowError ofItsOwnMethods) {
      return thrown.getClass().getName();
    }
  }
}
