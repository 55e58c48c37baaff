package takt.engine.worker.host;

import org.jspecify.annotations.Nullable;
import takt.engine.code.CodeLoading;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.meta.Scope;
import takt.engine.protocol.Control;
import takt.engine.protocol.Preload;
import takt.engine.worker.WorkerContext;

/**
 * The code that a job is about to be upgraded to. It is loaded and warmed up while the old code
 * still runs. Failures are left for the upgrade itself to meet and report.
 */
public final class NextCode {
  /** Loaded code, which its taker must close. */
  public record Ready(CodeLoading code, LoadedJob job) {}

  private final WorkerContext node;
  private final Preload order;
  private final Scope scope;
  private final CodeLoading code;
  private @Nullable Lanes lanes;
  private @Nullable WarmUp warmUp;
  private @Nullable LoadedJob loaded;
  private boolean settled;

  NextCode(WorkerContext node, Preload order) {
    this.node = node;
    this.order = order;
    scope = new Scope(node.world()).containing(defect -> settle());
    code =
        new CodeLoading(
            scope, node.blocks(), node.loader(), order.spec(), this::warm, why -> settle());
  }

  JobSpec spec() {
    return order.spec();
  }

  /** Whether the loading and the warm-up have ended, with success or not. */
  boolean isSettled() {
    return settled;
  }

  boolean isReady() {
    return loaded != null && settled;
  }

  /** Ends this, and gives the code away if it is that of this spec and no longer in use here. */
  @Nullable Ready takeFor(JobSpec spec) {
    if (loaded == null
        || lanes != null
        || !spec.code().equals(order.spec().code())
        || spec.loginHash() != order.spec().loginHash()) {
      close();
      return null;
    }
    scope.close();
    return new Ready(code, loaded);
  }

  void close() {
    scope.close();
    if (warmUp != null) {
      warmUp.close();
    }
    closeLanes(code::close);
  }

  private void warm(LoadedJob job) {
    loaded = job;
    Lanes own = new Lanes(node, order.spec(), job, 1, cause -> {});
    lanes = own;
    Control.Load load = new Control.Load(order.epoch(), order.spec(), order.originMs(), true);
    warmUp =
        new WarmUp(
            node,
            scope.child(),
            load,
            order.spec().code().revision() - 1,
            job,
            own,
            () -> closeLanes(this::settle));
  }

  private void closeLanes(Runnable done) {
    Lanes own = lanes;
    lanes = null;
    if (own == null) {
      done.run();
    } else {
      own.close(done);
    }
  }

  private void settle() {
    settled = true;
    node.coordinators().report();
  }
}
