package takt.server.rehearsal;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import takt.client.JobReader;
import takt.engine.job.JobSpec;
import takt.platform.Access;
import takt.platform.Daemons;

/** A node's rehearsals, one at a time, on a thread of their own. Thread-safe. */
public final class Rehearsals {
  /** Nothing tells a new topic's traffic. One with fewer partitions is taken for light. */
  private static final int MANY_PARTITIONS = 8;

  private final Access access;
  private final Path dir;
  private final Executor thread =
      new ThreadPoolExecutor(
          0, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), Daemons.named("rehearsal"));
  private volatile boolean hasHadJob;

  /**
   * @param dir a folder of their own, which each removes
   */
  public Rehearsals(Access access, Path dir) {
    this.access = access;
    this.dir = dir;
  }

  /** Whether a job reads a topic that may bring more than cold code can take. */
  public static boolean suit(JobSpec spec) {
    return JobLikeness.of(spec)
        .filter(job -> job.source().partitions() >= MANY_PARTITIONS)
        .isPresent();
  }

  /**
   * Begins to rehearse the engine. That gives way to a job's rehearsal, which covers the engine
   * too.
   *
   * @param isOverAfterMs is often told how long it has run, and may end it
   * @return how many batches it ran
   */
  public CompletableFuture<Long> ofEngine(int rounds, LongPredicate isOverAfterMs) {
    return begin(
        rehearsal -> rehearsal.run(() -> EnginePlay.ofNode(rounds)),
        isOverAfterMs.or(ms -> hasHadJob));
  }

  /**
   * Likewise for the connectors of a job that they {@link #suit}. The job's code has no part in it,
   * since it could keep or act on what it saw. Cancelling the result ends it.
   */
  public CompletableFuture<Long> ofJob(JobSpec spec, LongPredicate isOverAfterMs) {
    hasHadJob = true;
    return begin(
        rehearsal -> rehearsal.run(() -> new KafkaPlay(JobLikeness.of(spec).orElseThrow())),
        isOverAfterMs);
  }

  /** Likewise for a program that follows a job, and is to be on time from its first batch. */
  public CompletableFuture<Long> ofReader(
      Function<JobReader, RowUse> uses, LongPredicate isOverAfterMs) {
    return begin(rehearsal -> rehearsal.run(() -> EnginePlay.ofReader(uses)), isOverAfterMs);
  }

  private CompletableFuture<Long> begin(
      ToLongFunction<Rehearsal> play, LongPredicate isOverAfterMs) {
    CompletableFuture<Long> batches = new CompletableFuture<>();
    Rehearsal rehearsal = new Rehearsal(access, dir, isOverAfterMs.or(ms -> batches.isDone()));
    return batches.completeAsync(() -> play.applyAsLong(rehearsal), thread);
  }
}
