package takt.engine.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Added;
import takt.base.Since;
import takt.store.BlockId;

/**
 * All that a worker needs to load a job.
 *
 * @param id unique to one submission; its high bits are the epoch in which it was made
 * @param descent present if the job started from an export
 * @param predecessors the code of batches that no checkpoint covers yet, if the job was upgraded as
 *     it ran; oldest first
 * @param archiving present if the job has an archive
 * @param shadowOf present if the job is a shadow
 * @param promotions oldest first; at least those whose batches' lineage is kept
 */
public record JobSpec(
    long id,
    String name,
    Code code,
    Endpoint source,
    Endpoint sink,
    Settings settings,
    @Nullable Descent descent,
    @Since(2) List<Predecessor> predecessors,
    @Since(4) @Nullable Archiving archiving,
    @Since(6) @Added(6) @Nullable Shadowing shadowOf,
    @Since(6) @Added(6) List<Promotion> promotions) {
  private static final int RANDOM_BITS = 40;

  /** A revision that runs the batches up to its last, on the same state as the next. */
  public record Predecessor(Code code, long lastBatch) {}

  public JobSpec(
      long id,
      String name,
      Code code,
      Endpoint source,
      Endpoint sink,
      Settings settings,
      @Nullable Descent descent) {
    this(id, name, code, source, sink, settings, descent, List.of(), null, null, List.of());
  }

  public static long newId(long epoch, RandomGenerator random) {
    return epoch << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
  }

  public static long epochOf(long id) {
    return id >>> RANDOM_BITS;
  }

  /** With other code. A new revision has no predecessors, since it starts from a checkpoint. */
  public JobSpec with(Code next) {
    return with(next, next.revision() == code.revision() ? predecessors : List.of());
  }

  /** The spec after a live upgrade, in which the next code takes over the state after a batch. */
  public JobSpec succeededBy(Code next, long lastBatch) {
    List<Predecessor> all = new ArrayList<>(predecessors);
    all.add(new Predecessor(code.replaced(), lastBatch));
    return with(next, List.copyOf(all));
  }

  /** Drops the predecessors whose batches are all covered by a checkpoint after this batch. */
  public JobSpec afterCheckpoint(long batch) {
    return with(code, predecessors.stream().filter(one -> one.lastBatch() > batch).toList());
  }

  /** The revision that runs a batch which no checkpoint covers. */
  public int revisionAt(long batch) {
    return predecessors.stream()
        .filter(one -> batch <= one.lastBatch())
        .map(Predecessor::code)
        .findFirst()
        .orElse(code)
        .revision();
  }

  /** The first batch from which all run the latest code, or 0 if no predecessor has any. */
  public long firstBatchOfCode() {
    return predecessors.isEmpty() ? 0 : predecessors.get(predecessors.size() - 1).lastBatch() + 1;
  }

  /** Whether a worker that has this revision can go on to the latest with its state. */
  public boolean continues(int revision) {
    return revision == code.revision()
        || predecessors.stream().anyMatch(one -> one.code().revision() == revision);
  }

  private JobSpec with(Code next, List<Predecessor> before) {
    return edit(
        draft -> {
          draft.code = next;
          draft.predecessors = before;
        });
  }

  public JobSpec with(Settings next) {
    return edit(draft -> draft.settings = next);
  }

  public JobSpec withArchiving(@Nullable Archiving next) {
    return edit(draft -> draft.archiving = next);
  }

  public JobSpec with(JobLoader.Pinned pinned) {
    return edit(
        draft -> {
          draft.source = pinned.source();
          draft.sink = pinned.sink();
        });
  }

  public JobSpec with(Shadowing next) {
    return edit(draft -> draft.shadowOf = next);
  }

  public JobSpec withPromotions(List<Promotion> next) {
    return edit(draft -> draft.promotions = next);
  }

  /** The job that its dry run is an attempt of. No other job can have that id or name. */
  public JobSpec dry() {
    return new JobSpec(~id, name + " (dry run)", code, source, sink, settings, null);
  }

  public boolean isDry() {
    return isDry(id);
  }

  /** If so, {@code ~id} is the job's own. */
  public static boolean isDry(long id) {
    return BlockId.isDry(id);
  }

  public boolean isShadow() {
    return shadowOf != null;
  }

  /** The promotion that gave this job another job's state, and so some of that one's blocks. */
  public Optional<Promotion> promotionOf(long shadowId) {
    return promotions.stream().filter(one -> one.shadowId() == shadowId).findAny();
  }

  /** The promotion that brought the job's code, unless an upgrade has followed. */
  public Optional<Promotion> promotionOfCode() {
    return promotions.stream().filter(one -> one.revision() == code.revision()).findAny();
  }

  /** The earliest batch whose state can lead to this one's. */
  public long earliestBaseOf(long batch) {
    return promotions.stream()
        .mapToLong(Promotion::afterBatch)
        .filter(after -> after < batch)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** The last batch to which the state before this one can lead. */
  public long lastReachableFrom(long batch) {
    return promotions.stream()
        .mapToLong(Promotion::afterBatch)
        .filter(after -> after >= batch)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The batch of the checkpoint layer that has one of the job's chunks. */
  public long layerOf(BlockId chunk) {
    return promotionOf(chunk.job()).map(Promotion::afterBatch).orElse(chunk.batch());
  }

  /** Changes when the connectors are pinned anew, after which every node loads the job again. */
  public int loginHash() {
    return Stream.concat(source.parts().stream(), sink.outsideParts().stream())
        .map(Endpoint.Member::pinned)
        .toList()
        .hashCode();
  }

  /** Whether the job had no state before its first batch. */
  public boolean beganEmpty() {
    return firstBatch() == 0;
  }

  /** The id by which an outside sink knows the job. */
  public long firstId() {
    return descent == null ? id : descent.firstId();
  }

  /** The first batch whose output is this job's own, as users count them. */
  public long firstBatch() {
    return descent == null ? 0 : descent.firstBatch();
  }

  private JobSpec edit(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return draft.finish();
  }

  /** A copy whose components can be changed. */
  private final class Draft {
    Code code = JobSpec.this.code;
    Endpoint source = JobSpec.this.source;
    Endpoint sink = JobSpec.this.sink;
    Settings settings = JobSpec.this.settings;
    List<Predecessor> predecessors = JobSpec.this.predecessors;
    @Nullable Archiving archiving = JobSpec.this.archiving;
    @Nullable Shadowing shadowOf = JobSpec.this.shadowOf;
    List<Promotion> promotions = JobSpec.this.promotions;

    JobSpec finish() {
      return new JobSpec(
          id,
          name,
          code,
          source,
          sink,
          settings,
          descent,
          predecessors,
          archiving,
          shadowOf,
          promotions);
    }
  }
}
