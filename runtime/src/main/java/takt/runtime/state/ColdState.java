package takt.runtime.state;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Words;
import takt.runtime.disk.LaneFiles;
import takt.runtime.disk.StateDisk;

/**
 * The part of a lane's keyed state that is on disk. An entry is in its table or in a bundle, and
 * never in both: an {@link Evictor} moves it out, and it is <em>recalled</em> before anything looks
 * at it. So a run has no tombstones of its own, and no order among runs matters.
 */
final class ColdState {
  /** The most that one round of reads asks for, unless a single bundle is larger. */
  private static final int ROUND_BYTES = 2 << 20;

  /** A bundle that has left the index, and is not yet in memory. */
  private record Wanted(Run run, int offset, int length) {}

  private record DueBundle(long timeMs, int offset) {}

  final LaneFiles<Run> files;
  private final List<KeyedStore> stores;
  private final ByteBufAllocator allocator;
  private final @Nullable GroupRuns[] groups;
  private final BundleReader reader;
  private final Words slots = new Words();
  private final List<Wanted> wanted = new ArrayList<>();

  ColdState(
      LaneFiles<Run> files, List<KeyedStore> stores, int keyGroups, ByteBufAllocator allocator) {
    this.files = files;
    this.stores = stores;
    this.allocator = allocator;
    groups = new GroupRuns[keyGroups];
    reader = new BundleReader(files);
  }

  @Nullable GroupRuns runsOf(int group) {
    return groups[group];
  }

  GroupRuns openRunsOf(int group) {
    GroupRuns runs = groups[group];
    if (runs == null) {
      runs = new GroupRuns();
      groups[group] = runs;
    }
    return runs;
  }

  /** Has the next {@link #recallWanted} bring a tag's entries. Nothing else may come between. */
  void want(int group, int tag) {
    GroupRuns runs = groups[group];
    if (runs == null) {
      return;
    }
    slots.clear();
    runs.index.take(tag, slots);
    for (int i = 0; i < slots.size; i++) {
      Run run = runs.runOf(slots.array[i]);
      int offset = BundleIndex.offsetOf(slots.array[i]);
      long most = BundleIndex.mostBytesOf(slots.array[i]);
      wanted.add(new Wanted(run, offset, (int) Math.min(most, run.extent.sizeBytes() - offset)));
    }
  }

  /** Reads the wanted bundles together. Returns whether there were any. */
  boolean recallWanted() {
    if (wanted.isEmpty()) {
      return false;
    }
    try {
      for (int first = 0, end = 0; first < wanted.size(); first = end) {
        int sizeBytes = 0;
        for (; end < wanted.size() && sizeBytes < ROUND_BYTES; end++) {
          sizeBytes += wanted.get(end).length();
        }
        recallRound(wanted.subList(first, end), sizeBytes);
      }
      return true;
    } catch (RuntimeException | Error e) {
      // It may be a job's own stack that overflows here, and the job may go on after that.
      files.requireWhole();
      var unused = files.lose("a read was broken off by " + e);
      throw e;
    } finally {
      wanted.clear();
    }
  }

  private void recallRound(List<Wanted> round, int sizeBytes) {
    ByteBuf all = allocator.directBuffer(sizeBytes);
    try {
      List<StateDisk.Read> reads = new ArrayList<>(round.size());
      int at = 0;
      for (Wanted each : round) {
        // Slices would not do, since several threads cannot fill those of one buffer.
        ByteBuf into = Unpooled.wrappedBuffer(all.nioBuffer(at, each.length())).clear();
        reads.add(each.run().extent.part(each.offset(), each.length(), into));
        at += each.length();
      }
      files.read(reads);
      for (int i = 0; i < round.size(); i++) {
        admit(round.get(i), reads.get(i).into(), 0);
      }
    } finally {
      all.release();
    }
  }

  private void admit(Wanted bundle, ByteBuf bytes, int at) {
    Run run = bundle.run();
    int size = reader.check(bytes, at, run, bundle.offset());
    for (reader.open(bytes, at); reader.next(); ) {
      KeyedStore store = stores.get(reader.store);
      if (!run.partOf(store).isEmpty()) {
        store.admit(reader.stamp, reader.key, reader.value());
      }
    }
    requireNonNull(groups[run.group]).release(run, size);
  }

  /** Gives the offset of each bundle that is still in a run. */
  private void forEachAlive(Run run, ByteBuf bytes, IntConsumer action) {
    BundleIndex index = requireNonNull(groups[run.group]).index;
    for (int at = 0, size; at < bytes.writerIndex(); at += size) {
      size = reader.check(bytes, at, run, at);
      if (index.contains(BundleReader.slotAt(bytes, at, run))) {
        action.accept(at);
      }
    }
  }

  /** Shows a store's entries in a run, and leaves them there. */
  void forEachEntry(Run run, KeyedStore store, Consumer<BundleReader> visitor) {
    ByteBuf bytes = run.extent.readAll();
    forEachAlive(
        run,
        bytes,
        at -> {
          for (reader.open(bytes, at); reader.nextOf(store); ) {
            visitor.accept(reader);
          }
        });
  }

  /** Recalls all that is left in a run, which frees it. */
  void recall(Run run) {
    ByteBuf bytes = run.extent.readAll();
    List<Integer> offsets = new ArrayList<>();
    forEachAlive(run, bytes, offsets::add);
    recall(run, bytes, offsets);
  }

  /** Recalls some bundles of a run that has been read, with any others of their tags. */
  private void recall(Run run, ByteBuf bytes, List<Integer> offsets) {
    offsets.forEach(at -> want(run.group, BundleIndex.tagOf(BundleReader.slotAt(bytes, at, run))));
    List<Wanted> here = wanted.stream().filter(each -> each.run().equals(run)).toList();
    wanted.removeIf(each -> each.run().equals(run));
    here.forEach(each -> admit(each, bytes, each.offset()));
    recallWanted();
  }

  /** Recalls all of a store's entries in a key group. */
  void recallAll(KeyedStore store, int group) {
    GroupRuns runs = groups[group];
    for (Run run : runs == null ? List.<Run>of() : List.copyOf(runs.all())) {
      if (run.extent.liveBytes() > 0 && !run.partOf(store).isEmpty()) {
        ByteBuf bytes = run.extent.readAll();
        List<Integer> offsets = new ArrayList<>();
        forEachAlive(
            run,
            bytes,
            at -> {
              reader.open(bytes, at);
              if (reader.nextOf(store)) {
                offsets.add(at);
              }
            });
        recall(run, bytes, offsets);
        run.forget(store);
        requireNonNull(runs).boundsChanged();
      }
    }
  }

  /**
   * Recalls some of a store's entries that are due first, if one on disk may be due by this time.
   * Returns whether one may.
   */
  boolean recallDue(KeyedStore store, int group, long byMs) {
    GroupRuns runs = groups[group];
    Run run = runs == null ? null : runs.firstDue(store);
    if (runs == null || run == null || run.partOf(store).firstDueMs > byMs) {
      return false;
    }
    ByteBuf bytes = run.extent.readAll();
    List<DueBundle> due = new ArrayList<>();
    forEachAlive(
        run,
        bytes,
        at -> {
          for (reader.open(bytes, at); reader.nextOf(store); ) {
            Words value = reader.value();
            if (value != null) {
              due.add(new DueBundle(store.due.timeOf(reader.key, value), at));
            }
          }
        });
    due.sort(Comparator.comparingLong(DueBundle::timeMs));
    Run.Part part = run.partOf(store);
    int count = Math.min(due.size(), part.dueAtOnce);
    part.dueAtOnce = 4 * count;
    part.hasDue = count < due.size();
    part.firstDueMs = part.hasDue ? due.get(count).timeMs() : Long.MAX_VALUE;
    runs.boundsChanged();
    recall(run, bytes, due.stream().limit(count).map(DueBundle::offset).toList());
    return true;
  }

  /** Forgets one store's entries of a key group. */
  void drop(KeyedStore store, int group) {
    GroupRuns runs = groups[group];
    if (runs == null) {
      return;
    }
    for (Run run : runs.all()) {
      run.staleBatch = run.partOf(store).isEmpty() ? run.staleBatch : -1;
      run.forget(store);
    }
    runs.boundsChanged();
    if (runs.all().stream().allMatch(Run::isForgotten)) {
      List.copyOf(runs.all()).forEach(run -> runs.release(run, run.extent.liveBytes()));
      groups[group] = null;
    }
  }
}
