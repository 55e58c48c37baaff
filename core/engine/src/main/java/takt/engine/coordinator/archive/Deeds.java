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
import takt.api.connector.HeritableCuts;
import takt.api.connector.HeritableCuts.Deed;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.Growth;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.log.Archived;
import takt.engine.policy.ArchiveTuning;

/**
 * Says among a source's {@linkplain HeritableCuts cuts} who has an archive. That reaches a forebear
 * which the store cannot, and a submit from a replica that lags. Calls block.
 *
 * <p>A job's change and an heir that lacks it each write there and then read, so one sees the
 * other, and the first wins. The heir writes a {@linkplain #bidFor bid} for that, since its deed
 * would end the job even if it came second.
 */
public final class Deeds {
  private Deeds() {}

  /**
   * Whether a description lacks a change or an heir that a deed since this time tells of. Its heir
   * would end the job that has them, and then make other batches.
   */
  public static boolean outdate(JobLoader loader, Endpoint source, Export described, long sinceMs)
      throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(source);
    return input != null
        && outdate(input.cuts().readFrom(Math.max(sinceMs, openMs(described))).deeds(), described);
  }

  /** Why a description that deeds {@link #outdate} gives no heir. */
  public static String refusalOf(String address) {
    return "what was read of %s is stale, as a replica can be: since then, its job has been changed or another has taken over. Submit from the archive that the job writes, and let nobody change the job meanwhile. If that archive is lost, give another sink and no such --archive"
        .formatted(address);
  }

  private static boolean outdate(List<Deed> deeds, Export described) {
    Growth growth = requireNonNull(described.growth());
    List<Long> line =
        LongStream.concat(LongStream.of(growth.owner()), LongStream.of(growth.formerOwners()))
            .boxed()
            .toList();
    // The described job can still be changed until its heir has filed a deed.
    boolean isOpen =
        growth.serial() < 0
            && deeds.stream()
                .noneMatch(
                    deed ->
                        line.contains(deed.job()) && deed.forebears().contains(described.jobId()));
    return deeds.stream().anyMatch(deed -> supplants(deed, line))
        || change(deeds, growth.owner(), growth.serial(), growth)
        || (isOpen && change(deeds, described.jobId(), -growth.serial(), growth));
  }

  /** Only a job's last word counts, since that may have withdrawn a change. */
  private static boolean change(List<Deed> deeds, long job, long serial, Growth growth) {
    return deeds.stream()
        .filter(deed -> deed.job() == job && deed.serial() > serial)
        .max(Comparator.comparingLong(Deed::serial))
        .filter(last -> last.terms() != growth.terms())
        .isPresent();
  }

  /**
   * Whether a deed is of a job that has taken the place of the latest of a line of owners. If it
   * follows an earlier one, it must have written a description, which only the first heir of that
   * one does.
   *
   * @param line latest first
   */
  private static boolean supplants(Deed deed, List<Long> line) {
    return !line.contains(deed.job())
        && (deed.forebears().contains(line.get(0))
            || (deed.serial() > 0 && !Collections.disjoint(deed.forebears(), line)));
  }

  /**
   * Keeps an heir's forebears from all cuts that are not yet decided.
   *
   * @param taken the description as the heir has taken it over
   * @return see {@link Archived#fencedAt}; empty if a change or another heir came first
   */
  static OptionalLong fence(JobLoader loader, JobRecord heir, Export taken, long nowMs)
      throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(heir.spec().source());
    if (input == null) {
      return OptionalLong.of(Archived.UNFENCED);
    }
    long timeMs = Math.max(nowMs, openMs(taken));
    Growth growth = requireNonNull(taken.growth());
    Deed bid = bidFor(taken.jobId(), growth.decisions());
    List<Deed> found = fileAndRead(input, bid, timeMs, openMs(taken)).deeds();
    if (outdate(found.subList(0, found.lastIndexOf(bid)), taken)) {
      return OptionalLong.empty();
    }
    Deed deed = deedOf(heir.spec(), growth);
    HeritableCuts.Tail tail = fileAndRead(input, deed, timeMs, openMs(taken));
    // A job looks only for recent bids, so a change that came long after this one may have won.
    List<Deed> late = input.cuts().readFrom(timeMs + ArchiveTuning.RECENT_DEEDS_MS / 2).deeds();
    if (before(deed, tail).anyMatch(one -> supplants(one, deed.forebears()))
        || outdate(before(deed, tail).filter(late::contains).toList(), taken)) {
      return OptionalLong.empty();
    }
    // Where the forebear has left no cuts, as in a mirror, only the submit tells how far it came.
    long reachedMs = tail.decidedMs() == 0 ? heir.traits().submittedAtMs() : tail.decidedMs();
    return OptionalLong.of(heir.batchesClosedBy(Math.max(reachedMs, openMs(taken))));
  }

  /**
   * Files the deed of a description that the job has written, and says whether no heir came first.
   *
   * @param bars says of the decisions in an heir's bid whether they rule this deed out
   * @param clearMs the time of the last deed that came first, or 0
   */
  static boolean comesFirst(
      JobLoader loader, JobSpec job, Export written, LongPredicate bars, long clearMs, long nowMs)
      throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(job.source());
    if (input == null) {
      return true;
    }
    // No checkpoint passes an heir's deed, which follows its bid at once.
    long sinceMs =
        Math.max(clearMs, Math.min(openMs(written), nowMs - ArchiveTuning.RECENT_DEEDS_MS));
    Deed deed = deedOf(job, requireNonNull(written.growth()));
    return before(deed, fileAndRead(input, deed, nowMs, Math.min(sinceMs, nowMs)))
        .noneMatch(
            one ->
                (one.equals(bidFor(job.id(), one.terms())) && bars.test(one.terms()))
                    || one.forebears().contains(job.id()));
  }

  /**
   * Says that an heir is about to go on with these decisions of a job. It is of no job, and ends
   * none.
   */
  private static Deed bidFor(long job, long decisions) {
    return new Deed(~job, 0, decisions, List.of());
  }

  private static HeritableCuts.Tail fileAndRead(
      JobLoader.InputCuts input, Deed deed, long timeMs, long sinceMs) throws IOException {
    input.cuts().file(deed, timeMs);
    HeritableCuts.Tail tail = input.cuts().readFrom(sinceMs);
    if (!tail.deeds().contains(deed)) {
      throw new IOException("the source's cuts end before this job's deed, so their reads lag");
    }
    return tail;
  }

  private static Stream<Deed> before(Deed deed, HeritableCuts.Tail tail) {
    return tail.deeds().stream().takeWhile(one -> !one.equals(deed));
  }

  /** Files the deed of a description that the job has written. */
  static void file(JobLoader loader, JobSpec job, Growth written, long nowMs) throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(job.source());
    if (input != null) {
      input.cuts().file(deedOf(job, written), nowMs);
    }
  }

  private static Deed deedOf(JobSpec job, Growth growth) {

    return new Deed(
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
