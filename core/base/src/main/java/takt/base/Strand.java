package takt.base;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * A thread beside the loop that runs tasks in order. A task hands its result back with {@link
 * EventLoop#execute}. One that throws stops the node.
 */
public interface Strand extends Executor {
  /** The name of the class loaders of jobs' jars. */
  String JOB_LOADER = "job";

  /** Ends the thread after the tasks it has been given. Does not wait. */
  void close();

  /**
   * Says whether tasks may {@link #await} from now on. The simulator needs a thread for each such
   * task.
   */
  default void allowWaits(boolean allowed) {}

  /**
   * Holds the running task up while others work for it.
   *
   * @param start is given, at once, what ends the wait. Any thread may run that.
   */
  default void await(Consumer<Runnable> start) {
    Semaphore done = new Semaphore(0);
    start.accept(done::release);
    done.acquireUninterruptibly();
  }

  /** A number that identifies the task which runs now; 0 if none does. */
  default long task() {
    return 0;
  }

  /** The innermost call of a job's jar that the thread is in, or empty. This is slow. */
  default String placeInJob() {
    return "";
  }

  /**
   * Has a handler hear, on any thread, how a job's code on this one is ending the process. The job
   * is then not failed for it.
   */
  default void onEndByJob(Consumer<String> handler) {}

  /** Interrupts the thread if it still runs that task. */
  default void interrupt(long task) {}

  /** Ends a task that will not return, in the only way that Java has: the node starts anew. */
  default void endByRestart(String why) {}
}
