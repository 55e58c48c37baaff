package takt.sim.archive;

import static java.util.Objects.requireNonNull;

import java.util.List;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;
import takt.engine.job.Pack;
import takt.engine.job.Parameter;
import takt.engine.log.Manifest;
import takt.sim.check.CommitJudge;
import takt.sim.check.Violation;

/**
 * Checks at every instant that a job could go on from its archive, and would make the committed
 * batches again.
 */
public record ArchiveJudge(SimBucket bucket, CommitJudge ledger) {
  public void watch() {
    bucket.observe(this::requireWhole);
    ledger.onCommit(commit -> requireDecisions(commit.manifest()));
  }

  private void requireWhole() {
    Export description = bucket.isCutShort(ArchiveStore.DESCRIPTION) ? null : bucket.description();
    for (Pack pack : description == null ? List.<Pack>of() : description.packs()) {
      ArchiveStore.Versioned found = bucket.objects().get(pack.name());
      Violation.unless(
          bucket.isCutShort(pack.name())
              || (found != null && found.bytes().length == pack.sizeBytes()),
          () -> bucket + " lacks " + pack.name());
    }
  }

  private void requireDecisions(Manifest committed) {
    if (bucket.isCutShort(ArchiveStore.DESCRIPTION)) {
      return;
    }
    Export description = bucket.description();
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
