package takt.engine.protocol;

import takt.engine.job.Excerpt;

/**
 * Why a part of one node holds a job up. Users read "NODE waits for WHAT, since TIME. REMEDY".
 *
 * @param job its id, or {@link #EVERY_JOB}
 * @param what a noun phrase, such as "the sink's brokers, which do not answer"
 * @param remedy a whole sentence that says what an operator can do
 * @param sinceMs by the cluster's clock
 * @param othersMayServe whether another worker might do this work, because the cause may lie
 *     between this worker and an outside system
 */
public record WaitReason(
    long job, String what, String remedy, long sinceMs, boolean othersMayServe) {
  public static final long EVERY_JOB = -1;

  public WaitReason {
    what = Excerpt.of(what);
    remedy = Excerpt.of(remedy);
  }

  WaitReason since(long otherMs) {
    return new WaitReason(job, what, remedy, otherMs, othersMayServe);
  }

  public boolean concerns(long id) {
    return job == id || job == EVERY_JOB;
  }
}
