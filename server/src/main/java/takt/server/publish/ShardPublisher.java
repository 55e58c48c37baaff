package takt.server.publish;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogException;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.client.JobReader;
import takt.client.Reading;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;

/**
 * Claims a shard and fills it, until something fails.
 *
 * <p>A worker that has lost its place can still claim, and so fence the rightful one. That is safe,
 * since both write the same committed rows from the progress that the sink holds. And it happens at
 * most once, since every claim first asks the metastore whether the attempt is still current.
 *
 * <p>Of the jobs that go on from one export, the first to commit shard 0 wins the sink. That fences
 * the others, whose next claim finds the winner as the shard's writer.
 */
final class ShardPublisher implements RepeatingTask.Work {
  private static final Logger LOG = LoggerFactory.getLogger(ShardPublisher.class);
  private static final long ASK_AGAIN_MS = 100;

  private final JobLog log;
  private final SinkRoute route;
  private final Sink sink;
  private final int shard;
  private final WatchedWriter watched;
  private final AtomicLong nextWhole;

  ShardPublisher(
      JobLog log,
      SinkRoute route,
      Sink sink,
      int shard,
      WatchedWriter watched,
      AtomicLong nextWhole) {
    this.log = log;
    this.route = route;
    this.sink = sink;
    this.shard = shard;
    this.watched = watched;
    this.nextWhole = nextWhole;
  }

  @Override
  public void run() throws IOException {
    try {
      JobRecord attempt = log.job();
      if (!log.isCurrent()) {
        Thread.sleep(ASK_AGAIN_MS);
        return;
      }
      SinkTitle title = new SinkTitle(log, route);
      if (shard > 0 && !title.isWon()) {
        Thread.sleep(ASK_AGAIN_MS);
        return;
      }
      long floor = ShardPermit.floorOf(log, route);
      try (ShardWriter claimed = watched.claim()) {
        ShardClaim claim = ShardClaim.of(claimed);
        ShardPermit permit = new ShardPermit(log, route, shard, floor);
        refuseRival(claim, permit);
        // The job may have ended, and a successor's submit have fenced this shard, before the
        // claim.
        if (!log.isCurrent() || (shard > 0 && !new SinkTitle(log, route).isWon())) {
          return;
        }
        // Shard 0 could then not commit before the others.
        if (isFirstOfSeveral() && claim.isPastExports()) {
          title.won();
        }
        fill(new LaterWriter(claimed, log.job().spec().firstBatch()), title, permit);
      }
      watched.isDone();
      // The job has ended, but may be resumed before it has left this worker.
      while (log.job().fence().equals(attempt.fence())) {
        Thread.sleep(ASK_AGAIN_MS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void fill(ShardWriter writer, SinkTitle title, ShardPermit permit)
      throws IOException, InterruptedException {
    int shards = sink.shards();
    // Takt does not know the sink's key, so only an undivided batch keeps each key's order.
    boolean takesTurns = shards > 1 && log.latest(route.turnsPath(log.job().id())).isPresent();
    Reading all = from(writer.claimedAt().nextWhole());
    try (JobReader reader = log.read(takesTurns ? all : all.shard(shard, shards))) {
      LOG.info(
          "Publishing shard {} of job '{}' from batch {}",
          shard,
          log.job().spec().name(),
          writer.claimedAt().nextBatch());
      var order =
          new BatchOrder(
              route.outputs(),
              log.disk(),
              LogFiller.memoryBytes(log.job()) / shards,
              batch -> !takesTurns || batch % shards == shard);
      new ShardPump(reader, order, writer, permit, shard, sink.shards(), this::wholeBefore)
          .run(isFirstOfSeveral() ? title::won : () -> {});
    }
  }

  private boolean isFirstOfSeveral() {
    return shard == 0 && sink.shards() > 1;
  }

  /** Batches beyond the permit are another job's, or from a time that a restore has undone. */
  private void refuseRival(ShardClaim claim, ShardPermit permit) throws IOException {
    long nextBatch = claim.found().nextBatch();
    boolean isOthers = claim.isOfRival(log.job().id(), log.job().spec().firstBatch());
    if (isOthers || !permit.covers(nextBatch)) {
      String why =
          "%s has batch %d, which this job has not written. %s. %s"
              .formatted(
                  route.about("the sink"),
                  nextBatch - 1,
                  isOthers
                      ? "There is another job that fills it, with the id %d, and only one can"
                          .formatted(claim.writer())
                      : "The cluster was restored, or another job fills it, such as one from an export of this one",
                  LogException.USE_NEW_SINK);
      log.failJob(why);
      throw new IOException(why);
    }
  }

  private Reading from(long batch) {
    return Reading.from(batch)
        .following(true)
        .noticing(notice -> LOG.warn("Publishing job '{}': {}", log.job().spec().name(), notice));
  }

  private void wholeBefore(long batch) {
    nextWhole.accumulateAndGet(batch, Math::max);
  }
}
