package takt.engine.coordinator.archive;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import takt.engine.job.Descent;
import takt.engine.job.Growth;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.SinkRoute;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.Published;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.publish.AppendProgress;

/**
 * What the metastore has of a job at the start of a round. The parts are read in their order here.
 *
 * @param published see {@link Published}
 * @param sinks the stored progress of each sink of logs that has been opened, by its index
 */
record JobAtRoundStart(
    JobRecord job, long atMs, long published, Head head, Map<Integer, byte[]> sinks) {
  /** Gives no answer for a job that has been deleted. */
  static void read(Scope scope, JobRecord job, long nowMs, Consumer<JobAtRoundStart> answer) {
    MetastoreCalls meta = new MetastoreCalls(scope);
    List<String> paths = SinkRoute.of(job).stream().map(one -> one.appendedPath(job.id())).toList();
    BiConsumer<Long, Head> readSinks =
        (published, head) ->
            meta.recentOf(
                paths,
                found -> {
                  Map<Integer, byte[]> sinks = new TreeMap<>();
                  found.forEach((path, its) -> sinks.put(paths.indexOf(path), its.data()));
                  answer.accept(new JobAtRoundStart(job, nowMs, published, head, sinks));
                });
    Published.read(
        meta,
        job.spec(),
        published ->
            meta.latest(
                MetastorePaths.head(job.id()),
                head -> {
                  if (head != null) {
                    readSinks.accept(published, Head.FORMAT.decode(head.data()));
                  }
                }));
  }

  /** Whether the head has a shadow's state, and the record still the code from before that. */
  boolean missesPromotion() {
    long batch = head.checkpoint().batch();
    return head.checkpoint().revision() == Checkpoint.IMPORTED
        && job.spec().earliestBaseOf(batch + 1) != batch
        && (job.spec().descent() == null || job.spec().descent().checkpointBatch() != batch);
  }

  /** The latest state that a job can go on from. */
  Checkpoint checkpoint() {
    return Stream.of(head.checkpoint(), head.older())
        .filter(one -> one.batch() >= head.shownZero(job.mode()))
        .filter(one -> !head.ended() || one.batch() < head.committed())
        .findFirst()
        .orElse(Checkpoint.NONE);
  }

  /**
   * A restored job has no output from before its checkpoint, so the sinks must have all of that.
   */
  boolean isPublishedThrough(long batch) {
    Descent descent = job.spec().descent();
    return batch <= Math.max(published, descent == null ? -1 : descent.checkpointBatch());
  }

  boolean hasStoppedAt(long batch) {
    return job.state() == JobState.STOPPED && batch == head.committed();
  }

  BitSet openedSinks() {
    BitSet opened = new BitSet();
    sinks.keySet().forEach(opened::set);
    return opened;
  }

  List<Growth.Progress> progress() {
    List<SinkRoute> routes = SinkRoute.of(job);
    return sinks.entrySet().stream()
        .map(one -> new Growth.Progress(routes.get(one.getKey()).sink().name(), one.getValue()))
        .toList();
  }

  List<SinkRoute> openedRoutes() {
    return SinkRoute.of(job).stream().filter(one -> sinks.containsKey(one.index())).toList();
  }

  /** The first that is not committed, as users count. */
  long nextBatch() {
    return head.shownCommitted(job.mode()) + 1;
  }

  /**
   * Whether an original job that cannot be fenced may have committed the restored job's next batch
   * before the submit, or may yet write its rows.
   */
  boolean sharesLaterBatches() {
    return job.isBehind(head.committed(), job.traits().submittedAtMs()) || sharesASink();
  }

  /** Whether a sink may have, or yet get, an original job's rows of the next batch. */
  boolean sharesASink() {
    return appended().anyMatch(one -> one.aloneFrom() > nextBatch());
  }

  /** Whether each opened sink of logs has all batches before this one, as users count. */
  boolean logsHave(long batch) {
    return appended().allMatch(one -> one.mark().nextBatch() >= batch);
  }

  /** Whether a sink's stored progress covers all committed batches. */
  boolean hasFilled(SinkRoute sink) {
    byte[] stored = sinks.get(sink.index());
    return stored != null && AppendProgress.FORMAT.decode(stored).mark().nextBatch() >= nextBatch();
  }

  private Stream<AppendProgress> appended() {
    return sinks.values().stream().map(AppendProgress.FORMAT::decode);
  }
}
