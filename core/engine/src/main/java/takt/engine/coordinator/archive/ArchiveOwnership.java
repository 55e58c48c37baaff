package takt.engine.coordinator.archive;

import static java.util.Objects.requireNonNull;
import static takt.engine.job.ArchiveStore.BEFORE_CHANGE;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import takt.base.DamagedException;
import takt.base.StoredFormat;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Archiving;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.ExportStore;
import takt.engine.job.Growth;
import takt.engine.job.JobLoader;
import takt.engine.job.JobSpec;
import takt.engine.job.TentativeChange;
import takt.engine.log.Archived;
import takt.engine.policy.ArchiveTuning;

/**
 * Decides which job may write an archive. Every write of the description is conditional on the one
 * before, so a job that has lost the archive changes nothing. Calls block.
 */
public final class ArchiveOwnership {
  private static final String TRIAL = "trial-";

  /**
   * A description as it was read or written.
   *
   * @param description null if there is none
   * @param isDamaged whether the store has lost it, or has other bytes than any job wrote
   */
  record Held(@Nullable Export description, String version, boolean isDamaged) {}

  /** What a look at the archive has shown. Exactly one part is null. */
  record Verdict(@Nullable Held held, @Nullable String lostTo) {}

  private ArchiveOwnership() {}

  /**
   * Checks an address at a submit.
   *
   * @throws IllegalArgumentException if it has another's export, or its store is unfit
   */
  public static void checkFree(JobLoader loader, Archiving archiving, long job) throws IOException {
    ArchiveStore store = loader.archive(archiving.address());
    Archiving.OriginalJob originalJob = archiving.originalJob();
    if ((originalJob == null || !originalJob.address().equals(archiving.address()))
        && store.sizeOf(ExportStore.DESCRIPTION).isPresent()) {
      throw new IllegalArgumentException(
          "%s has an export or an archive already, which Takt never replaces; give another prefix, or go on from an archive with --from"
              .formatted(store));
    }
    String name = TRIAL + Long.toHexString(job);
    Optional<String> first = store.replace(name, ArchiveStore.ABSENT, new byte[] {1});
    String version = first.isPresent() ? first.get() : store.versionOf(name);
    var unused = store.replace(name, version, new byte[] {2});
    boolean isFit =
        store.replace(name, ArchiveStore.ABSENT, new byte[] {3}).isEmpty()
            && store.replace(name, version, new byte[] {4}).isEmpty()
            && Arrays.equals(store.readVersioned(name).bytes(), new byte[] {2})
            && store.list(name).containsKey(name);
    store.delete(name);
    if (!isFit) {
      throw new IllegalArgumentException(
          "the store of %s ignores If-Match or If-None-Match, or its reads lag, so two clusters could both write the archive; use a store with S3's conditional writes"
              .formatted(store));
    }
  }

  /**
   * Refuses a restored job of an archive that has a successor, since it would end that one's job
   * and lack its changes. If the successor was never written or cannot be read, the old one is all
   * there is.
   */
  public static void checkNotMoved(JobLoader loader, Growth growth) {
    try {
      if (growth.movedTo().isEmpty()
          || loader.archive(growth.movedTo()).sizeOf(ExportStore.DESCRIPTION).isEmpty()) {
        return;
      }
    } catch (IOException gone) {
      return;
    }
    throw new IllegalArgumentException(
        "this archive has moved to %s; go on from there".formatted(growth.movedTo()));
  }

  /**
   * Reads the description, and first has a restored job take over.
   *
   * @param known the description as this leader last saw it, if it has
   */
  static Verdict look(JobLoader loader, JobSpec job, Archived noted, @Nullable Export known)
      throws IOException {
    long serial = noted.serial();
    Archiving archiving = requireNonNull(job.archiving());
    Archiving.OriginalJob originalJob = archiving.originalJob();
    if (originalJob != null && serial == 0) {
      String refusal = takeOver(loader, job);
      if (refusal != null) {
        return new Verdict(null, refusal);
      }
    }
    Held held = read(loader.archive(archiving.address()));
    Export found = held.description();
    Growth growth = found == null ? null : found.growth();
    boolean isLost = found == null && (serial > 0 || held.isDamaged());
    if (isLost
        ? hasRestoredJob(loader, job, noted)
        : found != null && (growth == null || growth.owner() != job.id())) {
      return new Verdict(
          null,
          "another job has taken over its archive %s, and goes on in its place; delete this one"
              .formatted(archiving.address()));
    }
    // A description is noted in the metastore before the next is written.
    if (growth != null && growth.serial() > serial + 1) {
      return new Verdict(
          null,
          "its archive is ahead of it, as after a restore of the cluster; go on from there with 'takt submit --from %s'"
              .formatted(archiving.address()));
    }
    if (growth != null && growth.serial() < serial && growth.decisions() != noted.decisions()) {
      // No later description may be built on a withdrawn change.
      Export before = read(loader.archive(archiving.address()), BEFORE_CHANGE).description();
      if (before != null && requireNonNull(before.growth()).decisions() == noted.decisions()) {
        return new Verdict(new Held(before, held.version(), false), null);
      }
    }
    return new Verdict(isLost ? new Held(known, held.version(), true) : held, null);
  }

  /**
   * Says why a description that ownership records {@linkplain OwnershipRecords#outdate outdate}
   * gives no restored job. If that is for a {@link Withdrawal}, it first puts the description from
   * before the change back.
   */
  public static String refuseStale(JobLoader loader, Endpoint source, String address)
      throws IOException {
    ArchiveStore store = loader.archive(address);
    Held held = read(store);
    Export found = held.description();
    Export before = read(store, BEFORE_CHANGE).description();
    Growth growth = found == null ? null : found.growth();
    if (found == null || growth == null || before == null || before.jobId() != found.jobId()) {
      return OwnershipRecords.refusalOf(address);
    }
    Export mended = TentativeChange.inPlaceOf(found, before);
    boolean isMended =
        OwnershipRecords.outdate(loader, source, found, 0)
            && !OwnershipRecords.outdate(loader, source, mended, 0)
            && store
                .replace(ExportStore.DESCRIPTION, held.version(), Export.FORMAT.encode(mended))
                .isPresent();
    return isMended
        ? "%s had a change that its job withdrew when the store failed. That is now undone there, so submit again"
            .formatted(address)
        : OwnershipRecords.refusalOf(address);
  }

  /**
   * Without the description, only a restored job's ownership record tells of it. That came after
   * the last look.
   */
  private static boolean hasRestoredJob(JobLoader loader, JobSpec job, Archived noted)
      throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(job.source());
    return input != null
        && input
            .cuts()
            .readFrom(noted.asOfMs() - ArchiveTuning.RECENT_OWNERSHIP_RECORDS_MS)
            .ownershipRecords()
            .stream()
            .anyMatch(ownershipRecord -> ownershipRecord.originalJobs().contains(job.id()));
  }

  /** Says why not, or null once the archive is the restored job's. */
  private static @Nullable String takeOver(JobLoader loader, JobSpec job) throws IOException {
    Archiving archiving = requireNonNull(job.archiving());
    Archiving.OriginalJob originalJob = requireNonNull(archiving.originalJob());
    ArchiveStore store = loader.archive(originalJob.address());
    long restoredJob = job.id();
    Held held = read(store);
    Export found = held.description();
    Growth growth = found == null ? null : found.growth();
    if (growth != null && growth.owner() == restoredJob) {
      TakeoverRequest.withdraw(store);
      return null;
    }
    if (held.isDamaged()) {
      throw new IOException(store + "/" + ExportStore.DESCRIPTION + " is damaged");
    }
    Export submitted = found == null ? null : asSubmitted(store, found, originalJob);
    if (submitted == null) {
      return "since %s was read, its job has been changed or another has taken over; delete this job, which has written nothing, and submit it again"
          .formatted(store);
    }
    if (OwnershipRecords.outdate(loader, job.source(), submitted, 0)) {
      return refuseStale(loader, job.source(), originalJob.address())
          + ". Delete this job, which has written nothing";
    }
    String elsewhere = archiving.address().equals(originalJob.address()) ? "" : archiving.address();
    byte[] taken =
        Export.FORMAT.encode(
            submitted.with(requireNonNull(submitted.growth()).takenOverBy(restoredJob, elsewhere)));
    if (store.replace(ExportStore.DESCRIPTION, held.version(), taken).isEmpty()) {
      TakeoverRequest.make(store);
      throw new IOException(store + " was written just as this job took it over");
    }
    TakeoverRequest.withdraw(store);
    return null;
  }

  /** The description that a restored job goes on from, or null if the archive has changed since. */
  private static @Nullable Export asSubmitted(
      ArchiveStore store, Export found, Archiving.OriginalJob originalJob) throws IOException {
    if (originalJob.isIn(found)) {
      return found;
    }
    return Optional.ofNullable(read(store, BEFORE_CHANGE).description())
        .flatMap(before -> TentativeChange.undone(found, before))
        .filter(originalJob::isIn)
        .map(TentativeChange::kept)
        .orElse(null);
  }

  /** The original job's description, which a restored job has taken over and not yet replaced. */
  static Export taken(JobLoader loader, JobSpec restoredJob) throws IOException {
    String address =
        requireNonNull(requireNonNull(restoredJob.archiving()).originalJob()).address();
    Export found = read(loader.archive(address)).description();
    if (found == null || found.growth() == null || found.growth().owner() != restoredJob.id()) {
      throw new IOException(address + " has been replaced since this job took it over");
    }
    return found;
  }

  private static Held read(ArchiveStore store) throws IOException {
    return read(store, ExportStore.DESCRIPTION);
  }

  private static Held read(ArchiveStore store, String name) throws IOException {
    ArchiveStore.Versioned found = store.readVersioned(name);
    if (!StoredFormat.isIntact(found.bytes())) {
      return new Held(null, found.version(), !found.version().equals(ArchiveStore.ABSENT));
    }
    try {
      return new Held(Export.FORMAT.decode(found.bytes()), found.version(), false);
    } catch (DamagedException e) {
      throw new IOException("%s/%s cannot be read: %s".formatted(store, name, e.getMessage()), e);
    }
  }

  /**
   * Throws if the description is no longer the held one.
   *
   * @param confirmed the decisions that the archive is known to have, which are final
   */
  static Held write(ArchiveStore store, Held held, Export next, long confirmed) throws IOException {
    Export last = held.description();
    if (TentativeChange.isInDoubt(next)
        && last != null
        && requireNonNull(last.growth()).decisions() == confirmed) {
      store.write(BEFORE_CHANGE, Export.FORMAT.encode(TentativeChange.kept(last)));
    }
    return store
        .replace(ExportStore.DESCRIPTION, held.version(), Export.FORMAT.encode(next))
        .map(version -> new Held(next, version, false))
        .orElseThrow(() -> new IOException("a write of " + store + " has met another"));
  }
}
