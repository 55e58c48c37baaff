package takt.engine.worker.batch;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import takt.engine.commit.CommitNews;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.TwinTuning;
import takt.engine.protocol.ClusterClock;

/**
 * Decides whether a batch's rows are stored. An attempt without a twin always stores them at once.
 * The twin that trails first waits as long as its committer says, and stores them only if the other
 * twin has not committed the batch by then.
 */
final class OutputGate {
  private final Scope scope;
  private final ClusterClock clock;
  private final JobRecord job;
  private final NavigableMap<Long, Consumer<Boolean>> waiting = new TreeMap<>();
  private long committed = Long.MIN_VALUE;
  private long storeAfterMs;

  OutputGate(Scope scope, ClusterClock clock, JobRecord job) {
    this.scope = scope;
    this.clock = clock;
    this.job = job;
  }

  /** Calls back, perhaps at once, with whether the rows are needed. */
  void ask(long batch, Consumer<Boolean> needed) {
    boolean races = storeAfterMs == 0 || batch % TwinTuning.RACE_EVERY == 0;
    long waitMs = races ? 0 : job.closesAtMs(batch) + storeAfterMs - clock.millis();
    if (batch <= committed || waitMs <= 0) {
      needed.accept(batch > committed);
      return;
    }
    waiting.put(batch, needed);
    scope.after(Math.min(waitMs, storeAfterMs), () -> release(batch, true));
  }

  void heard(CommitNews.Twin news) {
    committed = news.committed();
    storeAfterMs = news.storeAfterMs();
    release(committed, false);
    if (storeAfterMs == 0) {
      release(Long.MAX_VALUE, true);
    }
  }

  private void release(long throughBatch, boolean needed) {
    while (!waiting.isEmpty() && waiting.firstKey() <= throughBatch) {
      Map.Entry<Long, Consumer<Boolean>> first = waiting.pollFirstEntry();
      first.getValue().accept(needed);
    }
  }
}
