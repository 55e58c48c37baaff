package takt.engine.code;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.Strand;
import takt.base.World;
import takt.engine.meta.Scope;
import takt.runtime.Activity;

/**
 * Notices that a job's code does not return on a strand, and gets the thread back. It counts its
 * own looks and not the time, so a pause of the whole process is not held against the job.
 */
public final class StuckCodeWatchdog {
  public static final long LOOK_MS = 1000;

  /** How many looks the code has to answer an interrupt. */
  private static final int INTERRUPTS = 3;

  /** A detail holds up the caller's loop, so code that is only slow gets none. */
  private static final int LOOKS_FOR_DETAIL = 5;

  private final Strand strand;
  private final Supplier<@Nullable Activity> activity;
  private final AtomicBoolean hasGotOn = new AtomicBoolean();
  private long task;
  private @Nullable Activity last;
  private int looks;
  private int interrupts;
  private String detail = "";
  private String stuckIn = "";

  /**
   * @param activity changes whenever a long task gets on
   */
  public StuckCodeWatchdog(Strand strand, Supplier<@Nullable Activity> activity) {
    this.strand = strand;
    this.activity = activity;
  }

  /**
   * To be called every {@link #LOOK_MS}.
   *
   * @return for how many looks the job's code has stood at the same point
   */
  public int look() {
    long now = strand.task();
    boolean sameTask = !hasGotOn.getAndSet(false) && now != 0 && now == task;
    task = now;
    Activity current = now == 0 ? null : activity.get();
    String place = sameTask ? strand.placeInJob() : "";
    if (sameTask && (current != null ? current.isSameAs(last) : last == null && !place.isEmpty())) {
      looks++;
      if (current != null && looks == LOOKS_FOR_DETAIL) {
        detail = detailOf(current);
      }
      stuckIn =
          (current == null ? "the job's code" : current.what() + detail)
              + (place.isEmpty() ? "" : ", in " + place);
    } else {
      looks = 0;
      interrupts = 0;
      detail = "";
    }
    last = current;
    return looks;
  }

  private static String detailOf(Activity activity) {
    try {
      return activity.detail().get();
    } catch (RuntimeException hasMovedOn) {
      return "";
    }
  }

  /** Hears, on any thread, of progress that the activity does not show. */
  public void gotOn() {
    hasGotOn.set(true);
  }

  /** Names the stage, the record and the call at which the code stands. */
  public String stuckIn() {
    return stuckIn;
  }

  /** Asks code that stands still to give up its task. Its result must be of no use any more. */
  public void interrupt() {
    if (looks > 0) {
      interrupts++;
      strand.interrupt(task);
    }
  }

  /**
   * Interrupts code that stands still, and restarts the node if that has not helped for a while.
   */
  public void force() {
    if (interrupts >= INTERRUPTS) {
      strand.endByRestart(stuckIn + " does not return");
    }
    interrupt();
  }

  /** Sees to it that a strand that has been closed comes to its end. */
  public void reclaim(World world) {
    Scope scope = new Scope(world);
    scope.every(
        LOOK_MS,
        () -> {
          look();
          force();
          if (task == 0) {
            scope.close();
          }
        });
  }
}
