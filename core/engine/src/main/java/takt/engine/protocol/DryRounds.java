package takt.engine.protocol;

import takt.base.Fence;
import takt.base.Message;
import takt.engine.job.JobRecord;
import takt.engine.policy.WarmUpTuning;

/**
 * Tells a worker its part in a new job's <em>dry run</em>, which repeats the job's first seconds
 * until they are on time. Each <em>round</em> is an attempt from batch 0 of a {@linkplain
 * takt.engine.job.JobSpec#dry job that exists nowhere}. The workers go from round to round by the
 * clock, so they stop by themselves if the leader is lost.
 *
 * @param first the first round's start
 * @param rounds at most
 */
@Message(tag = 660)
public record DryRounds(long job, AttemptStart first, int rounds) {
  /** No more rounds are needed. */
  @Message(tag = 661)
  public record End(long epoch, long job) {}

  /**
   * What a worker saw of a round.
   *
   * @param delayMs the longest time from a batch's close to the news that it is done
   * @param compilingMs what the compilers took or waited for
   * @param hasFailed whether the job's code or its source has, so that more rounds are of no use
   */
  @Message(tag = 662)
  public record Report(
      long job, Fence fence, int seat, long delayMs, long compilingMs, boolean hasFailed) {}

  /** Counts rounds from 0. */
  public static Fence fenceOf(long epoch, int round) {
    return new Fence(epoch, round + 1L);
  }

  /** When a round ends, and the next is set up. */
  public static long endsAtMs(long firstOriginMs, int round) {
    return firstOriginMs + (round + 1) * WarmUpTuning.ROUND_MS - WarmUpTuning.ROUND_LEAD_MS;
  }

  public long epoch() {
    return first.fence().epoch();
  }

  public long endsAtMs(int round) {
    return endsAtMs(first.job().originMs(), round);
  }

  public AttemptStart startOf(int round) {
    JobRecord job = first.job();
    return first.of(
        job.withFence(fenceOf(epoch(), round))
            .withInput(job.originMs() + round * WarmUpTuning.ROUND_MS, job.partitionSet()));
  }
}
