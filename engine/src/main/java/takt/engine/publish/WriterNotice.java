package takt.engine.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;

/**
 * Stores that a log may get entries of an attempt's batches, before the first of them is sent.
 * {@link WrittenBound} and {@link ForgottenEntries} rely on it. Used on the loop.
 */
final class WriterNotice {
  private final Scope scope;
  private final ProgressStore store;
  private final LongSupplier attempt;
  private final long[] known;
  private List<Runnable> awaitingRead = new ArrayList<>();
  private boolean reading;
  private boolean giving;
  private long pauseMs = PublishTuning.FIRST_PAUSE_MS;

  /**
   * @param attempt see {@link CommittedBatches#latestAttempt}
   */
  WriterNotice(Scope scope, ProgressStore store, AppendProgress from, LongSupplier attempt) {
    this.scope = scope;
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

  /** Tries once, unless a try is under way. */
  void give(Supplier<List<Integer>> logs, Runnable tried) {
    if (giving) {
      return;
    }
    giving = true;
    List<Integer> named = logs.get();
    long latest = attempt.getAsLong();
    Runnable end =
        () -> {
          giving = false;
          tried.run();
        };
    store.change(
        before -> before.withNotice(named, latest),
        stored -> {
          if (stored == null) {
            scope.after(pauseMs, end);
            pauseMs = Math.min(2 * pauseMs, PublishTuning.LONGEST_PAUSE_MS);
          } else {
            note(stored);
            pauseMs = PublishTuning.FIRST_PAUSE_MS;
            end.run();
          }
        });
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
