package takt.engine.job;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.Since;

/**
 * All that a worker needs to load a job.
 *
 * @param id unique to one submission; its high bits are the epoch in which it was made
 * @param descent present if the job started from an export
 * @param predecessors the code of batches that no checkpoint covers yet, if the job was upgraded as
 *     it ran; oldest first
 * @param archiving present if the job has an archive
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
    @Since(4) @Nullable Archiving archiving) {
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
    this(id, name, code, source, sink, settings, descent, List.of(), null);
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
    return new JobSpec(id, name, next, source, sink, settings, descent, before, archiving);
  }

  public JobSpec with(Settings next) {
    return new JobSpec(id, name, code, source, sink, next, descent, predecessors, archiving);
  }

  public JobSpec withArchiving(@Nullable Archiving next) {
    return new JobSpec(id, name, code, source, sink, settings, descent, predecessors, next);
  }

  public JobSpec with(JobLoader.Pinned pinned) {
    return new JobSpec(
        id, name, code, pinned.source(), pinned.sink(), settings, descent, predecessors, archiving);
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
}
