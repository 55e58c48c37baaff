package takt.broker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.concurrent.Executors;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;

/**
 * Lengthens the quorum's timeouts while this process is held up again and again; see {@link
 * Patches}. They are short so that a dead controller is replaced quickly, and starved brokers would
 * take each other for dead. A broker that runs well keeps them short, and so still replaces a
 * starved controller.
 */
public final class Stalls {
  private static final long LOOK_EVERY_MS = 50;

  /** A shorter one fits in the timeouts as they are. */
  private static final long LEAST_STALL_MS = 250;

  private static final long REMEMBERED_MS = 20_000;

  /** An answer waits for a stall at each end, and may meet a third. */
  private static final int STALLS_AN_ANSWER = 3;

  private static final int MOST_SLACK_MS = 8_000;

  private static final Stalls OF_PROCESS = watched();

  private record Stall(long endMs, long lengthMs) {}

  private final Deque<Stall> recent = new ArrayDeque<>();
  private long lookedAtMs;
  private volatile int slackMs;

  Stalls(long nowMs) {
    lookedAtMs = nowMs;
  }

  public static int stretch(int timeoutMs) {
    return (int) Math.min(Integer.MAX_VALUE, (long) timeoutMs + OF_PROCESS.slackMs);
  }

  /** Replaces {@link Time#timer}. */
  public static Timer timer(Time time, long timeoutMs) {
    return time.timer(timeoutMs + OF_PROCESS.slackMs);
  }

  /**
   * Notes that the process runs, and returns what is added to timeouts from now on. The longest
   * stall does not count, since one freeze is no starvation. For one thread.
   */
  int look(long nowMs) {
    if (nowMs - lookedAtMs >= LEAST_STALL_MS) {
      recent.add(new Stall(nowMs, nowMs - lookedAtMs));
    }
    lookedAtMs = nowMs;
    recent.removeIf(stall -> nowMs - stall.endMs > REMEMBERED_MS);
    long usualMs =
        recent.stream()
            .map(Stall::lengthMs)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L);
    slackMs = (int) Math.min(MOST_SLACK_MS, STALLS_AN_ANSWER * usualMs);
    return slackMs;
  }

  private static Stalls watched() {
    var stalls = new Stalls(Time.SYSTEM.hiResClockMs());
    var unused =
        Executors.newSingleThreadScheduledExecutor(task -> Daemons.of("stalls", task))
            .scheduleWithFixedDelay(
                () -> stalls.look(Time.SYSTEM.hiResClockMs()), 0, LOOK_EVERY_MS, MILLISECONDS);
    return stalls;
  }
}
