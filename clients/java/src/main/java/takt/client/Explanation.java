package takt.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.base.Roster;
import takt.engine.job.JobRecord;
import takt.engine.log.Holdup;

/**
 * What held up a job's late batches. Each batch's manifest records the longest single step on its
 * way to the commit.
 *
 * @param lateMs a batch is late if its commit came more than this after its close
 * @param causes those that held up most batches come first
 */
public record Explanation(long batches, long lateMs, long late, List<Cause> causes) {
  public static final long USUAL_BATCHES = 3000;
  public static final long USUAL_LATE_MS = 300;

  /**
   * One worker's stage, disk or link.
   *
   * @param worstStepMs the time that it took in the worst batch
   * @param worstDelayMs that batch's whole time from close to commit
   */
  public record Cause(
      String what, long batches, long worstBatch, long worstStepMs, long worstDelayMs) {
    Cause plus(Cause other) {
      Cause worst = other.worstDelayMs > worstDelayMs ? other : this;
      return new Cause(
          what, batches + other.batches, worst.worstBatch, worst.worstStepMs, worst.worstDelayMs);
    }
  }

  static Explanation of(JobReader reader, Roster roster, long lateMs) {
    Map<String, Cause> causes = new TreeMap<>();
    long batches = 0;
    long late = 0;
    for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
      batches++;
      if (batch.delayMs() > lateMs && !batch.isEmpty()) {
        late++;
        String what = describe(batch.holdup(), reader.job(), roster);
        Cause cause = new Cause(what, 1, batch.number(), batch.holdup().ms(), batch.delayMs());
        causes.merge(what, cause, Cause::plus);
      }
    }
    List<Cause> ranked = new ArrayList<>(causes.values());
    ranked.sort(
        Comparator.comparingLong(Cause::batches).thenComparingLong(Cause::worstDelayMs).reversed());
    return new Explanation(batches, lateMs, late, ranked);
  }

  /** Names the step for a person. */
  public static String describe(Holdup holdup, JobRecord job, Roster roster) {
    String worker = worker(holdup.seat(), roster);
    return switch (holdup.kind()) {
      case START ->
          holdup.seat() < 0
              ? "a late start after a recovery or a wait for the metastore"
              : "a late start, as in a backlog or with a slow source; " + worker + " began last";
      case STAGE -> stage(holdup.stage(), job) + " on " + worker;
      case LINK -> "the link from " + worker(holdup.fromSeat(), roster) + " to " + worker;
      case STORE -> "storing the output of " + worker;
      case METASTORE -> "the metastore";
    };
  }

  private static String stage(int stage, JobRecord job) {
    // The stored names are those of the first batch, which for an iterative job is a load.
    List<String> names = job.mode().iterates() ? List.of() : job.spec().code().stages();
    return "stage " + stage + (stage < names.size() ? " (" + names.get(stage) + ")" : "");
  }

  private static String worker(int seat, Roster roster) {
    return seat >= 0 && seat < roster.members().size() ? roster.member(seat).id() : "a worker";
  }
}
