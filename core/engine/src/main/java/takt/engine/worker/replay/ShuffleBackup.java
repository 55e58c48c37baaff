package takt.engine.worker.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import takt.base.World;
import takt.engine.log.Digests;
import takt.engine.protocol.Control;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;

/**
 * The shuffle buffers that this worker's lanes have made since the checkpoint. With them, a lost
 * worker's key groups can be rebuilt while the survivors replay nothing.
 *
 * <p>They are useful only if they cover all batches since a checkpoint. At the cap the oldest go,
 * so the others still serve once a later checkpoint counts.
 */
public final class ShuffleBackup {
  /**
   * What some key groups did in one batch.
   *
   * @param shuffleBuffers by the stage that made them
   * @param setAside likewise
   */
  public record Batch(
      List<List<ShuffleBuffer>> shuffleBuffers,
      List<List<ShuffleBuffer>> setAside,
      Digests digests) {}

  /** A {@link Batch} as it is kept. If nothing was set aside, that list is empty. */
  record Held(
      List<KeptShuffleBuffers> shuffleBuffers, List<KeptShuffleBuffers> setAside, Digests digests) {
    Stream<KeptShuffleBuffers> all() {
      return Stream.concat(shuffleBuffers.stream(), setAside.stream());
    }

    long sizeBytes(int recordScale) {
      return all().mapToLong(some -> some.sizeBytes(recordScale)).sum();
    }
  }

  /**
   * The batches that one set of key groups ran under one routing. Batches that are not listed were
   * skipped as empty.
   */
  public static final class Run {
    final long id;
    final int[] groups;
    final Routing routing;
    final NavigableMap<Long, Held> batches = new TreeMap<>();
    long firstBatch;
    long lastBatch;
    boolean confirmed;

    private Run(long id, int[] groups, Routing routing, long firstBatch, long lastBatch) {
      this.id = id;
      this.groups = groups;
      this.routing = routing;
      this.firstBatch = firstBatch;
      this.lastBatch = lastBatch;
    }
  }

  private final long capBytes;
  private final World world;
  private final List<Run> runs = new ArrayList<>();
  private long nextId;
  private long sizeBytes;

  /** Whether the cap has cost any batch since a checkpoint last counted. */
  private boolean hasOverflowed;

  /** A negative cap keeps nothing. */
  public ShuffleBackup(long capBytes, World world) {
    this.world = world;
    this.capBytes = capBytes;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  /** The batch after which the shuffle buffers that a recovery could use begin. */
  public long keptAfter() {
    return runs.stream()
        .filter(run -> run.confirmed && run.groups.length > 0)
        .mapToLong(run -> run.firstBatch - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public boolean isHalfFull() {
    return capBytes > 0 && (sizeBytes > capBytes / 2 || hasOverflowed);
  }

  /**
   * Starts a run for a replay. It is offered to a later recovery only once {@link #confirm} has
   * been called.
   */
  Run openReplay(int[] groups, Routing routing, long firstBatch, long lastBatch) {
    Run run = new Run(nextId++, groups, routing, firstBatch, lastBatch);
    runs.add(run);
    return run;
  }

  public Run openLive(int[] groups, Routing routing, long firstBatch) {
    Run run = openReplay(groups, routing, firstBatch, Long.MAX_VALUE);
    run.confirmed = true;
    return run;
  }

  /** Notes that a batch is not kept. */
  public void skip(Run run, long number) {
    dropThrough(run, number);
  }

  /** Keeps a batch's shuffle buffers, if there is room. */
  public void add(Run run, long number, Batch batch) {
    if (capBytes < 0 || number < run.firstBatch) {
      skip(run, number);
      return;
    }
    boolean splits = batch.setAside().stream().anyMatch(some -> !some.isEmpty());
    Held held =
        new Held(
            hold(batch.shuffleBuffers()),
            splits ? hold(batch.setAside()) : List.of(),
            batch.digests());
    run.batches.put(number, held);
    sizeBytes += held.sizeBytes(world.recordScale());
    while (sizeBytes > capBytes) {
      hasOverflowed = true;
      long oldest =
          runs.stream()
              .filter(each -> !each.batches.isEmpty())
              .mapToLong(each -> each.batches.firstKey())
              .min()
              .orElseThrow();
      runs.forEach(each -> dropThrough(each, oldest));
    }
  }

  private List<KeptShuffleBuffers> hold(List<List<ShuffleBuffer>> byStage) {
    return byStage.stream().map(some -> new KeptShuffleBuffers(some, world.allocator())).toList();
  }

  /**
   * Gives the runs with these ids, for a replay, and drops the others. The caller must retain what
   * it uses later.
   */
  List<Run> keepOnly(long[] ids) {
    removeIf(run -> Arrays.stream(ids).noneMatch(id -> id == run.id));
    return List.copyOf(runs);
  }

  public void confirm() {
    runs.forEach(run -> run.confirmed = true);
  }

  public void checkpointCounted(long batch) {
    hasOverflowed = false;
    runs.forEach(run -> dropThrough(run, batch));
    removeIf(run -> run.lastBatch <= batch);
  }

  /**
   * Cuts every run back to the committed batch, and drops those that may not be the committed
   * history.
   */
  public void returnTo(long committed, boolean right) {
    for (Run run : runs) {
      run.lastBatch = Math.min(run.lastBatch, committed);
      drop(run.batches.tailMap(committed, false));
    }
    removeIf(
        run ->
            !right || !run.confirmed || run.firstBatch > run.lastBatch || run.groups.length == 0);
  }

  public List<Control.KeptRun> describe() {
    return runs.stream()
        .map(run -> new Control.KeptRun(run.id, run.firstBatch, run.lastBatch, run.groups))
        .toList();
  }

  private void dropThrough(Run run, long batch) {
    run.firstBatch = Math.max(run.firstBatch, batch + 1);
    drop(run.batches.headMap(batch, true));
  }

  private void removeIf(Predicate<Run> test) {
    runs.stream().filter(test).forEach(run -> drop(run.batches));
    runs.removeIf(test);
  }

  private void drop(Map<Long, Held> batches) {
    for (Held batch : batches.values()) {
      sizeBytes -= batch.sizeBytes(world.recordScale());
      batch.all().forEach(KeptShuffleBuffers::release);
    }
    batches.clear();
  }
}
