package takt.engine.coordinator.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import takt.api.connector.RestorableCuts;
import takt.api.connector.RestorableCuts.OwnershipRecord;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.Growth;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.log.Archived;
import takt.engine.policy.ArchiveTuning;

/**
 * Says among a source's {@linkplain RestorableCuts cuts} who has an archive. That reaches an
 * original job which the store cannot, and a submit from a replica that lags. Calls block.
 *
 * <p>A job's change and a restored job that lacks it each write there and then read, so one sees
 * the other, and the first wins. The restored job writes a {@linkplain #bidFor bid} for that, since
 * its ownership record would end the job even if it came second.
 */
public final class OwnershipRecords {
  private OwnershipRecords() {}

  /**
   * Whether a description lacks a change or a restored job that an ownership record since this time
   * tells of. Its restored job would end the job that has them, and then make other batches.
   */
  public static boolean outdate(JobLoader loader, Endpoint source, Export described, long sinceMs)
      throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(source);
    return input != null
        && outdate(
            input.cuts().readFrom(Math.max(sinceMs, openMs(described))).ownershipRecords(),
            described);
  }

  /**
   * Whether this source's cuts would tell if the described job had withdrawn its last change. The
   * job files a record there just before it begins one.
   */
  public static boolean knowOfLastChange(JobLoader loader, Endpoint source, Export described)
      throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(source);
    return input != null
        && input
            .cuts()
            .readFrom(described.exportedAtMs() - ArchiveTuning.RECENT_OWNERSHIP_RECORDS_MS)
            .ownershipRecords()
            .stream()
            .anyMatch(ownershipRecord -> ownershipRecord.job() == described.jobId());
  }

  /** Why a description that ownership records {@link #outdate} gives no restored job. */
  public static String refusalOf(String address) {
    return "what was read of %s is stale, as a replica can be: since then, its job has been changed or another has taken over. Submit from the archive that the job writes, and let nobody change the job meanwhile. If that archive is lost, give another sink and no such --archive"
        .formatted(address);
  }

  private static boolean outdate(List<OwnershipRecord> ownershipRecords, Export described) {
    Growth growth = requireNonNull(described.growth());
    List<Long> line =
        LongStream.concat(LongStream.of(growth.owner()), LongStream.of(growth.formerOwners()))
            .boxed()
            .toList();
    // The described job can still be changed until its restored job has filed an ownership record.
    boolean isOpen =
        growth.serial() < 0
            && ownershipRecords.stream()
                .noneMatch(
                    ownershipRecord ->
                        line.contains(ownershipRecord.job())
                            && ownershipRecord.originalJobs().contains(described.jobId()));
    return ownershipRecords.stream().anyMatch(ownershipRecord -> supplants(ownershipRecord, line))
        || change(ownershipRecords, growth.owner(), growth.serial(), growth)
        || (isOpen && change(ownershipRecords, described.jobId(), -growth.serial(), growth));
  }

  /** Only a job's last word counts, since that may have withdrawn a change. */
  private static boolean change(
      List<OwnershipRecord> ownershipRecords, long job, long serial, Growth growth) {
    return ownershipRecords.stream()
        .filter(
            ownershipRecord -> ownershipRecord.job() == job && ownershipRecord.serial() > serial)
        .max(Comparator.comparingLong(OwnershipRecord::serial))
        .filter(last -> last.terms() != growth.terms())
        .isPresent();
  }

  /**
   * Whether an ownership record is of a job that has taken the place of the latest of a line of
   * owners. If it follows an earlier one, it must have written a description, which only the first
   * restored job of that one does.
   *
   * @param line latest first
   */
  private static boolean supplants(OwnershipRecord ownershipRecord, List<Long> line) {
    return !line.contains(ownershipRecord.job())
        && (ownershipRecord.originalJobs().contains(line.get(0))
            || (ownershipRecord.serial() > 0
                && !Collections.disjoint(ownershipRecord.originalJobs(), line)));
  }

  /**
   * Keeps a restored job's originals from all cuts that are not yet decided.
   *
   * @param taken the description as the restored job has taken it over
   * @return see {@link Archived#fencedAt}; empty if a change or another restored job came first
   */
  static OptionalLong fence(JobLoader loader, JobRecord restoredJob, Export taken, long nowMs)
      throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(restoredJob.spec().source());
    if (input == null) {
      return OptionalLong.of(Archived.UNFENCED);
    }
    long timeMs = Math.max(nowMs, openMs(taken));
    Growth growth = requireNonNull(taken.growth());
    OwnershipRecord bid = bidFor(taken.jobId(), growth.decisions());
    List<OwnershipRecord> found = fileAndRead(input, bid, timeMs, openMs(taken)).ownershipRecords();
    if (outdate(found.subList(0, found.lastIndexOf(bid)), taken)) {
      return OptionalLong.empty();
    }
    OwnershipRecord ownershipRecord = ownershipRecordOf(restoredJob.spec(), growth);
    RestorableCuts.Tail tail = fileAndRead(input, ownershipRecord, timeMs, openMs(taken));
    // A job looks only for recent bids, so a change that came long after this one may have won.
    List<OwnershipRecord> late =
        input
            .cuts()
            .readFrom(timeMs + ArchiveTuning.RECENT_OWNERSHIP_RECORDS_MS / 2)
            .ownershipRecords();
    if (before(ownershipRecord, tail)
            .anyMatch(one -> supplants(one, ownershipRecord.originalJobs()))
        || outdate(before(ownershipRecord, tail).filter(late::contains).toList(), taken)) {
      return OptionalLong.empty();
    }
    // Where the original job has left no cuts, as in a mirror, only the submit tells how far it
    // came.
    long reachedMs =
        tail.decidedMs() == 0 ? restoredJob.traits().submittedAtMs() : tail.decidedMs();
    return OptionalLong.of(restoredJob.batchesClosedBy(Math.max(reachedMs, openMs(taken))));
  }

  /**
   * Files the ownership record of a description that the job has written, and says whether no
   * restored job came first.
   *
   * @param bars says of the decisions in a restored job's bid whether they rule this ownership
   *     record out
   * @param clearMs the time of the last ownership record that came first, or 0
   */
  static boolean comesFirst(
      JobLoader loader, JobSpec job, Export written, LongPredicate bars, long clearMs, long nowMs)
      throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(job.source());
    if (input == null) {
      return true;
    }
    // No checkpoint passes a restored job's ownership record, which follows its bid at once.
    long sinceMs =
        Math.max(
            clearMs, Math.min(openMs(written), nowMs - ArchiveTuning.RECENT_OWNERSHIP_RECORDS_MS));
    OwnershipRecord ownershipRecord = ownershipRecordOf(job, requireNonNull(written.growth()));
    return before(
            ownershipRecord, fileAndRead(input, ownershipRecord, nowMs, Math.min(sinceMs, nowMs)))
        .noneMatch(
            one ->
                (one.equals(bidFor(job.id(), one.terms())) && bars.test(one.terms()))
                    || one.originalJobs().contains(job.id()));
  }

  /**
   * Says that a restored job is about to go on with these decisions of a job. It is of no job, and
   * ends none.
   */
  private static OwnershipRecord bidFor(long job, long decisions) {
    return new OwnershipRecord(~job, 0, decisions, List.of());
  }

  private static RestorableCuts.Tail fileAndRead(
      JobLoader.InputCuts input, OwnershipRecord ownershipRecord, long timeMs, long sinceMs)
      throws IOException {
    input.cuts().file(ownershipRecord, timeMs);
    RestorableCuts.Tail tail = input.cuts().readFrom(sinceMs);
    if (!tail.ownershipRecords().contains(ownershipRecord)) {
      throw new IOException(
          "the source's cuts end before this job's ownership record, so their reads lag");
    }
    return tail;
  }

  private static Stream<OwnershipRecord> before(
      OwnershipRecord ownershipRecord, RestorableCuts.Tail tail) {
    return tail.ownershipRecords().stream().takeWhile(one -> !one.equals(ownershipRecord));
  }

  /** Files the ownership record of a description that the job has written. */
  static void file(JobLoader loader, JobSpec job, Growth written, long nowMs) throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(job.source());
    if (input != null) {
      input.cuts().file(ownershipRecordOf(job, written), nowMs);
    }
  }

  private static OwnershipRecord ownershipRecordOf(JobSpec job, Growth growth) {

    return new OwnershipRecord(
        job.id(),
        Math.max(0, growth.serial()),
        growth.terms(),
        requireNonNull(job.archiving()).formerOwners(growth).boxed().toList());
  }

  /** When the first batch after its checkpoint opens. */
  private static long openMs(Export described) {
    return described.descent().originMs()
        + described.descent().firstBatch() * described.intervalMs();
  }
}
