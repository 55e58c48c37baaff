package takt.engine.coordinator.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.base.Roster;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.log.Checkpoint;
import takt.engine.log.Digests;
import takt.engine.log.Manifest;
import takt.engine.log.SplitKeys;
import takt.engine.policy.RecoveryTuning;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CheckpointOrder;
import takt.engine.protocol.Control;
import takt.engine.protocol.Members;
import takt.runtime.Routing;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/** Writes each worker's {@link AttemptStart}, with only that worker's share of the lineage. */
final class StartWriter {

  /** A manifest's lineage, with its cuts sorted by the place that reads them. */
  private record Lineage(
      long batch,
      byte @Nullable [] carry,
      Map<Integer, List<Position>> cuts,
      long[] summedKeys,
      Digests digests) {
    AttemptStart.Point point(int place, boolean withCarry) {
      return new AttemptStart.Point(
          batch, withCarry ? carry : null, cuts.getOrDefault(place, List.of()), summedKeys);
    }
  }

  private record Rebuilding(
      Lineage checkpoint, List<List<Lineage>> batchRanges, Map<Integer, List<BlockRef>> chunks) {}

  private static final long[] NO_KEYS = {};

  private final FencedJob fenced;
  private final Roster roster;
  private final long inheritedThrough;
  private final AttemptLayout layout;
  private final Placement placement;
  private final Control.Plan plan;
  private final @Nullable EarlierAttempt earlier;
  private final Lineage committed;
  private final Map<Fence, byte[]> packedLayouts = new HashMap<>();
  private final BitSet rebuildingPlaces = new BitSet();

  /** The places that read input in the replay. */
  private final BitSet rereadingPlaces = new BitSet();

  /**
   * What all other places get, by whether it has the lineage. A replay of many iterations would
   * otherwise take seconds to write.
   */
  private final Map<Boolean, byte[]> sharedBatchRanges = new HashMap<>();

  /** See {@link AttemptStart.Root#savable}. */
  private final List<Long> savable = new ArrayList<>();

  private @Nullable Rebuilding rebuilding;
  private JobRecord job;

  StartWriter(
      FencedJob fenced,
      Roster roster,
      long inheritedThrough,
      Placement placement,
      Control.Plan plan,
      @Nullable EarlierAttempt earlier,
      @Nullable Manifest last) {
    this.fenced = fenced;
    job = fenced.job();
    this.roster = roster;
    this.inheritedThrough = inheritedThrough;
    this.placement = placement;
    layout = placement.layout();
    this.plan = plan;
    this.earlier = earlier;
    committed = lineage(fenced.head().committed(), last, group -> true);
    layout.rebuilt().stream().forEach(group -> rebuildingPlaces.set(layout.placeOfGroup(group)));
  }

  /**
   * Adds what the rebuild needs: the checkpoint's chunks, and the batches since in batch ranges.
   *
   * @param manifests from the one that covers the checkpoint's batch, if there is a checkpoint
   * @param recordScale see {@link takt.base.World#recordScale}
   */
  void rebuildFrom(List<Checkpoint.Index> layers, List<Manifest> manifests, int recordScale) {
    long from = fenced.base().batch();
    IntPredicate rebuilt = layout.rebuilt()::get;
    Map<Integer, List<BlockRef>> chunks =
        IntStream.range(0, layers.size())
            .boxed()
            .flatMap(i -> layers.get(i).chunksUnder(fenced.base().layersAfter(i)).stream())
            .filter(chunk -> rebuilt.test(Shelves.groupOf(chunk.id().shelf())))
            .collect(
                Collectors.groupingBy(
                    chunk -> layout.placeOfGroup(Shelves.groupOf(chunk.id().shelf()))));
    long lanes = layout.rebuilt().stream().map(g -> layout.laneOfGroup()[g]).distinct().count();
    double rebuiltShare = (double) layout.rebuilt().cardinality() / layout.laneOfGroup().length;
    double lanesShare = rebuiltShare / lanes;
    double workersShare = rebuiltShare / Math.max(1, rebuildingPlaces.cardinality());
    int mostBatches =
        fenced.singlyBefore() > fenced.head().committed() + 1
            ? 1
            : RecoveryTuning.BATCH_RANGE_BATCHES;
    List<List<Lineage>> batchRanges = new ArrayList<>();
    List<Lineage> open = new ArrayList<>();
    double records = 0;
    double bytes = 0;
    int revision = -1;
    long firstIteration = fenced.head().firstIteration();
    boolean maySave =
        job.mode().iterates()
            && rebuiltShare == 1
            && roster.hasLevel(6)
            && !job.acceptsReplay()
            && fenced.base().equals(fenced.head().checkpoint());
    for (Manifest m : manifests.stream().filter(m -> m.batch() > from && !m.isSkipped()).toList()) {
      double itsBytes = m.bytesOfAWorker(workersShare) * recordScale;
      // A checkpoint may end only before a manifest that names the owners.
      boolean followsHalt =
          maySave
              && m.owners().length > 0
              && !open.isEmpty()
              && open.get(open.size() - 1).batch() == m.batch() - 1;
      if (followsHalt) {
        savable.add(m.batch() - 1);
      }
      if (batchRanges.isEmpty()
          || followsHalt
          || (open.get(0).batch() < firstIteration && m.batch() >= firstIteration)
          || m.revision() != revision
          || bytes + itsBytes > ShuffleTuning.JOINED_BYTES_A_WORKER
          || open.size() == mostBatches
          || records >= RecoveryTuning.BATCH_RANGE_RECORDS_A_LANE) {
        open = new ArrayList<>();
        batchRanges.add(open);
        records = 0;
        bytes = 0;
      }
      Lineage lineage = lineage(m.batch(), m, rebuilt);
      lineage.cuts().keySet().forEach(rereadingPlaces::set);
      open.add(lineage);
      records += lanesShare * m.totals().records() * recordScale;
      bytes += itsBytes;
      revision = m.revision();
    }
    rebuilding =
        new Rebuilding(
            lineage(from, from < 0 ? null : manifests.get(0), rebuilt), batchRanges, chunks);
  }

  /** A rebuild from an older checkpoint may need values that have left the job's record. */
  void replayWith(List<Parameter> values) {
    job = job.withParameters(values);
  }

  AttemptStart startOf(Control.Stopped worker, @Nullable CheckpointOrder unfinished) {
    int rank = placement.members().slotOf(worker.seat()) / Members.SIDES;
    int place = layout.places()[rank];
    boolean root = rank == layout.committer();
    Fence relativeTo =
        earlier != null && earlier.fence().equals(worker.layoutOf()) ? earlier.fence() : Fence.NONE;
    byte[] packed =
        packedLayouts.computeIfAbsent(
            relativeTo,
            fence ->
                MessageCodec.pack(
                    fence.equals(Fence.NONE)
                        ? layout
                        : layout.differenceFrom(requireNonNull(earlier).layout())));
    List<Digests> expected =
        root && rebuilding != null
            ? rebuilding.batchRanges().stream().flatMap(List::stream).map(Lineage::digests).toList()
            : List.of();
    // Any worker may help with a hot key, and the steps that it then runs may read the watermark.
    boolean needsLineage = root || rebuildingPlaces.get(place) || hasWatermark();
    return new AttemptStart(
        job,
        worker.session(),
        roster.version(),
        relativeTo,
        packed,
        committed.point(place, true),
        inheritedThrough,
        fenced.head().ended(),
        plan,
        placement.moves().stream()
            .filter(move -> move.fromPlace() == place || move.toPlace() == place)
            .toList(),
        rebuilding == null ? null : rebuildOf(rebuilding, place, needsLineage, worker.seat()),
        unfinished,
        root ? fenced.spent() : List.of(),
        fenced.suspects(),
        root
            ? new AttemptStart.Root(
                fenced.head(),
                fenced.headVersion(),
                fenced.recordVersion(),
                expected,
                fenced.fallback().isDamaged(fenced.head().checkpoint()),
                savable.stream().mapToLong(batch -> batch).toArray())
            : null,
        true,
        fenced.singlyBefore(),
        layout.isPaired() ? placement.members() : null,
        false,
        roster.hasLevel(6));
  }

  private boolean hasWatermark() {
    byte[] carry = committed.carry();
    return carry != null && carry.length > 0 && !fenced.job().mode().iterates();
  }

  private AttemptStart.Rebuild rebuildOf(Rebuilding all, int place, boolean withLineage, int seat) {
    return new AttemptStart.Rebuild(
        all.checkpoint().point(place, withLineage),
        all.chunks().getOrDefault(place, List.of()),
        rereadingPlaces.get(place)
            ? encodeBatchRanges(all, place, withLineage)
            : sharedBatchRanges.computeIfAbsent(
                withLineage, unused -> encodeBatchRanges(all, place, withLineage)),
        placement.keptRuns().apply(seat));
  }

  private static byte[] encodeBatchRanges(Rebuilding all, int place, boolean withLineage) {
    List<AttemptStart.BatchRange> batchRanges = new ArrayList<>();
    for (List<Lineage> batches : all.batchRanges()) {
      batchRanges.add(
          new AttemptStart.BatchRange(
              batches.get(0).batch(),
              batches.get(batches.size() - 1).batch(),
              batches.get(0).digests().work().length,
              withLineage ? batches.stream().map(b -> b.point(place, true)).toList() : List.of()));
    }
    return MessageCodec.encode(new AttemptStart.BatchRanges(batchRanges));
  }

  private Lineage lineage(long batch, @Nullable Manifest manifest, IntPredicate groups) {
    if (manifest == null) {
      return new Lineage(batch, null, Map.of(), NO_KEYS, Digests.NONE);
    }
    int keyGroups = layout.laneOfGroup().length;
    Map<Integer, List<Position>> cuts =
        manifest.cuts().stream()
            .filter(cut -> groups.test(Routing.groupOfPartition(cut.partition(), keyGroups)))
            .collect(Collectors.groupingBy(cut -> layout.placeOfPartition(cut.partition())));
    long[] keys = manifest.splitKeys();
    long[] summed = SplitKeys.areBySums(keys) ? SplitKeys.keysOf(keys) : NO_KEYS;
    return new Lineage(batch, manifest.carry(), cuts, summed, SplitKeys.ofRebuild(manifest));
  }
}
