package takt.platform;

import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Decides whether one thread that has run out of work stays awake for more. In a virtual machine,
 * waking a thread costs both sides tens of microseconds, and a dependent iteration needs ten such
 * hand-offs in a row.
 *
 * <p>A thread spins only while its work comes at a high rate, and offers its core at every turn. If
 * other threads keep taking that core, none is spare. A sleeper then gets a core back sooner than a
 * spinner does, so the thread rests from spinning, and for longer each time. Under a {@link
 * CpuQuota} it never spins: nobody would take the core, and the time would be missing for work.
 */
final class Spinner {
  static final long SPIN_NANOS = 400_000;

  private static final int LEAST_CORES = 4;
  private static final int OWN_CORES =
      CpuQuota.canRunOut(Path.of("/")) ? 0 : Runtime.getRuntime().availableProcessors();
  private static final long BRISK_NANOS = 2_000_000;
  private static final int BRISK_STREAK = 32;
  private static final long LOST_CORE_NANOS = 1_500_000;
  private static final long FIRST_REST_NANOS = 50_000_000;
  private static final long LONGEST_REST_NANOS = 6_400_000_000L;

  /** How many good waits it takes to make up for a slow one, or for a lost core. */
  private static final int PENALTY = 8;

  private static final int MOST_CROWDING = 2 * PENALTY;

  private final boolean hasCores;
  private final LongSupplier clock;
  private final Runnable offerCore;
  private long idleSinceNanos;
  private long restUntilNanos;
  private long restNanos = FIRST_REST_NANOS;
  private int streak;
  private int crowding;
  private boolean spun;

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on the yield.
  Spinner() {
    this(OWN_CORES, System::nanoTime, Thread::yield);
  }

  Spinner(int cores, LongSupplier clock, Runnable offerCore) {
    this.clock = clock;
    this.offerCore = offerCore;
    hasCores = cores >= LEAST_CORES;
    restUntilNanos = clock.getAsLong();
  }

  /** Starts a wait. */
  void idle() {
    idleSinceNanos = clock.getAsLong();
    spun = false;
  }

  /** Passes a moment, or returns false at once if the thread should sleep. */
  boolean spin() {
    long now = clock.getAsLong();
    if (!hasCores
        || streak < BRISK_STREAK
        || now - idleSinceNanos >= SPIN_NANOS
        || now - restUntilNanos < 0) {
      return false;
    }
    offerCore.run();
    spun = clock.getAsLong() - now < LOST_CORE_NANOS;
    if (!spun) {
      lostCore(now);
    }
    return true;
  }

  /** Ends a wait, whether it was spun or slept through. */
  void woken() {
    boolean brisk = clock.getAsLong() - idleSinceNanos < BRISK_NANOS;
    streak = Math.max(0, Math.min(2 * BRISK_STREAK, streak + (brisk ? 1 : -PENALTY)));
    if (spun && crowding > 0 && --crowding == 0) {
      restNanos = FIRST_REST_NANOS;
    }
  }

  private void lostCore(long now) {
    crowding = Math.min(MOST_CROWDING, crowding + PENALTY);
    if (crowding == MOST_CROWDING) {
      restUntilNanos = now + restNanos;
      restNanos = Math.min(LONGEST_REST_NANOS, 2 * restNanos);
    }
  }
}
