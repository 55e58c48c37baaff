package takt.engine.coordinator;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import takt.engine.job.ChangeToken;
import takt.engine.job.DeleteOption;
import takt.engine.job.Export;
import takt.engine.job.Findings;
import takt.engine.job.Submission;

/**
 * What an operator can ask of the leading coordinator. Thread-safe. A future completes once the
 * change is stored. It fails with {@link IllegalArgumentException} and a message for the user if
 * the request is wrong, or with {@link NotLeaderException}.
 */
public interface Admin {
  /**
   * The same, for one change of a job that may be asked for several times. It is made once, and
   * each repeat gets the answer that the first would have got.
   */
  Admin once(ChangeToken token);

  /** The same, but it refuses a request if the name is now that of another job than this one. */
  Admin about(long jobId);

  /**
   * The same, but values and upgrades are first tried on all stages of recent batches, where that
   * is cheap. One that makes the job's code throw is refused.
   */
  Admin trying();

  /**
   * Stores a job.
   *
   * @param notices hears, on another thread and before the answer, what the user should know of the
   *     job's sources. A repeat of a submission that was stored hears nothing.
   */
  CompletableFuture<Void> submit(Submission submission, Consumer<String> notices);

  default CompletableFuture<Void> submit(Submission submission) {
    return submit(submission, unused -> {});
  }

  /** Starts a job that was submitted from an export, now that all its chunks are stored. */
  CompletableFuture<Void> imported(String job);

  /** Ends a job at once. Its committed output stays. */
  CompletableFuture<Void> cancel(String job);

  /** Has a job take a checkpoint at its last committed batch; it is {@code STOPPED} after that. */
  CompletableFuture<Void> stop(String job);

  /** Goes on with a stopped, failed or cancelled job. */
  default CompletableFuture<Void> resume(String job) {
    return resume(job, false);
  }

  /**
   * @param acceptReplay whether to go on with whatever state the replay of the committed batches
   *     gives
   */
  CompletableFuture<Void> resume(String job, boolean acceptReplay);

  /**
   * Has a job go on with other code from a batch boundary. A change that its state does not allow,
   * and code that fails on its recent input, are refused, and the job runs on. The answer says only
   * that the upgrade is stored; {@link takt.engine.log.Archived#hasCode} tells when an archive has
   * it.
   *
   * @param jar empty for a built-in job
   */
  CompletableFuture<Void> upgrade(String job, String code, byte[] jar, Map<String, String> options);

  /**
   * Has a shadow's live job go on with the shadow's code and state from a batch boundary, and gives
   * the first batch of that code. If it is refused, both jobs run on. A repeat gets the same
   * answer.
   *
   * @param options those by which an upgrade drops outputs and parameters, or stores new outputs
   */
  CompletableFuture<Long> promote(String shadow, Map<String, String> options);

  /** Changes how long a job's output is kept. What is older then goes, whatever the job's state. */
  CompletableFuture<Void> retain(String job, long retainMs);

  /** See {@link takt.engine.job.JobLoader#repin}. A job that runs is then loaded anew. */
  CompletableFuture<Void> reconnect(
      String job, Map<String, String> sources, Map<String, String> sinks);

  /** Has a running job take a checkpoint soon, if it has been upgraded live since its last. */
  CompletableFuture<Void> hastenCheckpoint(String job);

  /** What a job from this job's export must keep of its sources and sinks. */
  CompletableFuture<Export.Connectors> connectorFacts(String job);

  /**
   * Removes a job that is not active, with all its output. It is refused while a sink is not known
   * to have all committed rows.
   */
  default CompletableFuture<Void> delete(String job) {
    return delete(job, Set.of());
  }

  CompletableFuture<Void> delete(String job, Set<DeleteOption> options);

  /** Sets a job's parameter, and gives the first batch that has the value. */
  CompletableFuture<Long> setParameter(String job, String name, String json);

  /** Likewise for a file parameter. */
  CompletableFuture<Long> setFile(String job, String name, byte[] file);

  /** Says what a value would have done to recent batches, and sets nothing. */
  CompletableFuture<Findings> tryParameter(String job, String name, String json);

  /** Likewise for a file parameter. */
  CompletableFuture<Findings> tryFile(String job, String name, byte[] file);

  /**
   * Has what a {@link takt.runtime.Skip} names rejected, unless it is committed already. Gives the
   * first batch that would reject it.
   */
  CompletableFuture<Long> skip(String job, String record);

  /**
   * Has a worker hand over its work and its copies; it is {@code GONE} in the roster after that.
   * One that is down is gone once those that answer have all copies of every needed block. The
   * request is refused if too few are up, or if a block is soon found to be with none of them.
   */
  CompletableFuture<Void> retire(String worker);

  /** Like {@link #retire}, but a worker that is down is given up whatever that may cost. */
  CompletableFuture<Void> retireByForce(String worker);

  /**
   * Those of these ids whose input is free: deleted jobs that have left no archive, and jobs of any
   * cluster whose restored jobs here have archived a later checkpoint.
   */
  CompletableFuture<Set<Long>> deletedAmong(Set<Long> jobs);

  /** Gives up the lead, if the cluster has had another coordinator. Says whether it does. */
  CompletableFuture<Boolean> handOver();

  CompletableFuture<ClusterView> clusterView();

  /** Sets what this leader's status says of jobs whose input is unsafe, by their ids. */
  CompletableFuture<Void> setInputTroubles(Map<Long, String> sentences);
}
