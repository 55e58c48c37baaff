package takt.engine.log;

import java.util.BitSet;
import takt.base.Since;
import takt.base.StoredFormat;
import takt.engine.job.JobRecord;

/**
 * What a job's archive is known to have. The leading coordinator stores it, at {@link
 * MetastorePaths#archived}.
 *
 * @param serial see {@link takt.engine.job.Growth#serial}
 * @param decisions no batch runs while the {@link JobRecord#decisions} are others
 * @param checkpointBatch no later input is released
 * @param openedSinks by their index; no row is written to any other sink of logs
 * @param asOfMs when the job last had no later checkpoint than the archive has now
 * @param committedThen the last batch that was committed at that time
 * @param trouble why the archive falls behind, if that is known; else empty
 * @param fencedAt for a restored job, the last batch whose opening its source's cuts had reached
 *     when it filed its ownership record. It is {@link #UNFENCED} if it has no such source, and
 *     {@link #FENCE_UNKNOWN} before that and for any other job.
 * @param nextRevision one more than that of the archive's code; 0 if that is not known
 * @param loginHash that of the {@link takt.engine.job.JobSpec} whose connectors it has; 0 likewise
 */
public record Archived(
    long serial,
    long decisions,
    long checkpointBatch,
    BitSet openedSinks,
    long asOfMs,
    long committedThen,
    String trouble,
    long fencedAt,
    @Since(2) int nextRevision,
    @Since(2) int loginHash) {
  public static final StoredFormat<Archived> FORMAT =
      new StoredFormat<>("progress of an archive", 1, 2, Archived.class);
  public static final long UNFENCED = -1;
  public static final long FENCE_UNKNOWN = Long.MAX_VALUE;

  public static Archived nothingAt(long nowMs) {
    return new Archived(0, 0, -1, new BitSet(), nowMs, -1, "", FENCE_UNKNOWN, 0, 0);
  }

  public boolean hasDecisionsOf(JobRecord job) {
    return serial > 0 && decisions == job.decisions();
  }

  /**
   * Whether no restored job would run older code in the place of this revision. A job without an
   * origin has no restored job, and one that has ended runs no more code.
   */
  public boolean hasCode(long revision, JobRecord job, Head head) {
    return revision < nextRevision
        || (revision <= job.spec().code().revision() && hasDecisionsOf(job))
        || job.originMs() == JobRecord.NO_ORIGIN
        || head.ended();
  }

  /** False while it is known to lack what a reconnect has changed. */
  public boolean hasConnectorsOf(JobRecord job) {
    return loginHash == 0 || loginHash == job.spec().loginHash();
  }

  /** How far the archive is behind; 0 if the job has committed nothing since. */
  public long lagMs(Head head, long nowMs) {
    return head.committed() > committedThen ? Math.max(0, nowMs - asOfMs) : 0;
  }

  public Archived with(long nextSerial, String nextTrouble) {
    return new Archived(
        nextSerial,
        decisions,
        checkpointBatch,
        openedSinks,
        asOfMs,
        committedThen,
        nextTrouble,
        fencedAt,
        nextRevision,
        loginHash);
  }

  public Archived withFenceAt(long batch) {
    return new Archived(
        serial,
        decisions,
        checkpointBatch,
        openedSinks,
        asOfMs,
        committedThen,
        trouble,
        batch,
        nextRevision,
        loginHash);
  }
}
