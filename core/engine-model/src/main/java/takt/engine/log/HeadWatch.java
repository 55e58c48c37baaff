package takt.engine.log;

import java.util.function.IntPredicate;
import takt.base.Metastore;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.store.Blocks;

/**
 * Tells a follower of each change of a log's head. While the follower waits at the head, workers
 * push the job's rows to its node. One that has fallen behind fetches them instead. Used on the
 * loop.
 */
public final class HeadWatch {
  private final Blocks blocks;
  private final long job;
  private final Metastore.Watch watch;
  private Blocks.Request expecting = Blocks.Request.NONE;
  private boolean changed;
  private boolean closed;

  public HeadWatch(Scope scope, Blocks blocks, long job, Runnable listener) {
    this.blocks = blocks;
    this.job = job;
    Runnable heard =
        () -> {
          changed = true;
          expecting.cancel();
          listener.run();
        };
    watch = scope.world().metastore().watch(MetastorePaths.head(job), scope.guard(heard));
  }

  /** Call this as a read of the log begins. */
  public void reads() {
    changed = false;
  }

  /**
   * Call this if that read has reached the head, and the follower wants the rows that come next.
   *
   * @param seats whose rows; the same object in every call
   */
  public void expectRows(IntPredicate seats) {
    expecting.cancel();
    expecting = closed ? Blocks.Request.NONE : blocks.expect(job, seats);
    if (changed) {
      expecting.cancel();
    }
  }

  public void close() {
    closed = true;
    watch.cancel();
    expecting.cancel();
  }
}
