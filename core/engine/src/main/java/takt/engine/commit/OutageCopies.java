package takt.engine.commit;

import java.util.ArrayList;
import java.util.List;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.CheckpointTuning;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Finds out when the output that was written on one host alone has all its copies. Repair takes as
 * long as it takes, so only the holders' word lets the input of that time go.
 */
final class OutageCopies {
  private final Scope scope;
  private final Blocks blocks;
  private final long job;

  /** At most {@link CheckpointTuning#AWAITED_COPIES}. */
  private final List<Blocks.Request> awaited = new ArrayList<>();

  /** Is open from the start of a search until its answer may no longer hold. */
  private Scope search;

  private long beganAtMs;
  private boolean areMade;

  OutageCopies(Scope scope, Blocks blocks, long job) {
    this.scope = scope;
    this.blocks = blocks;
    this.job = job;
    search = scope.child();
    search.close();
  }

  /**
   * Whether some output of an outage may still lack copies. If so, it finds out in the background.
   *
   * @param doubt what holders said before it no longer counts
   */
  boolean mayBeLacking(Head head, boolean onOneHost, PossibleLoss doubt) {
    if (onOneHost || !head.heldForHost() || beganAtMs < doubt.atMs()) {
      close();
      areMade = false;
    }
    if (!onOneHost && head.heldForHost() && !search.isOpen()) {
      search = scope.child();
      beganAtMs = scope.millis();
      read(head.released().batch() + 1, head.committed());
    }
    return onOneHost || (head.heldForHost() && !areMade);
  }

  void close() {
    search.close();
    awaited.forEach(Blocks.Request::cancel);
    awaited.clear();
  }

  private void read(long first, long last) {
    if (first > last) {
      areMade = true;
      return;
    }
    new LogReader(search, blocks, job)
        .read(
            first,
            result -> {
              if (result instanceof LogReader.Batches batches) {
                long next = batches.manifests().get(batches.manifests().size() - 1).lastBatch() + 1;
                await(
                    batches.manifests().stream().flatMap(m -> m.blocks().stream()).toList(),
                    () -> read(next, last));
              } else if (result instanceof LogReader.Trimmed trimmed) {
                read(trimmed.head().firstKept(), last);
              } else {
                search.close(); // A stale head. The next checkpoint begins anew.
              }
            });
  }

  private void await(List<BlockRef> output, Runnable then) {
    awaited.clear();
    if (output.isEmpty()) {
      then.run();
      return;
    }
    int count = Math.min(output.size(), CheckpointTuning.AWAITED_COPIES);
    List<BlockRef> rest = output.subList(count, output.size());
    Runnable one = search.guard(Countdown.of(count, () -> await(rest, then)));
    output.subList(0, count).forEach(block -> awaited.add(blocks.awaitCopies(block, one)));
  }
}
