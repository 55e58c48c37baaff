package takt.engine.worker.replay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import takt.engine.meta.Countdown;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.host.Lanes;
import takt.runtime.ShuffleBuffer;
import takt.store.BlockPart;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * Gives a worker's lanes the checkpoint of the key groups that they rebuild. Chunks of runs are not
 * fetched: a lane borrows them, and needs only their directory. Their holders are asked whether
 * they have them, so that a rebuild from a checkpoint with a lost block fails now and not later.
 */
final class CheckpointLoad {
  private final AttemptContext context;
  private final Deque<Deque<BlockRef>> groupsLeft = new ArrayDeque<>();

  CheckpointLoad(AttemptContext context) {
    this.context = context;
  }

  void run(Runnable done) {
    AttemptStart.Rebuild rebuild = context.start.rebuild();
    Map<Integer, Deque<BlockRef>> byGroup = new TreeMap<>();
    for (BlockRef chunk : rebuild == null ? List.<BlockRef>of() : rebuild.chunks()) {
      byGroup.computeIfAbsent(groupOf(chunk), group -> new ArrayDeque<>()).add(chunk);
    }
    groupsLeft.addAll(byGroup.values());
    int fetchers =
        Math.min(groupsLeft.size(), RecoveryTuning.FETCHES_A_LANE * context.lanes.count());
    Runnable one = Countdown.of(fetchers, done);
    for (int i = 0; i < fetchers; i++) {
      loadNext(groupsLeft.remove(), one);
    }
  }

  /** Takes a key group's chunks in order, and then goes on to another key group. */
  private void loadNext(Deque<BlockRef> chunks, Runnable done) {
    Deque<BlockRef> rest = chunks.isEmpty() ? groupsLeft.poll() : chunks;
    if (rest == null) {
      done.run();
      return;
    }
    Deque<BlockRef> ofRuns = new ArrayDeque<>();
    while (rest.size() > 1 && rest.element().id().isBorrowable()) {
      ofRuns.add(rest.remove());
    }
    BlockRef next = rest.remove();
    Runnable goOn = () -> loadNext(rest, done);
    if (ofRuns.isEmpty()) {
      fetch(next, chunk -> restore(chunk, goOn));
      return;
    }
    Runnable one = Countdown.of(2, goOn);
    List<BlockPart> probes = ofRuns.stream().map(block -> new BlockPart(block, 0, 0)).toList();
    context.scope.fetchParts(context.node.blocks(), probes, found -> one.run());
    fetch(next, directory -> borrow(directory, ofRuns, one));
  }

  private void borrow(ShuffleBuffer directory, Deque<BlockRef> ofRuns, Runnable done) {
    int group = directory.lane();
    BorrowedChunks lender = context.localState.borrowedBy(context.laneOfGroup(group));
    long[] numbers = lender.offer(List.copyOf(ofRuns));
    give(
        directory,
        lane -> lane.borrow(group, directory.bytes().duplicate(), lender, numbers),
        borrowed -> restoreAll(borrowed ? new ArrayDeque<>() : ofRuns, done));
  }

  private void restoreAll(Deque<BlockRef> chunks, Runnable done) {
    if (chunks.isEmpty()) {
      done.run();
    } else {
      fetch(chunks.remove(), chunk -> restore(chunk, () -> restoreAll(chunks, done)));
    }
  }

  private void fetch(BlockRef chunk, Consumer<ShuffleBuffer> found) {
    context.scope.fetch(
        context.node.blocks(),
        chunk,
        bytes -> found.accept(new ShuffleBuffer(groupOf(chunk), bytes)));
  }

  /**
   * @param chunk has its key group in the place of the lane
   */
  void restore(ShuffleBuffer chunk, Runnable done) {
    give(
        chunk,
        lane -> {
          lane.restore(chunk.lane(), chunk.bytes().duplicate());
          return true;
        },
        restored -> done.run());
  }

  private void give(ShuffleBuffer chunk, Lanes.Task<Boolean> task, Consumer<Boolean> done) {
    AttemptStart.Rebuild rebuild = context.start.rebuild();
    context.lanes.run(
        context.laneOfGroup(chunk.lane()),
        context.scope,
        List.of(chunk),
        lane -> {
          if (rebuild != null) {
            lane.restoresAfter(
                rebuild.checkpoint().batch(), context.start.job().spec().settings().intervalMs());
          }
          return task.run(lane);
        },
        done,
        unused -> {});
  }

  private static int groupOf(BlockRef chunk) {
    return Shelves.groupOf(chunk.id().shelf());
  }
}
