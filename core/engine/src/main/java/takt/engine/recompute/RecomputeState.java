package takt.engine.recompute;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.engine.protocol.AttemptLayout;
import takt.runtime.Lane;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;

/**
 * One worker's key groups in a recomputation. Used on the recomputation's thread.
 *
 * <p>A block has the rows of the key groups that one worker ran at the time. To tell those rows
 * apart, a lane here holds only key groups that were on one worker in every batch so far. Lanes are
 * split as needed and never joined, and key groups never leave their worker, so a change of owners
 * moves no state. A lane has the number of its lowest key group.
 */
final class RecomputeState {
  private final AttemptLayout layout;
  private final int seat;
  private final long intervalMs;
  private final NavigableMap<Integer, Lane> lanes = new TreeMap<>();

  /** For the whole cluster, which works it out alike. */
  private final int[] laneOfGroup;

  private @Nullable Supplier<Lane> newLane;
  private boolean isAssigned;
  private boolean keptRows;

  RecomputeState(AttemptLayout layout, int seat, long intervalMs) {
    this.layout = layout;
    this.seat = seat;
    this.intervalMs = intervalMs;
    Map<Integer, Integer> lowest = new HashMap<>();
    laneOfGroup =
        IntStream.range(0, layout.laneOfGroup().length)
            .map(group -> lowest.computeIfAbsent(layout.placeOfGroup(group), unused -> group))
            .toArray();
  }

  /** Passes the state after a batch to another revision of the code, as an upgrade does. */
  void use(Supplier<Lane> maker, long afterBatch) {
    newLane = maker;
    isAssigned = false;
    for (int number : IntStream.of(laneOfGroup).distinct().filter(this::isHere).toArray()) {
      try (Lane old = lanes.put(number, maker.get())) {
        Lane next = lane(number);
        assign(number, false);
        if (afterBatch >= 0) {
          next.restoresAfter(afterBatch, intervalMs);
        }
        if (old != null) {
          old.beginCheckpoint(afterBatch, -1);
          while (!old.continueCheckpoint(this::take)) {}
        }
      }
    }
  }

  Set<Integer> lanesHere() {
    return lanes.keySet();
  }

  Lane lane(int number) {
    return requireNonNull(lanes.get(number));
  }

  int laneOfGroup(int group) {
    return laneOfGroup[group];
  }

  boolean isHere(int group) {
    return layout.placeOfGroup(group) == seat;
  }

  /** The caller still owns the chunk. */
  void restore(int group, ByteBuf chunk) {
    lane(laneOfGroup[group]).restore(group, chunk.duplicate());
  }

  /**
   * Splits each lane whose key groups ran on several workers. Nothing may be left to undo. A lane
   * keeps the memory of groups that it gives away, so all its groups go to new ones.
   */
  void separate(int[] seatOfGroup) {
    int[] before = laneOfGroup.clone();
    Map<List<Integer>, Integer> lowest = new HashMap<>();
    Arrays.setAll(
        laneOfGroup,
        group ->
            lowest.computeIfAbsent(List.of(before[group], seatOfGroup[group]), unused -> group));
    int[] split =
        IntStream.range(0, before.length)
            .filter(group -> laneOfGroup[group] != before[group])
            .map(group -> before[group])
            .distinct()
            .toArray();
    isAssigned &= split.length == 0;
    for (int number : split) {
      try (Lane old = lanes.remove(number)) {
        for (int group = 0; old != null && group < before.length; group++) {
          if (before[group] == number) {
            lanes.computeIfAbsent(laneOfGroup[group], unused -> requireNonNull(newLane).get());
            old.handOver(group, this::take);
          }
        }
      }
    }
  }

  /**
   * Readies the lanes for the next batches. After a change all workers assign all their lanes,
   * which then send each other their broadcast tables.
   */
  void assign(boolean keepsRows) {
    if (!isAssigned || keepsRows != keptRows) {
      lanes.keySet().forEach(number -> assign(number, keepsRows));
    }
    isAssigned = true;
    keptRows = keepsRows;
  }

  void undoAfter(long batch) {
    lanes.values().forEach(lane -> lane.undoAfter(batch));
    isAssigned = false;
  }

  void beginCheckpoint(long batch) {
    lanes.values().forEach(lane -> lane.beginCheckpoint(batch, -1));
  }

  /**
   * The next chunks of the checkpoint under their key group's number, or none once it is complete.
   * A lane that has given all is closed.
   */
  List<ShuffleBuffer> continueCheckpoint() {
    List<ShuffleBuffer> chunks = new ArrayList<>();
    while (chunks.isEmpty() && !lanes.isEmpty()) {
      Lane first = lane(lanes.firstKey());
      if (first.continueCheckpoint((group, chunk) -> chunks.add(new ShuffleBuffer(group, chunk)))) {
        lanes.remove(lanes.firstKey());
        first.close();
      }
    }
    return chunks;
  }

  long sizeBytes() {
    return IntStream.range(0, laneOfGroup.length)
        .filter(group -> lanes.containsKey(laneOfGroup[group]))
        .mapToLong(group -> lane(laneOfGroup[group]).stateBytes(group))
        .sum();
  }

  void close() {
    lanes.values().forEach(Lane::close);
    lanes.clear();
  }

  private void assign(int number, boolean keepsRows) {
    BitSet groups = new BitSet();
    IntStream.range(0, laneOfGroup.length)
        .filter(g -> laneOfGroup[g] == number)
        .forEach(groups::set);
    lane(number).assign(groups, new Routing(laneOfGroup.clone(), laneOfGroup.length), !keepsRows);
  }

  private void take(int group, ByteBuf chunk) {
    try {
      restore(group, chunk);
    } finally {
      chunk.release();
    }
  }
}
