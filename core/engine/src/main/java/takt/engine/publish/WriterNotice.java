package takt.engine.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.PublishTuning;

/**
 * Stores that a log may get entries of an attempt's batches, before the first of them is sent.
 * {@link WrittenBound} and {@link ForgottenEntries} rely on it.
 *
 * <p>All publishers need a notice at the same moment, and only one write to the progress wins at a
 * time. So the first publisher stores them all together. Another stores its own only if that takes
 * too long. Used on the loop.
 */
final class WriterNotice {
  /** Asks the first publisher to store a notice. */
  @Message(tag = 204)
  record Plea(long sink, long terms, int[] logs, long attempt) {}

  /** The notices that are stored, for each log. */
  @Message(tag = 205)
  record Given(long sink, long terms, long[] notices) {}

  private final Scope scope;
  private final Messenger messenger;
  private final Supplier<GatherPlan> stage;
  private final ProgressStore store;
  private final LongSupplier attempt;
  private final long[] known;
  private List<Runnable> awaitingRead = new ArrayList<>();
  private boolean reading;

  /** The notices that are yet to be stored, by log, and the other publishers that wait for them. */
  private final Map<Integer, Long> due = new TreeMap<>();

  private final Set<Route> pleaders = new LinkedHashSet<>();
  private @Nullable Runnable awaitingTry;
  private EventLoop.@Nullable Timer patience;
  private int pleas;
  private boolean storing;
  private long pauseMs = PublishTuning.FIRST_PAUSE_MS;

  /**
   * @param attempt see {@link CommittedBatches#latestAttempt}
   */
  WriterNotice(
      Scope scope,
      Messenger messenger,
      Supplier<GatherPlan> stage,
      ProgressStore store,
      AppendProgress from,
      LongSupplier attempt) {
    this.scope = scope;
    this.messenger = messenger;
    this.stage = stage;
    this.store = store;
    this.attempt = attempt;
    known = new long[from.tips().size()];
    note(from);
  }

  /** The latest attempt of which anybody is known to have given notice for a log. */
  long of(int log) {
    return known[log];
  }

  /** Calls back once all notices are known that were given before this call. */
  void refresh(Runnable done) {
    awaitingRead.add(done);
    readIfAwaited();
  }

  boolean covers(int log) {
    return known[log] >= attempt.getAsLong();
  }

  /**
   * Calls back once the notice is stored, or may be asked for anew. One call is served at a time.
   */
  void give(Supplier<int[]> logs, Runnable tried) {
    if (awaitingTry != null) {
      return;
    }
    awaitingTry = tried;
    GatherPlan now = stage.get();
    Plea plea = new Plea(now.sink(), now.terms(), logs.get(), attempt.getAsLong());
    if (now.slot().share() == 0 || pleas++ >= PublishTuning.MOST_PLEAS) {
      add(plea);
    } else {
      messenger.send(now.workers().get(0), plea);
      patience = scope.after(Intervals.QUICK_LOOK_MS, this::endTry);
    }
  }

  void heard(Route from, Plea plea) {
    if (plea.terms() == stage.get().terms()) {
      pleaders.add(from);
      add(plea);
    }
  }

  void heard(Given given) {
    if (given.terms() == stage.get().terms()) {
      Arrays.setAll(known, log -> Math.max(known[log], given.notices()[log]));
      pleas = 0;
      endTry();
    }
  }

  private void add(Plea plea) {
    Arrays.stream(plea.logs()).forEach(log -> due.merge(log, plea.attempt(), Math::max));
    storeIfDue();
  }

  private void storeIfDue() {
    if (storing) {
      return;
    }
    due.entrySet().removeIf(each -> known[each.getKey()] >= each.getValue());
    if (due.isEmpty()) {
      GatherPlan now = stage.get();
      pleaders.forEach(to -> messenger.send(to, new Given(now.sink(), now.terms(), known)));
      pleaders.clear();
      pleas = 0;
      endTry();
      return;
    }
    storing = true;
    Runnable next =
        () -> {
          storing = false;
          storeIfDue();
        };
    store.change(
        before -> before.withNotices(due),
        stored -> {
          if (stored == null) {
            scope.after(pauseMs, next);
            pauseMs = Math.min(2 * pauseMs, PublishTuning.LONGEST_PAUSE_MS);
          } else {
            note(stored);
            pauseMs = PublishTuning.FIRST_PAUSE_MS;
            next.run();
          }
        });
  }

  private void endTry() {
    if (patience != null) {
      patience.cancel();
    }
    Runnable tried = awaitingTry;
    awaitingTry = null;
    if (tried != null) {
      tried.run();
    }
  }

  /** One read serves many logs, since the progress of a wide sink is large. */
  private void readIfAwaited() {
    if (reading || awaitingRead.isEmpty()) {
      return;
    }
    reading = true;
    List<Runnable> served = awaitingRead;
    awaitingRead = new ArrayList<>();
    store.read(
        stored -> {
          // Nothing is stored once the job is deleted.
          if (stored != null) {
            reading = false;
            note(stored);
            served.forEach(Runnable::run);
            readIfAwaited();
          }
        });
  }

  private void note(AppendProgress stored) {
    Arrays.setAll(known, log -> Math.max(known[log], stored.noticeOf(log)));
  }
}
