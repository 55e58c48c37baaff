package takt.server.node;

import static takt.server.node.HeapGuard.usedBytes;

import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.platform.Daemons;

/**
 * Gives a worker's unused memory back to the system once its last job has gone. While it works, it
 * keeps all that it has touched: giving back would pause it, and so would taking again.
 */
final class Tidier {
  private static final Logger LOG = LoggerFactory.getLogger(Tidier.class);
  private static final long PERIOD_MS = 5000;

  /** Looks that must find no job, since the next one often follows at once. */
  private static final int IDLE_LOOKS = 3;

  /** An idle worker would otherwise touch all of its young generation in the end. */
  private static final long IDLE_GARBAGE_BYTES = 24 << 20;

  private final BooleanSupplier hasJobs;
  private long tidyBytes;
  private long idleLooks = IDLE_LOOKS;

  private Tidier(BooleanSupplier hasJobs) {
    this.hasJobs = hasJobs;
  }

  static void start(BooleanSupplier hasJobs) {
    Daemons.start("tidier", new Tidier(hasJobs)::run);
  }

  private void run() {
    while (true) {
      try {
        Thread.sleep(PERIOD_MS);
        maybeTidy();
      } catch (InterruptedException | OutOfMemoryError e) {
        // A full heap has its own guard.
      }
    }
  }

  private void maybeTidy() {
    idleLooks = hasJobs.getAsBoolean() ? 0 : idleLooks + 1;
    boolean littered = idleLooks > IDLE_LOOKS && usedBytes() > tidyBytes + IDLE_GARBAGE_BYTES;
    if (idleLooks != IDLE_LOOKS && !littered) {
      return;
    }
    System.gc();
    tidyBytes = usedBytes();
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "systemTrimNativeHeap",
              new Object[0],
              new String[0]);
    } catch (JMException e) {
      LOG.debug("This JVM cannot give back memory outside its heap", e);
    }
  }
}
