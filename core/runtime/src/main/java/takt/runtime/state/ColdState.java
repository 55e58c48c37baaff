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
import takt.runtime.disk.Lender;
import takt.runtime.disk.StateDisk;

/**
 * The part of a lane's keyed state that is on disk. An entry is in its table or in a bundle, and
 * never in both: an {@link Evictor} moves it out, and it is <em>recalled</em> before anything looks
 * at it. So a tag has one bundle at most, and runs need no tombstones of their own.
 *
 * <p>Only the runs that a new owner has borrowed from a checkpoint may give a tag a bundle in each
 * layer. Those are recalled together, the oldest first, and a later entry replaces an earlier one.
 */
final class ColdState {
  /** The most that one round of reads asks for, unless a single bundle is larger. */
  private static final int ROUND_BYTES = 2 << 20;

  private static final int ROUND_READS = 2048;

  /** On disk, a word of zeros takes half a byte. */
  private static final int MOST_GROWTH = 2 * Long.BYTES;

  /** How many tags with several bundles are recalled in one step of a checkpoint. */
  private static final int MERGED_AT_ONCE = 256;

  /** A bundle that has left the index, and is not yet in memory. */
  private record Wanted(Run run, int offset, int length) {}

  /** A run whose bytes are at hand. */
  private record Loaded(Run run, ByteBuf bytes) {}

  private static final Comparator<Wanted> OLDEST_FIRST =
      Comparator.<Wanted>comparingLong(each -> each.run().serial).thenComparingInt(Wanted::offset);

  private record DueBundle(long timeMs, int offset) {}

  final LaneFiles<Run> files;
  private final List<KeyedStore> stores;
  private final ByteBufAllocator allocator;
  private final @Nullable GroupRuns[] groups;
  private final BundleReader reader = new BundleReader();
  private final Words slots = new Words();
  private final List<Wanted> wanted = new ArrayList<>();
  private long lastSerial;
  private long recalls;
  private long storedBytes;
  private long wantedBytes;

  /** The most memory that a recall ahead of its use may take. */
  long aheadBytes = Residency.LEAST_RANGE_BYTES;

  ColdState(
      LaneFiles<Run> files, List<KeyedStore> stores, int keyGroups, ByteBufAllocator allocator) {
    this.files = files;
    this.stores = stores;
    this.allocator = allocator;
    groups = new GroupRuns[keyGroups];
  }

  @Nullable GroupRuns runsOf(int group) {
    return groups[group];
  }

  /** Rises whenever anything comes back into memory. */
  long recalls() {
    return recalls;
  }

  /** All that evictions have ever written. */
  long storedBytes() {
    return storedBytes;
  }

  /** Ends the writer's run, and stores it. Returns null if there is no room for it. */
  @Nullable Run store(int group, RunWriter writer) {
    RunWriter.Made made = writer.endRun(++lastSerial);
    try {
      LaneFiles<Run>.Extent extent = hasRoomFor(group, 1) ? files.append(made.bytes()) : null;
      storedBytes += extent == null ? 0 : extent.sizeBytes();
      return extent == null ? null : add(group, extent, made.summary());
    } finally {
      made.bytes().release();
    }
  }

  boolean hasRoomFor(int group, int moreRuns) {
    GroupRuns runs = groups[group];
    return (runs == null ? 0 : runs.all().size()) + moreRuns <= BundleIndex.MAX_RUNS;
  }

  /** Takes a checkpoint's runs for the newest of a key group that has nothing in its tables. */
  void borrow(int group, List<RunChunks.Listed> runs, Lender lender, long[] chunks) {
    for (RunChunks.Listed run : runs) {
      int sizeBytes = run.summary().sizeBytes();
      add(
          group,
          files.borrow(lender, chunks[run.chunk()], run.position(), sizeBytes),
          run.summary());
    }
  }

  private Run add(int group, LaneFiles<Run>.Extent extent, RunSummary summary) {
    GroupRuns runs = groups[group];
    if (runs == null) {
      runs = new GroupRuns();
      groups[group] = runs;
    }
    Run run =
        new Run(group, runs.freeNumber(), ++lastSerial, summary.salt(), extent, summary.parts());
    run.staleBatch = summary.staleBatch();
    run.bundles = summary.bundles().size;
    runs.add(run);
    for (int i = 0, at = 0; i < summary.bundles().size; at += summary.sizeBytes(i++)) {
      if (run.isOfLayer && summary.isComplete(i)) {
        slots.clear();
        runs.index.take(summary.tag(i), slots);
        while (slots.at < slots.size) {
          long replaced = slots.next();
          runs.releaseBundle(runs.runOf(replaced), BundleIndex.leastBytesOf(replaced));
        }
      }
      runs.index.add(BundleIndex.slot(summary.tag(i), run.number, at, summary.sizeBytes(i)));
    }
    return run;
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
      wantedBytes += most;
      wanted.add(new Wanted(run, offset, (int) Math.min(most, run.extent.sizeBytes() - offset)));
    }
    if (slots.size > 1) {
      wanted.subList(wanted.size() - slots.size, wanted.size()).sort(OLDEST_FIRST);
    }
  }

  /** Like {@link #want}, but returns false instead if no more may come ahead of its use. */
  boolean wantAhead(int group, int tag) {
    boolean fits = MOST_GROWTH * wantedBytes < aheadBytes;
    if (fits) {
      want(group, tag);
    }
    return fits;
  }

  /** Reads the wanted bundles together. Returns whether there were any. */
  boolean recallWanted() {
    return recallWanted(null);
  }

  private boolean recallWanted(@Nullable Loaded loaded) {
    if (wanted.isEmpty()) {
      return false;
    }
    recalls++;
    try {
      for (int first = 0, end = 0; first < wanted.size(); first = end) {
        int sizeBytes = 0;
        for (; end < wanted.size() && sizeBytes < ROUND_BYTES && end - first < ROUND_READS; end++) {
          sizeBytes += wanted.get(end).length();
        }
        recallRound(wanted.subList(first, end), sizeBytes, loaded);
      }
      return true;
    } catch (RuntimeException | Error e) {
      // It may be a job's own stack that overflows here, and the job may go on after that.
      files.requireWhole();
      var unused = files.lose("a read was broken off by " + e);
      throw e;
    } finally {
      wanted.clear();
      wantedBytes = 0;
    }
  }

  private void recallRound(List<Wanted> round, int sizeBytes, @Nullable Loaded loaded) {
    ByteBuf all = allocator.directBuffer(sizeBytes);
    try {
      List<StateDisk.Read> reads = new ArrayList<>(round.size());
      List<ByteBuf> bundles = new ArrayList<>(round.size());
      int at = 0;
      for (Wanted each : round) {
        if (loaded != null && each.run().equals(loaded.run())) {
          bundles.add(loaded.bytes().slice(each.offset(), each.length()));
        } else {
          // Slices would not do, since several threads cannot fill those of one buffer.
          ByteBuf into = Unpooled.wrappedBuffer(all.nioBuffer(at, each.length())).clear();
          reads.add(each.run().extent.part(each.offset(), each.length(), into));
          bundles.add(into);
          at += each.length();
        }
      }
      if (!reads.isEmpty()) {
        files.read(reads);
      }
      for (int i = 0; i < round.size(); i++) {
        admit(round.get(i).run(), checked(round.get(i), bundles.get(i)));
      }
    } finally {
      all.release();
    }
  }

  /** Another copy of a borrowed chunk may be sound. */
  private ByteBuf checked(Wanted bundle, ByteBuf bytes) {
    Run run = bundle.run();
    if (BundleReader.isSound(files, bytes, 0, run, bundle.offset())) {
      return bytes;
    }
    ByteBuf again =
        run.isOfLayer ? run.extent.readAll().slice(bundle.offset(), bundle.length()) : bytes;
    requireSound(again, 0, run, bundle.offset());
    return again;
  }

  private void requireSound(ByteBuf bytes, int at, Run run, int offset) {
    if (!BundleReader.isSound(files, bytes, at, run, offset)) {
      throw files.lose("a checksum is wrong in key group " + run.group);
    }
  }

  private void admit(Run run, ByteBuf bundle) {
    for (reader.open(bundle, 0); reader.next(); ) {
      KeyedStore store = stores.get(reader.store);
      if (!run.partOf(store).isEmpty()) {
        store.admit(reader.stamp, reader.key, reader.value());
      }
    }
    requireNonNull(groups[run.group]).releaseBundle(run, BundleReader.sizeAt(bundle, 0));
  }

  /** Gives the offset of each bundle that is still in a run. */
  void forEachAlive(Run run, ByteBuf bytes, IntConsumer action) {
    BundleIndex index = requireNonNull(groups[run.group]).index;
    for (int at = 0; at < bytes.writerIndex(); at += BundleReader.sizeAt(bytes, at)) {
      requireSound(bytes, at, run, at);
      if (index.contains(BundleReader.slotAt(bytes, at, run))) {
        action.accept(at);
      }
    }
  }

  /** Recalls some of a run's tags that have several bundles. Returns whether there were any. */
  boolean mergeSome(Run run, ByteBuf bytes) {
    GroupRuns runs = requireNonNull(groups[run.group]);
    List<Integer> offsets = new ArrayList<>();
    if (runs.hasLayers()) {
      forEachAlive(run, bytes, offsets::add);
      offsets.removeIf(at -> runs.index.count(BundleReader.tagAt(bytes, at)) == 1);
      offsets.stream()
          .limit(MERGED_AT_ONCE)
          .forEach(at -> wantAhead(run.group, BundleReader.tagAt(bytes, at)));
      recallWanted(new Loaded(run, bytes));
    }
    return !offsets.isEmpty();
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
    offsets.forEach(at -> want(run.group, BundleReader.tagAt(bytes, at)));
    recallWanted(new Loaded(run, bytes));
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
   *
   * @param nowMs all that are due by this time will be needed
   */
  boolean recallDue(KeyedStore store, int group, long byMs, long nowMs) {
    GroupRuns runs = groups[group];
    Run run = runs == null ? null : runs.firstDue(store);
    if (runs == null || run == null || run.partOf(store).firstDueMs > byMs) {
      return false;
    }
    Run.Part part = run.partOf(store);
    if (part.firstDueMs > nowMs && part.firstDueTag >= 0) {
      want(group, part.firstDueTag);
      part.firstDueTag = -1;
      recallWanted();
    } else {
      recallDue(store, run, nowMs);
      runs.boundsChanged();
    }
    return true;
  }

  private void recallDue(KeyedStore store, Run run, long nowMs) {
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
    int needed = (int) due.stream().filter(each -> each.timeMs() <= nowMs).count();
    int count = Math.min(due.size(), Math.max(needed, part.dueAtOnce));
    part.dueAtOnce = 4 * Math.min(count, part.dueAtOnce);
    part.hasDue = count < due.size();
    part.firstDueMs = part.hasDue ? due.get(count).timeMs() : Long.MAX_VALUE;
    part.firstDueTag = part.hasDue ? BundleReader.tagAt(bytes, due.get(count).offset()) : -1;
    recall(run, bytes, due.stream().limit(count).map(DueBundle::offset).toList());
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
      runs.releaseAll();
      groups[group] = null;
    }
  }
}
