package takt.engine.worker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import takt.engine.log.Digests;
import takt.engine.shuffle.Parcels;
import takt.runtime.Parcel;
import takt.runtime.Routing;

/**
 * What a replay takes from this worker's kept parcels: those for lanes that had a group which is
 * now rebuilt. It holds its own references, so that the cap cannot take them away midway.
 */
final class Resend {
  private final NavigableMap<Long, List<Kept.Batch>> batches = new TreeMap<>();

  Resend(List<Kept.Run> runs, BitSet rebuilt, long checkpoint) {
    for (Kept.Run run : runs) {
      BitSet lanes = lanesOf(run.routing, rebuilt);
      run.batches
          .tailMap(checkpoint, false)
          .forEach(
              (number, batch) -> {
                List<List<Parcel>> wanted =
                    batch.parcels().stream().map(some -> only(lanes, some)).toList();
                wanted.forEach(Parcels::retain);
                batches
                    .computeIfAbsent(number, n -> new ArrayList<>())
                    .add(new Kept.Batch(wanted, batch.digests()));
              });
    }
  }

  /** The lanes that any of these groups are routed to. */
  static BitSet lanesOf(Routing routing, BitSet groups) {
    BitSet lanes = new BitSet();
    groups.stream().forEach(group -> lanes.set(routing.laneOfGroup()[group]));
    return lanes;
  }

  static List<Parcel> only(BitSet lanes, List<Parcel> parcels) {
    return parcels.stream().filter(parcel -> lanes.get(parcel.lane())).toList();
  }

  List<Parcel> parcels(long batch, int madeInStage) {
    return of(batch).stream().flatMap(kept -> kept.parcels().get(madeInStage).stream()).toList();
  }

  /** The share of the batch's digests that is not made again. */
  Digests digests(long batch) {
    return of(batch).stream().map(Kept.Batch::digests).reduce(Digests.NONE, Digests::plus);
  }

  void releaseThrough(long batch) {
    Map<Long, List<Kept.Batch>> used = batches.headMap(batch, true);
    used.values().forEach(all -> all.forEach(kept -> kept.parcels().forEach(Parcels::release)));
    used.clear();
  }

  private List<Kept.Batch> of(long batch) {
    return batches.getOrDefault(batch, List.of());
  }
}
