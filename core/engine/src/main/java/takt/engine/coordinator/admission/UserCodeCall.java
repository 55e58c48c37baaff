package takt.engine.coordinator.admission;

import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.Strand;
import takt.base.Wire;
import takt.base.World;
import takt.engine.code.JobCode;
import takt.engine.code.StuckCodeWatchdog;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.runtime.Activity;

/**
 * Runs a job's code for one request, on a thread of its own, and gives up if it does not return.
 */
public final class UserCodeCall {
  private UserCodeCall() {}

  /**
   * For what holds a connector's answers, before it reaches the loop, where a throw ends the node.
   */
  static void requireStorable(Record answers) {
    try {
      var unused = Wire.encode(answers);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "what a connector has pinned, or gives as its identity, cannot be stored; it must hold no null ("
              + e
              + ")",
          e);
    }
  }

  /**
   * Calls one of the two callbacks on the loop, unless the term ends first.
   *
   * @param activity see {@link StuckCodeWatchdog}
   */
  public static <T> void run(
      LeaderTerm term,
      Callable<T> work,
      Supplier<@Nullable Activity> activity,
      Consumer<T> done,
      Consumer<IllegalArgumentException> refused) {
    World world = term.scope().world();
    Strand strand = world.strand("intake");
    StuckCodeWatchdog watchdog = new StuckCodeWatchdog(strand, activity);
    // The thread must be watched even if the term ends.
    Scope running = new Scope(world);
    Consumer<Runnable> end =
        answer -> {
          running.close();
          term.scope().run(answer);
        };
    running.every(
        StuckCodeWatchdog.LOOK_MS,
        () -> {
          if (watchdog.look() >= FailureTuning.USER_CODE_LOOKS) {
            String message =
                watchdog.stuckIn()
                    + ", has not returned within "
                    + FailureTuning.USER_CODE_LOOKS
                    + " s";
            end.accept(() -> refused.accept(new IllegalArgumentException(message)));
            watchdog.reclaim(world);
          }
        });
    strand.onEndByJob(
        how -> {
          var refusal =
              new IllegalArgumentException(JobCode.endsNode(term.context().config().id(), how));
          running.execute(() -> end.accept(() -> refused.accept(refusal)));
        });
    strand.execute(
        () ->
            JobCode.run(
                () -> {
                  T result = work.call();
                  running.execute(() -> end.accept(() -> done.accept(result)));
                },
                thrown -> {
                  var refusal = new IllegalArgumentException(JobCode.describe(thrown), thrown);
                  running.execute(() -> end.accept(() -> refused.accept(refusal)));
                }));
    strand.close();
  }
}
