package takt.runtime.state;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one key group has on disk. */
final class GroupRuns {
  /** About what a run's objects take of the heap, and those for each store. */
  private static final int RUN_BYTES = 300;

  private static final int PART_BYTES = 52;

  final BundleIndex index = new BundleIndex();
  private final TreeMap<Long, Run> bySerial = new TreeMap<>();
  private final BitSet numbers = new BitSet();
  private @Nullable Run[] byNumber = new Run[4];

  /** By store, as {@link #firstDue} last found it. */
  private final Map<KeyedStore, Optional<Run>> firstDue = new HashMap<>();

  private long liveBytes;
  private long objectBytes;
  private int ofLayers;

  int freeNumber() {
    return numbers.nextClearBit(0);
  }

  void add(Run run) {
    if (run.number == byNumber.length) {
      byNumber = Arrays.copyOf(byNumber, 2 * run.number);
    }
    byNumber[run.number] = run;
    numbers.set(run.number);
    bySerial.put(run.serial, run);
    liveBytes += run.extent.sizeBytes();
    run.extent.belongTo(run);
    count(run, 1);
    boundsChanged();
  }

  /** Notes that a bundle of at least this size has left the index. The run goes with the last. */
  void releaseBundle(Run run, int leastBytes) {
    release(run, --run.bundles == 0 ? run.extent.liveBytes() : leastBytes);
  }

  void releaseAll() {
    List.copyOf(all()).forEach(run -> release(run, run.extent.liveBytes()));
  }

  private void count(Run run, int sign) {
    objectBytes += sign * (RUN_BYTES + (long) PART_BYTES * run.stores());
    ofLayers += run.isOfLayer ? sign : 0;
  }

  /** Unless this is so, no tag has several bundles. */
  boolean hasLayers() {
    return ofLayers > 0;
  }

  private void release(Run run, int bytes) {
    liveBytes -= bytes;
    run.extent.release(bytes);
    if (run.extent.liveBytes() == 0) {
      count(run, -1);
      byNumber[run.number] = null;
      numbers.clear(run.number);
      bySerial.remove(run.serial);
      boundsChanged();
    }
  }

  Run runOf(long slot) {
    return requireNonNull(byNumber[BundleIndex.runOf(slot)]);
  }

  /** The oldest first. */
  Collection<Run> all() {
    return bySerial.values();
  }

  List<Run> staleBy(long countedBatch) {
    return all().stream()
        .filter(run -> run.staleBatch <= countedBatch && !run.extent.isBorrowed())
        .toList();
  }

  Collection<Run> after(long serial) {
    return bySerial.tailMap(serial, false).values();
  }

  /** The run that may have the store's entry which is due first. */
  @Nullable Run firstDue(KeyedStore store) {
    return firstDue.computeIfAbsent(store, this::findFirstDue).orElse(null);
  }

  private Optional<Run> findFirstDue(KeyedStore store) {
    Run first = null;
    for (Run run : all()) {
      Run.Part part = run.partOf(store);
      if (part.hasDue && (first == null || part.firstDueMs < first.partOf(store).firstDueMs)) {
        first = run;
      }
    }
    return Optional.ofNullable(first);
  }

  void boundsChanged() {
    firstDue.clear();
  }

  long liveBytes() {
    return liveBytes;
  }

  long memoryBytes() {
    return index.sizeBytes() + objectBytes;
  }
}
