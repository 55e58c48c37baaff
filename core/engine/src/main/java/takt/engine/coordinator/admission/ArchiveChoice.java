package takt.engine.coordinator.admission;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.api.migrations.EarlierSemantics;
import takt.base.Metastore;
import takt.engine.coordinator.archive.ArchiveOwnership;
import takt.engine.coordinator.archive.OwnershipRecords;
import takt.engine.job.Archiving;
import takt.engine.job.Code;
import takt.engine.job.Export;
import takt.engine.job.Fingerprint;
import takt.engine.job.Growth;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.job.SinkRoute;
import takt.engine.job.Submission;
import takt.engine.job.TentativeChange;
import takt.engine.log.Archived;
import takt.engine.meta.MetastorePaths;
import takt.engine.policy.ArchiveTuning;
import takt.engine.publish.AppendProgress;
import takt.runtime.OutputSchema;

/**
 * Decides at a submit where a job keeps its archive, and whether it is another job's restored job.
 */
final class ArchiveChoice {
  private final Submission submission;

  /** The original job's, if the job is a restored job. */
  private volatile @Nullable Growth inherited;

  private volatile boolean isInMirror;
  private volatile boolean isUnfenced;
  private volatile boolean continuesASink;
  private volatile List<Growth.Progress> bequeathed = List.of();
  private volatile List<OutputSchema> outputs = List.of();

  ArchiveChoice(Submission submission) {
    this.submission = submission;
  }

  /**
   * A job is a restored job if it goes on in a sink or in the archive of the archived job. Unless
   * it is given another, it then keeps that archive. Blocks.
   */
  @Nullable Archiving choose(JobLoader loader, JobLoader.Pinned pinned, long job, long nowMs)
      throws IOException {
    bequeathed = pinned.bequeathed();
    outputs = pinned.outputs();
    continuesASink = pinned.continuesASink();
    String asked = canonical(loader, submission.archive());
    String source = submission.fromArchive();
    Growth growth = source.isEmpty() ? null : growth();
    Archiving archiving = null;
    boolean isRestored = growth != null && (pinned.continuesASink() || asked.equals(source));
    requireKnownChange(loader, pinned, isRestored);
    if (growth != null && isRestored) {
      ArchiveOwnership.checkNotMoved(loader, growth);
      long sinceMs = nowMs - ArchiveTuning.RECENT_OWNERSHIP_RECORDS_MS;
      if (OwnershipRecords.outdate(
          loader, pinned.source(), requireNonNull(submission.from()), sinceMs)) {
        throw new IllegalArgumentException(
            ArchiveOwnership.refuseStale(loader, pinned.source(), source));
      }
      requireSameCode(requireNonNull(submission.from()));
      isUnfenced = loader.cutsOf(pinned.source()) == null;
      inherited = growth;
      isInMirror = pinned.moved() != null;
      Archiving.OriginalJob originalJob =
          Archiving.OriginalJob.of(source, requireNonNull(submission.from()));
      archiving =
          new Archiving(asked.isEmpty() ? source : asked, growth.generation() + 1, originalJob);
    } else if (hasATolerantJar()) {
      throw new IllegalArgumentException(
          "the exported job ran this jar under the tolerant rules of an earlier release, and the"
              + " strict ones may read its input otherwise. Rebuild the jar with its libraries, and"
              + " name the new one; or give the exported job 'takt upgrade', and export it again");
    } else if (!asked.isEmpty()) {
      archiving = new Archiving(asked, 0, null);
    }
    if (archiving != null) {
      ArchiveOwnership.checkFree(loader, archiving, job);
    }
    return archiving;
  }

  /**
   * Only a restored job on the original's cuts learns what became of a tentative change, since only
   * its bid there keeps the original from withdrawing it later.
   */
  private void requireKnownChange(JobLoader loader, JobLoader.Pinned pinned, boolean isRestored)
      throws IOException {
    Export from = submission.from();
    if (from == null
        || !TentativeChange.isInDoubt(from)
        || (isRestored
            && pinned.moved() == null
            && OwnershipRecords.knowOfLastChange(loader, pinned.source(), from))) {
      return;
    }
    String change =
        from.parameters().stream()
            .max(Comparator.comparingLong(Parameter::fromBatch))
            .map(last -> ", of '" + last.name() + "',")
            .orElse("");
    throw new IllegalArgumentException(
        ("the archive was written in the middle of the job's last change%s and does not say whether the job kept it."
                + " If the job runs on, submit again once it can write the archive. Else add --last-change=kept if that"
                + " command was confirmed, or --last-change=withdrawn if it was refused")
            .formatted(change));
  }

  private boolean hasATolerantJar() {
    Export from = submission.from();
    return from != null && from.code().isTolerant() && from.code().hasJar(submission.jar());
  }

  /** Whether the job goes on in an exported job's sink, with no archive to say that it may. */
  boolean mustWinItsSinks() {
    return continuesASink && inherited == null;
  }

  private static String canonical(JobLoader loader, String address) throws IOException {
    return address.isEmpty() ? "" : loader.archive(address).toString();
  }

  /** A restored job makes batches again that callers may have seen, whatever its sinks. */
  private void requireSameCode(Export from) {
    if (!from.code().describes(submission)) {
      throw new IllegalArgumentException(
          "a restored job must start with the archived code, %s, and with the options %s; leave out the job's name or jar, and upgrade the restored job once it has caught up"
              .formatted(from.code().name(), from.code().options()));
    }
    String archived = from.code().fingerprint();
    if (!archived.isEmpty()
        && !archived.equals(Fingerprint.of(from.descent().firstId(), submission.options()))) {
      throw new IllegalArgumentException(
          "the archived job had another value for one of the options %s; give each as at its last upgrade, or else as at its submit. If they are lost, give another sink and a new --archive"
              .formatted(from.code().options()));
    }
  }

  /** A restored job computes as its original did, whichever release runs it. */
  Code withSemantics(Code untried) {
    Growth growth = inherited;
    if (growth != null
        && EarlierSemantics.levelOf(growth.semantics())
            > EarlierSemantics.levelOf(untried.semantics())) {
      throw new IllegalArgumentException(
          "the archived job computes by rules that some of this cluster's nodes may lack; finish"
              + " the upgrade of Takt first");
    }
    return growth == null ? untried : untried.with(growth.semantics());
  }

  /**
   * Refuses a restored job that might cut its input otherwise, and says what could not be compared.
   */
  void check(CodeTrial.Tried tried, Consumer<String> notices) {
    Growth growth = inherited;
    if (growth == null) {
      Fingerprint.requireMarks(tried.spec(), Set.of());
      return;
    }
    if (growth.repeatable() && !isInMirror && !tried.traits().repeatsBatches()) {
      throw new IllegalArgumentException(
          "this source does not follow the archived job's cuts, so the job cannot take over its"
              + " sink or its archive; give the source's address as it was");
    }
    Export from = requireNonNull(submission.from());
    Set<String> added = new TreeSet<>(tried.traits().input().keySet());
    added.removeAll(from.source().identity().keySet());
    if (!added.isEmpty()) {
      throw new IllegalArgumentException(
          "the archived job's source had no %s, and its restored job must read all that it would have; give the address as it was, or make a copy, with another sink and no such --archive"
              .formatted(String.join(" or ", added)));
    }
    if (isUnfenced && !submission.originalStopped()) {
      throw new IllegalArgumentException(
          "no source of the job has stored cuts, so nothing keeps the original job from committing"
              + " other rows than the restored one, or shows that a replica of the archive is"
              + " stale. Stop the old cluster for good, and add --original-stopped");
    }
    Export.CodeNote code = from.code();
    List<String> unknown =
        code.fingerprint().isEmpty() ? code.options() : Fingerprint.leftOut(submission.options());
    if (!unknown.isEmpty()) {
      notices.accept(
          "the archive has no trace of the values of %s, so a wrong one shows only if it changes a batch that the archived job is known to have made"
              .formatted(unknown));
    }
  }

  /** A sink keeps its outputs for life, also those that upgrades have moved or dropped. */
  JobRecord withInherited(JobRecord job) {
    return outputs.isEmpty() ? job : job.withOutputs(outputs);
  }

  /** The entries with which a job with an archive starts. They must follow its log's head. */
  List<Metastore.Create> entriesOf(JobRecord job, long nowMs) {
    List<Metastore.Create> entries = new ArrayList<>();
    if (job.spec().archiving() != null) {
      byte[] nothing = Archived.FORMAT.encode(Archived.nothingAt(nowMs));
      entries.add(new Metastore.Create(MetastorePaths.archived(job.id()), nothing));
    }
    for (SinkRoute route : SinkRoute.of(job)) {
      for (Growth.Progress its : bequeathed) {
        if (its.sink().equals(route.sink().name())) {
          byte[] stored =
              AppendProgress.FORMAT.encode(AppendProgress.FORMAT.decode(its.stored()).bequeathed());
          entries.add(new Metastore.Create(route.appendedPath(job.id()), stored));
        }
      }
    }
    return entries;
  }

  private @Nullable Growth growth() {
    return submission.from() == null ? null : submission.from().growth();
  }
}
