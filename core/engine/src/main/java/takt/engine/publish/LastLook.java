package takt.engine.publish;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.api.connector.Logs.Tip;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;

/**
 * Stores where a publisher's logs end, if its job has ended. The stored progress lags, and by the
 * time that a cancelled or failed job is resumed, the sink may have removed its last rows and
 * forgotten who wrote them. Used on the loop.
 */
final class LastLook {
  private final Scope scope;
  private final ProgressStore store;
  private final OpenLogs openLogs;
  private final Runnable done;
  private final Map<Integer, Tip> tips = new TreeMap<>();
  private boolean storing;

  private LastLook(Scope scope, ProgressStore store, OpenLogs openLogs, Runnable done) {
    this.scope = scope;
    this.store = store;
    this.openLogs = openLogs;
    this.done = done;
  }

  /** Closes the scope, which is also the store's, and calls back in a bounded time. */
  static void take(
      Scope scope,
      ProgressStore store,
      OpenLogs openLogs,
      List<LogAppender.End> ends,
      Runnable done) {
    LastLook look = new LastLook(scope, store, openLogs, done);
    ends.forEach(end -> look.tips.put(end.log(), end.tip()));
    scope.after(PublishTuning.LAST_LOOK_MS, look::end);
    store.askIfEnded(
        ended -> {
          if (ended) {
            look.findAll();
          } else {
            look.end();
          }
        });
  }

  /** A write that was under way has its answer before a later look does. */
  private void findAll() {
    scope.after(PublishTuning.LAST_LOOK_MS / 2, this::storeOnce);
    Runnable one = Countdown.of(tips.size(), this::storeOnce);
    tips.forEach(
        (log, known) ->
            openLogs.ask(
                scope,
                () -> openLogs.logs.find(log, known),
                found -> {
                  tips.put(log, found);
                  one.run();
                },
                failure -> one.run()));
  }

  private void storeOnce() {
    if (!storing) {
      storing = true;
      store();
    }
  }

  private void store() {
    store.change(
        before -> before.withFurther(tips),
        stored -> {
          if (stored == null) {
            scope.after(PublishTuning.FIRST_PAUSE_MS, this::store);
          } else {
            end();
          }
        });
  }

  private void end() {
    scope.close();
    done.run();
  }
}
