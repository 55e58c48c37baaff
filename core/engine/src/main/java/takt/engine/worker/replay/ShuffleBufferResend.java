package takt.engine.worker.replay;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import takt.engine.commit.ReplayDigests;
import takt.engine.shuffle.ShuffleBuffers;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;

/**
 * The kept shuffle buffers that this worker sends again in a replay: those for lanes that had a key
 * group which is now rebuilt, and all that were set aside for hot keys. It retains them, so that
 * {@link ShuffleBackup} cannot free them midway when it reaches its cap.
 */
final class ShuffleBufferResend {
  /** The shuffle buffers that one run made in one stage of a batch. */
  record Item(long batch, List<ShuffleBuffer> shuffleBuffers, List<ShuffleBuffer> setAside) {}

  private final NavigableMap<Long, List<ShuffleBackup.Batch>> batches = new TreeMap<>();

  ShuffleBufferResend(List<ShuffleBackup.Run> runs, BitSet rebuilt, long checkpoint) {
    for (ShuffleBackup.Run run : runs) {
      BitSet lanes = lanesOf(run.routing, rebuilt);
      BitSet everyLane = new BitSet();
      everyLane.set(0, run.routing.lanes());
      run.batches
          .tailMap(checkpoint, false)
          .forEach(
              (number, batch) -> {
                List<List<ShuffleBuffer>> wanted =
                    batch.shuffleBuffers().stream().map(some -> some.retainFor(lanes)).toList();
                List<List<ShuffleBuffer>> setAside =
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

  List<Item> shuffleBuffers(long firstBatch, long lastBatch, int madeInStage) {
    List<Item> items = new ArrayList<>();
    forEach(
        firstBatch,
        lastBatch,
        (batch, kept) -> {
          List<ShuffleBuffer> setAside =
              kept.setAside().isEmpty() ? List.of() : kept.setAside().get(madeInStage);
          items.add(new Item(batch, kept.shuffleBuffers().get(madeInStage), setAside));
        });
    return items;
  }

  /**
   * The digests of the work whose shuffle buffers are resent. The replay's own digests are added to
   * them.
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
      all.forEach(kept -> kept.shuffleBuffers().forEach(ShuffleBuffers::release));
      all.forEach(kept -> kept.setAside().forEach(ShuffleBuffers::release));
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
