package takt.broker;

/** Threads that do not keep a process alive. */
final class Daemons {
  private Daemons() {}

  /** The thread is not started yet. */
  static Thread of(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }
}
