package takt.engine.worker.host;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.engine.code.CodeLoading;
import takt.engine.job.Code;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.meta.Scope;
import takt.engine.worker.WorkerContext;

/**
 * A job's code on a worker: its latest revision, and those before it whose batches may still have
 * to be run. The one that was loaded first serves as the source and the sink to the end, so that no
 * upgrade has to open them again.
 */
public final class Revisions {
  /**
   * @param afterBatch the last batch of the revision before
   */
  public record Revision(int number, long afterBatch, CodeLoading code, LoadedJob job) {}

  private final WorkerContext node;
  private final Scope scope;
  private final JobSpec spec;
  private final Runnable onLoaded;
  private final Consumer<String> onFailure;

  /** Oldest first. */
  private final List<Revision> running = new ArrayList<>();

  private final List<CodeLoading> open = new ArrayList<>();
  private @Nullable Revision first;

  /**
   * @param ready the latest code, if it was loaded ahead
   */
  Revisions(
      WorkerContext node,
      Scope scope,
      JobSpec spec,
      NextCode.@Nullable Ready ready,
      Runnable onLoaded,
      Consumer<String> onFailure) {
    this.node = node;
    this.scope = scope;
    this.spec = spec;
    this.onLoaded = onLoaded;
    this.onFailure = onFailure;
    if (ready != null) {
      open.add(ready.code());
    }
    loadFrom(0, ready);
  }

  /** Borrows code, which it leaves open. */
  Revisions(WorkerContext node, Scope scope, JobSpec spec, Revision lent) {
    this.node = node;
    this.scope = scope;
    this.spec = spec;
    onLoaded = () -> {};
    onFailure = why -> {};
    first = lent;
    running.add(lent);
  }

  /** The job whose source and sink are in use. */
  LoadedJob connected() {
    return requireNonNull(first).job();
  }

  /**
   * The oldest revision that was loaded here. It and all later ones store their state in the same
   * form.
   */
  public int firstNumber() {
    return requireNonNull(first).number();
  }

  List<Revision> all() {
    return List.copyOf(running);
  }

  public Revision at(long batch) {
    Revision found = running.get(0);
    for (Revision later : running) {
      found = batch > later.afterBatch() ? later : found;
    }
    return found;
  }

  /** The last batch of the revision that runs this one, or {@link Long#MAX_VALUE}. */
  public long lastBatchAt(long batch) {
    return running.stream()
        .mapToLong(Revision::afterBatch)
        .filter(last -> last >= batch)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public Revision latest() {
    return at(Long.MAX_VALUE);
  }

  Revision add(int number, long afterBatch, NextCode.Ready ready) {
    if (!open.contains(ready.code())) {
      open.add(ready.code());
    }
    Revision added = new Revision(number, afterBatch, ready.code(), ready.job());
    first = running.isEmpty() ? added : first;
    running.add(added);
    return added;
  }

  /**
   * Closes the revisions whose batches are all covered by a checkpoint, once the lanes no longer
   * use them.
   */
  public void checkpointCounted(long batch, long firmBatch, Lanes lanes) {
    lanes.changeAll(lane -> lane.checkpointCounted(batch, firmBatch));
    while (running.size() > 1 && running.get(1).afterBatch() <= batch) {
      Revision over = running.remove(0);
      lanes.afterAll(scope.guard(() -> release(over)));
    }
  }

  void close() {
    open.forEach(CodeLoading::close);
    open.clear();
  }

  private void release(Revision over) {
    if (over.equals(first)) {
      over.code().closeResources();
    } else {
      open.remove(over.code());
      over.code().close();
    }
  }

  private void loadFrom(int index, NextCode.@Nullable Ready ready) {
    List<JobSpec.Predecessor> before = spec.predecessors();
    boolean isLatest = index == before.size();
    Code code = isLatest ? spec.code() : before.get(index).code();
    Consumer<NextCode.Ready> loaded =
        its -> {
          add(code.revision(), index == 0 ? -1 : before.get(index - 1).lastBatch(), its);
          if (isLatest) {
            onLoaded.run();
          } else {
            loadFrom(index + 1, ready);
          }
        };
    if (isLatest && ready != null) {
      scope.execute(() -> loaded.accept(ready));
    } else {
      int place = open.size();
      open.add(
          new CodeLoading(
              scope,
              node.blocks(),
              node.loader(),
              spec.with(code),
              job -> loaded.accept(new NextCode.Ready(open.get(place), job)),
              onFailure));
    }
  }
}
