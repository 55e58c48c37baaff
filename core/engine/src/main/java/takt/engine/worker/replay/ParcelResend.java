package takt.engine.worker.replay;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import takt.engine.commit.ReplayDigests;
import takt.engine.shuffle.Parcels;
import takt.runtime.Parcel;
import takt.runtime.Routing;

/**
 * The kept parcels that this worker sends again in a replay: those for lanes that had a key group
 * which is now rebuilt, and all that were set aside for hot keys. It retains them, so that {@link
 * ShuffleBackup} cannot free them midway when it reaches its cap.
 */
final class ParcelResend {
  /** The parcels that one run made in one stage of a batch. */
  record Item(long batch, List<Parcel> parcels, List<Parcel> setAside) {}

  private final NavigableMap<Long, List<ShuffleBackup.Batch>> batches = new TreeMap<>();

  ParcelResend(List<ShuffleBackup.Run> runs, BitSet rebuilt, long checkpoint) {
    for (ShuffleBackup.Run run : runs) {
      BitSet lanes = lanesOf(run.routing, rebuilt);
      BitSet everyLane = new BitSet();
      everyLane.set(0, run.routing.lanes());
      run.batches
          .tailMap(checkpoint, false)
          .forEach(
              (number, batch) -> {
                List<List<Parcel>> wanted =
                    batch.parcels().stream().map(some -> some.retainFor(lanes)).toList();
                List<List<Parcel>> setAside =
                    batch.setAside().stream().map(some -> some.retainFor(everyLane)).toList();
                batches
                    .computeIfAbsent(number, n -> new ArrayList<>())
                    .add(new ShuffleBackup.Batch(wanted, setAside, batch.digests()));
              });
    }
  }

  /** The lanes that any of these key groups are routed to. */
  private static BitSet lanesOf(Routing routing, BitSet groups) {
    BitSet lanes = new BitSet();
    groups.stream().forEach(group -> lanes.set(routing.laneOfGroup()[group]));
    return lanes;
  }

  List<Item> parcels(long firstBatch, long lastBatch, int madeInStage) {
    List<Item> items = new ArrayList<>();
    forEach(
        firstBatch,
        lastBatch,
        (batch, kept) -> {
          List<Parcel> setAside =
              kept.setAside().isEmpty() ? List.of() : kept.setAside().get(madeInStage);
          items.add(new Item(batch, kept.parcels().get(madeInStage), setAside));
        });
    return items;
  }

  /**
   * The digests of the work whose parcels are resent. The replay's own digests are added to them.
   */
  List<ReplayDigests.Batch> digests(long firstBatch, long lastBatch) {
    List<ReplayDigests.Batch> shares = new ArrayList<>();
    forEach(
        firstBatch,
        lastBatch,
        (batch, kept) -> shares.add(new ReplayDigests.Batch(batch, kept.digests())));
    return shares;
  }

  void releaseThrough(long batch) {
    Map<Long, List<ShuffleBackup.Batch>> used = batches.headMap(batch, true);
    for (List<ShuffleBackup.Batch> all : used.values()) {
      all.forEach(kept -> kept.parcels().forEach(Parcels::release));
      all.forEach(kept -> kept.setAside().forEach(Parcels::release));
    }
    used.clear();
  }

  private void forEach(
      long firstBatch, long lastBatch, BiConsumer<Long, ShuffleBackup.Batch> action) {
    batches
        .subMap(firstBatch, true, lastBatch, true)
        .forEach((batch, all) -> all.forEach(kept -> action.accept(batch, kept)));
  }
}
