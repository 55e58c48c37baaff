package takt.platform;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.slf4j.LoggerFactory;

/**
 * Takes SIGTERM over from the JVM. A shutdown hook would not do: it cannot tell the signal from an
 * exit in a job's code, and other hooks would close what the node still needs.
 */
public final class Termination {
  private Termination() {}

  /** The action runs on a thread of its own, and must see to the process's end. */
  public static void onSignal(Runnable action) {
    // By reflection, since javac's warning about these classes cannot be suppressed.
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      MethodHandle run =
          MethodHandles.publicLookup()
              .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
              .bindTo(action);
      signal
          .getMethod("handle", signal, handler)
          .invoke(
              null,
              signal.getConstructor(String.class).newInstance("TERM"),
              MethodHandleProxies.asInterfaceInstance(
                  handler, MethodHandles.dropArguments(run, 0, signal)));
    } catch (ReflectiveOperationException e) {
      LoggerFactory.getLogger(Termination.class).warn("SIGTERM will end this node at once", e);
    }
  }
}
