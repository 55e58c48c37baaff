package takt.engine.coordinator.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import takt.api.connector.HeritableCuts;
import takt.api.connector.HeritableCuts.Deed;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.Growth;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.log.Archived;

/**
 * Says among a source's {@linkplain HeritableCuts cuts} who has an archive. That reaches a forebear
 * which the store cannot, and a submit from a replica that lags. Calls block.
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
    Growth growth = requireNonNull(described.growth());
    return input != null
        && input.cuts().readFrom(Math.max(sinceMs, openMs(described))).deeds().stream()
            .anyMatch(deed -> outdates(deed, growth));
  }

  /** Why a description that deeds {@link #outdate} gives no heir. */
  public static String refusalOf(String address) {
    return "what was read of %s is stale, as a replica can be: since then, its job has been changed or another has taken over. Submit from the archive that the job writes. If that is lost, give another sink and no such --archive"
        .formatted(address);
  }

  private static boolean outdates(Deed deed, Growth growth) {
    List<Long> line =
        LongStream.concat(LongStream.of(growth.owner()), LongStream.of(growth.formerOwners()))
            .boxed()
            .toList();
    return deed.job() == growth.owner()
        ? deed.serial() > growth.serial() && deed.terms() != growth.terms()
        : supplants(deed, line);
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
   * @return see {@link Archived#fencedAt}; empty if another heir's deed came first
   */
  static OptionalLong fence(JobLoader loader, JobRecord heir, Export taken, long nowMs)
      throws IOException {
    JobLoader.InputCuts input = loader.cutsOf(heir.spec().source());
    if (input == null) {
      return OptionalLong.of(Archived.UNFENCED);
    }
    Deed deed = deedOf(heir.spec(), requireNonNull(taken.growth()));
    input.cuts().file(deed, Math.max(nowMs, openMs(taken)));
    HeritableCuts.Tail tail = input.cuts().readFrom(openMs(taken));
    if (!tail.deeds().contains(deed)) {
      throw new IOException("the source's cuts end before this job's deed, so their reads lag");
    }
    if (tail.deeds().stream()
        .takeWhile(one -> !one.equals(deed))
        .anyMatch(one -> supplants(one, deed.forebears()))) {
      return OptionalLong.empty();
    }
    // Where the forebear has left no cuts, as in a mirror, only the submit tells how far it came.
    long reachedMs = tail.decidedMs() == 0 ? heir.traits().submittedAtMs() : tail.decidedMs();
    return OptionalLong.of(heir.batchesClosedBy(Math.max(reachedMs, openMs(taken))));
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
        growth.serial(),
        growth.terms(),
        requireNonNull(job.archiving()).formerOwners(growth).boxed().toList());
  }

  /** When the first batch after its checkpoint opens. */
  private static long openMs(Export described) {
    return described.descent().originMs()
        + described.descent().firstBatch() * described.intervalMs();
  }
}
