package takt.sim.archive;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.connector.RestorableCuts.OwnershipRecord;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Export;
import takt.engine.job.Growth;
import takt.engine.job.JobRecord;
import takt.engine.job.Pack;
import takt.engine.job.Parameter;
import takt.engine.log.Manifest;
import takt.sim.check.CommitJudge;
import takt.sim.check.RestoredJobJudge;
import takt.sim.check.Violation;
import takt.sim.input.SimCuts;

/**
 * Checks at every instant that a job could go on from its archive, and would make the committed
 * batches again.
 */
public final class ArchiveJudge {
  /** What a submit would have read at one instant. */
  public record Snapshot(Export export, Map<String, ArchiveStore.Versioned> objects) {}

  /** Descriptions that agree in all this give the same job. */
  private record Start(long batch, List<Export.Chunk> chunks, long decisions) {}

  private final SimBucket bucket;
  private final CommitJudge ledger;
  private final Map<Start, Snapshot> snapshots = new LinkedHashMap<>();
  private final List<RestoredJobJudge.Past> history = new ArrayList<>();

  private @Nullable SimCuts cuts;

  public ArchiveJudge(SimBucket bucket, CommitJudge ledger) {
    this.bucket = bucket;
    this.ledger = ledger;
  }

  /** With these, a job may run on after it has withdrawn a change that the bucket has. */
  public ArchiveJudge with(@Nullable SimCuts itsCuts) {
    cuts = itsCuts;
    return this;
  }

  public void watch() {
    bucket.observe(this::requireWhole);
    ledger.onCommit(
        commit -> {
          history.add(
              new RestoredJobJudge.Past(commit.manifest(), requireNonNull(ledger.record())));
          requireDecisions(commit.manifest());
        });
  }

  /** One for each description so far that gives another job than those before. */
  public List<Snapshot> snapshots() {
    return List.copyOf(snapshots.values());
  }

  public List<RestoredJobJudge.Past> history() {
    return List.copyOf(history);
  }

  private void requireWhole() {
    Export description = bucket.isCutShort(ArchiveStore.DESCRIPTION) ? null : bucket.description();
    List<Pack> packs = new ArrayList<>(description == null ? List.of() : description.packs());
    if (description != null && isWithdrawn()) {
      packs.addAll(requireNonNull(bucket.beforeChange()).packs());
    }
    for (Pack pack : packs) {
      ArchiveStore.Versioned found = bucket.objects().get(pack.name());
      Violation.unless(
          bucket.isCutShort(pack.name())
              || (found != null && found.bytes().length == pack.sizeBytes()),
          () -> bucket + " lacks " + pack.name());
    }
    if (description != null) {
      snapshots.computeIfAbsent(
          new Start(
              description.descent().checkpointBatch(),
              description.chunks(),
              requireNonNull(description.growth()).decisions()),
          any -> new Snapshot(bucket.newestWhole(), Map.copyOf(bucket.objects())));
    }
  }

  private boolean isWithdrawn() {
    Export description = bucket.description();
    Export before = bucket.beforeChange();
    if (cuts == null
        || description == null
        || before == null
        || before.jobId() != description.jobId()) {
      return false;
    }
    Growth growth = requireNonNull(description.growth());
    return cuts.readFrom(0).ownershipRecords().stream()
        .filter(
            ownershipRecord ->
                ownershipRecord.job() == description.jobId()
                    && ownershipRecord.serial() > growth.serial())
        .max(Comparator.comparingLong(OwnershipRecord::serial))
        .filter(
            ownershipRecord ->
                growth.serial() > 0
                    && ownershipRecord.terms() == requireNonNull(before.growth()).terms())
        .isPresent();
  }

  private void requireDecisions(Manifest committed) {
    if (bucket.isCutShort(ArchiveStore.DESCRIPTION)) {
      return;
    }
    Export description = isWithdrawn() ? bucket.beforeChange() : bucket.description();
    JobRecord job = requireNonNull(ledger.record());
    long batch = committed.lastBatch();
    Violation.unless(
        description != null
            && (description.jobId() != job.id()
                || (requireNonNull(description.growth()).revision() == committed.revision()
                    && Parameter.valuesAt(description.parameters(), batch)
                        .equals(Parameter.valuesAt(job.parameters(), batch)))),
        () -> "batch " + batch + " has run with code or parameters that " + bucket + " lacks");
  }
}
