package takt.base;

import java.util.concurrent.Executor;

/**
 * A thread beside the loop that runs tasks in order. A task hands its result back with {@link
 * Loop#execute}. One that throws stops the node.
 */
public interface Strand extends Executor {
  /** Ends the thread after the tasks it has been given. Does not wait. */
  void close();
}
