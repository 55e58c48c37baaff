package takt.server.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.platform.Daemons;

/**
 * Gives a worker's unused memory back to the system once the worker has fallen idle. While it
 * works, it keeps all that it has touched: giving back would pause it, and so would taking again.
 */
final class Tidier {
  private static final Logger LOG = LoggerFactory.getLogger(Tidier.class);
  private static final long PERIOD_S = 15;

  /** A worker that runs even an empty job takes more than this in a period: 1% of a core. */
  private static final long IDLE_NANOS = PERIOD_S * 10_000_000;

  /** The work after which there may be something to give back. */
  private static final long WORK_NANOS = 20_000_000_000L;

  private long cpuNanos;
  private long tidiedAtCpuNanos;

  private Tidier() {}

  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the process.
  static void start() {
    Executors.newSingleThreadScheduledExecutor(Daemons.named("tidier"))
        .scheduleWithFixedDelay(new Tidier()::maybeTidy, PERIOD_S, PERIOD_S, TimeUnit.SECONDS);
  }

  private void maybeTidy() {
    long before = cpuNanos;
    cpuNanos = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    if (cpuNanos - before > IDLE_NANOS || cpuNanos - tidiedAtCpuNanos < WORK_NANOS) {
      return;
    }
    tidiedAtCpuNanos = cpuNanos;
    System.gc();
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
