package takt.runtime.state;

import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import takt.runtime.Lane;

/** What a lane has yet to save of the checkpoint under way. */
final class LaneCheckpoint {
  private static final int SAVER_STEPS_PER_CALL = 16;

  /** Holds the chunks that are half written. */
  private final class Output {
    final Chunks columns = new Chunks(allocator, lane.drops());
    private @Nullable RunChunks runs;

    RunChunks runs() {
      if (runs == null) {
        List<StoreShape> shapes =
            keyed.stream().map(store -> lane.drops().written(store.shape())).toList();
        runs = new RunChunks(allocator, new RunWriter(lane.cold().files, allocator), shapes);
      }
      return runs;
    }
  }

  private interface Saving {
    /** Returns whether more is left. */
    boolean advance(Output output, Lane.ChunkSink into);

    void abandon();
  }

  private record AsColumns(int group, long batch, Store store, Store.Saver saver)
      implements Saving {
    @Override
    public boolean advance(Output output, Lane.ChunkSink into) {
      return output.columns.advance(group, store.shape(), batch, saver, into);
    }

    @Override
    public void abandon() {
      saver.abandon();
    }
  }

  private record AsRuns(GroupSaver saver) implements Saving {
    @Override
    public boolean advance(Output output, Lane.ChunkSink into) {
      return saver.advance(output.runs(), into);
    }

    @Override
    public void abandon() {
      saver.abandon();
    }
  }

  private final LaneState lane;
  private final Collection<Store> stores;
  private final List<KeyedStore> keyed;
  private final ByteBufAllocator allocator;

  /** By group, in the order of saving. None is empty. */
  private final Map<Integer, ArrayDeque<Saving>> left = new LinkedHashMap<>();

  /** That of the first saving. No other can have begun. */
  private @Nullable Output output;

  LaneCheckpoint(
      LaneState lane,
      Collection<Store> stores,
      List<KeyedStore> keyed,
      ByteBufAllocator allocator) {
    this.lane = lane;
    this.stores = stores;
    this.keyed = keyed;
    this.allocator = allocator;
  }

  boolean isEmpty() {
    return left.isEmpty();
  }

  boolean has(int group) {
    return left.containsKey(group);
  }

  /**
   * @param asRuns whether a new owner should be able to borrow it. Columns are smaller.
   */
  void add(int group, long since, long batch, boolean asRuns) {
    if (asRuns) {
      add(group, new AsRuns(new GroupSaver(keyed, lane.cold(), group, since, batch)));
    }
    for (Store store : stores) {
      if (!(asRuns && store instanceof KeyedStore its && its.mayGoToDisk())) {
        add(group, new AsColumns(group, batch, store, store.save(group, since, batch, since >= 0)));
      }
    }
  }

  private void add(int group, Saving saving) {
    left.computeIfAbsent(group, unused -> new ArrayDeque<>(stores.size())).add(saving);
  }

  /** Does about a millisecond of work, which is the reading or the writing of one run. */
  void proceed(Lane.ChunkSink into) {
    long reads = lane.cold().files.wholeReads();
    for (int steps = 0;
        steps < SAVER_STEPS_PER_CALL
            && !left.isEmpty()
            && lane.cold().files.wholeReads() == reads; ) {
      Iterator<ArrayDeque<Saving>> groups = left.values().iterator();
      ArrayDeque<Saving> first = groups.next();
      steps += first.getFirst() instanceof AsRuns ? SAVER_STEPS_PER_CALL / 2 : 1;
      if (!first.getFirst().advance(firstOutput(), into)) {
        first.removeFirst();
      }
      if (first.isEmpty()) {
        groups.remove();
      }
    }
    output = left.isEmpty() ? null : output;
  }

  private Output firstOutput() {
    if (output == null) {
      output = new Output();
    }
    return output;
  }

  private boolean isFirst(int group) {
    return left.isEmpty() || left.keySet().iterator().next() == group;
  }

  void finish(int group, Lane.ChunkSink into) {
    ArrayDeque<Saving> savings = left.get(group);
    while (savings != null && !savings.isEmpty()) {
      Output its = isFirst(group) ? firstOutput() : new Output();
      for (boolean more = true; more; ) {
        more = savings.getFirst().advance(its, into);
      }
      savings.removeFirst();
    }
    left.remove(group);
  }

  void abandon(IntPredicate ofGroup) {
    output = left.isEmpty() ? null : output;
    for (int group : left.keySet().stream().filter(ofGroup::test).toList()) {
      abandonGroup(group);
    }
  }

  void abandonGroup(int group) {
    if (isFirst(group)) {
      output = null;
    }
    Objects.requireNonNullElse(left.remove(group), List.<Saving>of()).forEach(Saving::abandon);
  }
}
