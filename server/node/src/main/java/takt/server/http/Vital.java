package takt.server.http;

import takt.platform.RealWorld;

/** Work without which a node would go on, and pass its health checks, but no longer serve. */
public final class Vital {
  private Vital() {}

  /** The same task, but the node ends if it throws. */
  public static Runnable task(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        RealWorld.halt(e);
      }
    };
  }
}
