package takt.platform;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a job's code is ending this process, by an exit or a crash that cannot be undone.
 * The end is held up while the node has that job failed, and the node then starts anew.
 */
public final class JobEnds {
  private static final Logger LOG = LoggerFactory.getLogger(JobEnds.class);

  /** Enough for a heartbeat, and for the leader to store the failure. */
  private static final Duration EXIT_HELD = Duration.ofSeconds(5);

  /** After some crashes the next pause of the JVM never ends, so the news must be out before. */
  private static final Duration CRASH_LOOK = Duration.ofMillis(20);

  /** The class loader of a jar. A thread works for the job whose loader is its context. */
  public interface Classes {
    long job();
  }

  /** Hears of an end on some other thread than the loop's. */
  public interface Listener {
    void endsNode(long job, String how);
  }

  private static final Map<Thread, Consumer<String>> OF_THREADS = new ConcurrentHashMap<>();
  private static final AtomicBoolean LOOKS_FOR_CRASHES = new AtomicBoolean();
  private static volatile @Nullable Listener listener;

  private JobEnds() {}

  /** For a process that is one node and nothing else. */
  public static void watch(Listener its) {
    listener = its;
    Runtime.getRuntime().addShutdownHook(new Thread(JobEnds::holdExit, "exit-watch"));
  }

  /** Says that a job's jar runs in this process from now on. */
  public static void jarIsLoaded() {
    if (listener != null && !LOOKS_FOR_CRASHES.getAndSet(true)) {
      Thread thread = NettyLoop.threads("crash-watch").newThread(JobEnds::awaitCrash);
      thread.setContextClassLoader(JobEnds.class.getClassLoader());
      thread.start();
    }
  }

  /** Has an end on this thread go to the handler, in place of the listener. */
  static void divert(Thread thread, Consumer<String> handler) {
    OF_THREADS.put(thread, handler);
  }

  static void forget(Thread thread) {
    OF_THREADS.remove(thread);
  }

  private static void holdExit() {
    Thread.getAllStackTraces()
        .forEach(
            (thread, calls) -> {
              String place = ThreadStrand.placeInJob(calls);
              if (!place.isEmpty() && Arrays.stream(calls).anyMatch(JobEnds::isOfAnExit)) {
                String how = "has called exit, in " + place;
                tell(List.of(thread), how);
                try {
                  Thread.sleep(EXIT_HELD.toMillis());
                } catch (InterruptedException e) {
                  Thread.currentThread().interrupt();
                }
                Restart.now("a job's code " + how);
              }
            });
  }

  private static boolean isOfAnExit(StackTraceElement call) {
    return call.getClassName().equals("java.lang.Shutdown");
  }

  /** The JVM's flags keep its other threads running for a moment after it has reported a crash. */
  private static void awaitCrash() {
    CrashReport report = CrashReport.ofThisProcess();
    List<Thread> crashed = report.threads();
    for (; crashed == null; crashed = report.threads()) {
      LockSupport.parkNanos(CRASH_LOOK.toNanos());
    }
    if (crashed.stream().anyMatch(thread -> jobOf(thread) != null)) {
      String how = "has crashed the JVM, whose report is ".concat(report.file().toString());
      tell(crashed, how);
      Restart.afterEnd("a job's code " + how);
    }
  }

  /**
   * @param suspects one of which is the cause; if they are of several jobs, none is blamed
   */
  private static void tell(List<Thread> suspects, String how) {
    Long job = jobOf(suspects.get(0));
    boolean isKnown = true;
    for (Thread thread : suspects) {
      Consumer<String> handler = OF_THREADS.get(thread);
      isKnown &= handler == null && job != null && job.equals(jobOf(thread));
      if (handler != null) {
        handler.accept(how);
      }
    }
    Listener its = listener;
    if (isKnown && job != null && its != null) {
      its.endsNode(job, how);
    }
    LOG.error("A job's code on the thread {} {}", suspects.get(0).getName(), how);
  }

  private static @Nullable Long jobOf(Thread thread) {
    for (ClassLoader its = thread.getContextClassLoader(); its != null; its = its.getParent()) {
      if (its instanceof Classes classes) {
        return classes.job();
      }
    }
    return null;
  }
}
