package takt.engine.worker.move;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.base.Fence;
import takt.engine.meta.Scope;
import takt.engine.policy.BalanceTuning;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.CopyAhead.Copy;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.worker.host.Lanes;
import takt.runtime.ShuffleBuffer;

/**
 * The key groups that are copied ahead to this worker. Pieces hold only committed changes, so a
 * copy stays valid if one is loaded only in part. Each lane loads one chunk at a time, so that
 * batches run in between. Givers bound the queues, since they wait for the answers.
 */
public final class StateCopies {
  private record Arrival(CopyAhead.Piece piece, Runnable loaded) {}

  private final Scope jobScope;
  private final Lanes lanes;
  private final Map<Integer, Copy> byGroup = new TreeMap<>();
  private final Map<Integer, Deque<Arrival>> byLane = new TreeMap<>();
  private Scope loading;
  private Fence madeIn = Fence.NONE;
  private boolean isReported;
  private long usedAtMs;

  public StateCopies(Scope jobScope, Lanes lanes) {
    this.jobScope = jobScope;
    this.lanes = lanes;
    loading = jobScope.child();
  }

  /** Loads a piece into a lane that does not hold its key group. */
  public void receive(CopyAhead.Piece piece, Runnable loaded) {
    if (piece.fence().isBelow(madeIn) || (isReported && piece.fence().equals(madeIn))) {
      return;
    }
    if (!piece.fence().equals(madeIn)) {
      dropAllBut(new BitSet());
      madeIn = piece.fence();
    }
    usedAtMs = jobScope.millis();
    ShuffleBuffers.retain(piece.chunks());
    Deque<Arrival> queue =
        byLane.computeIfAbsent(piece.reached().lane(), lane -> new ArrayDeque<>());
    queue.add(new Arrival(piece, loaded));
    if (queue.size() == 1) {
      beginNext(queue);
    }
  }

  /**
   * Gives the copies for the next attempt's plan. They stay until it has had time to start, and no
   * late piece changes them.
   */
  public List<Copy> report() {
    isReported = !byGroup.isEmpty();
    return settle();
  }

  /** Drops the pieces that wait, and gives the copies. */
  public List<Copy> settle() {
    usedAtMs = jobScope.millis();
    loading.close();
    loading = jobScope.child();
    for (Deque<Arrival> queue : byLane.values()) {
      // The last piece of a snapshot leads here, and its lane then looks at its queue again.
      while (!queue.isEmpty()) {
        ShuffleBuffers.release(queue.remove().piece().chunks());
      }
    }
    byLane.clear();
    return List.copyOf(byGroup.values());
  }

  /** Whether any piece waits for its lane. */
  public boolean isLoading() {
    return byLane.values().stream().anyMatch(queue -> !queue.isEmpty());
  }

  /** Whether this key group's copy is still as {@link #report} gave it. */
  public boolean has(Copy copy) {
    return copy.equals(byGroup.get(copy.group()));
  }

  /** Likewise, or further. A copy may have more than it says, so changes can be loaded twice. */
  public boolean covers(Copy copy) {
    Copy own = byGroup.get(copy.group());
    return own != null && own.lane() == copy.lane() && own.throughBatch() >= copy.throughBatch();
  }

  /** Frees the copies, except for those that an attempt takes over. */
  public void dropAllBut(BitSet taken) {
    settle().stream().filter(copy -> !taken.get(copy.group())).forEach(this::drop);
    byGroup.clear();
    isReported = false;
  }

  /** Frees the copies of a move that has not come. */
  public void dropIfUnused() {
    if (!byGroup.isEmpty() && jobScope.millis() - usedAtMs > BalanceTuning.LONGEST_COPY_MS) {
      dropAllBut(new BitSet());
    }
  }

  private void drop(Copy copy) {
    lanes.change(copy.lane(), lane -> lane.drop(copy.group()));
  }

  /** A piece that does not follow the last gets no answer, so its giver starts anew. */
  private void beginNext(Deque<Arrival> queue) {
    while (!queue.isEmpty()) {
      CopyAhead.Piece piece = queue.element().piece();
      Copy base = new Copy(piece.reached().group(), piece.reached().lane(), piece.sinceBatch());
      if (piece.sinceBatch() < 0) {
        Copy old = byGroup.put(base.group(), base);
        if (old != null) {
          drop(old);
        }
      }
      if (has(base)) {
        load(queue, 0);
        return;
      }
      ShuffleBuffers.release(queue.remove().piece().chunks());
    }
  }

  private void load(Deque<Arrival> queue, int index) {
    CopyAhead.Piece piece = queue.element().piece();
    Copy reached = piece.reached();
    if (index == piece.chunks().size()) {
      loading.execute(
          () -> {
            byGroup.put(reached.group(), reached);
            ShuffleBuffers.release(piece.chunks());
            queue.remove().loaded().run();
            beginNext(queue);
          });
      return;
    }
    ShuffleBuffer chunk = piece.chunks().get(index);
    lanes.run(
        reached.lane(),
        loading,
        List.of(chunk),
        lane -> {
          lane.restore(reached.group(), chunk.bytes().duplicate());
          return true;
        },
        restored -> load(queue, index + 1),
        restored -> {});
  }
}
