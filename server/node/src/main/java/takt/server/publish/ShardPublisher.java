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
 * the others, whose next claim finds the winner as the shard's writer. A running copy of this
 * cluster is found in the same way, since its writers have other ids.
 */
final class ShardPublisher implements RepeatingTask.Work {
  private static final Logger LOG = LoggerFactory.getLogger(ShardPublisher.class);
  private static final long ASK_AGAIN_MS = 100;

  private final JobLog log;
  private final SinkRoute route;
  private final Sink sink;
  private final long writerId;
  private final int shard;
  private final WatchedWriter watched;
  private final AtomicLong nextWhole;

  ShardPublisher(
      JobLog log,
      SinkRoute route,
      Sink sink,
      long writerId,
      int shard,
      WatchedWriter watched,
      AtomicLong nextWhole) {
    this.log = log;
    this.route = route;
    this.sink = sink;
    this.writerId = writerId;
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
      SinkOwnership title = new SinkOwnership(log, route);
      if (shard > 0 && !title.isWon()) {
        Thread.sleep(ASK_AGAIN_MS);
        return;
      }
      long floor = ShardPermit.floorOf(log, route);
      if (sink.shards() > 1) {
        Turns.begin(log, route, sink.shards(), floor);
      }
      OwnerNote note = new OwnerNote(log, route, shard);
      long firstBatch = log.job().spec().firstBatch();
      try (ShardWriter claimed = watched.claim()) {
        ShardClaim claim = ShardClaim.of(claimed);
        ShardPermit permit = new ShardPermit(log, route, shard, floor);
        boolean isOthers = claim.isOfRival(note.owner(), firstBatch);
        if (isOthers && !note.isUnchanged()) {
          return;
        }
        refuseRival(claim, isOthers, permit);
        // The job may have ended, and a successor's submit have fenced this shard, before the
        // claim.
        if (!log.isCurrent() || (shard > 0 && !new SinkOwnership(log, route).isWon())) {
          return;
        }
        // Nodes of earlier releases keep no owner, and all write with the job's id.
        if (writerId != log.job().id() && !note.replaceBy(claim.ownedBy(writerId, firstBatch))) {
          return;
        }
        // Shard 0 could then not commit before the others.
        if (isFirstOfSeveral() && claim.isPastExports()) {
          title.won();
        }
        if (!fill(new LaterWriter(claimed, firstBatch), title, permit)) {
          return;
        }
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

  /** False if the shard must be claimed anew, since it has come to where the turns begin. */
  private boolean fill(ShardWriter writer, SinkOwnership title, ShardPermit permit)
      throws IOException, InterruptedException {
    int shards = sink.shards();
    long turnsFrom = shards > 1 ? Turns.firstBatch(log, route) : 0;
    boolean takesTurns = writer.claimedAt().nextBatch() >= turnsFrom;
    Reading all = from(writer.claimedAt().nextWhole());
    Reading divided =
        all.shard(shard, shards).through(turnsFrom == Turns.NEVER ? turnsFrom : turnsFrom - 1);
    try (JobReader reader = log.read(takesTurns ? all : divided)) {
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
      ShardLead lead =
          shards > 1 ? new StoredLead(log, route, new LeadWait(watched::waitsFor)) : ShardLead.NONE;
      new ShardPump(reader, order, writer, permit, lead, shard, sink.shards(), this::wholeBefore)
          .run(this::isAwaited, isFirstOfSeveral() ? title::won : () -> {});
    }
    return takesTurns || turnsFrom == Turns.NEVER;
  }

  private boolean isAwaited(long nextBatch) {
    return log.runsNoBatch() && nextBatch > log.head().shownCommitted(log.job().mode());
  }

  private boolean isFirstOfSeveral() {
    return shard == 0 && sink.shards() > 1;
  }

  /** Batches beyond the permit are another job's, or from a time that a restore has undone. */
  private void refuseRival(ShardClaim claim, boolean isOthers, ShardPermit permit)
      throws IOException {
    long nextBatch = claim.found().nextBatch();
    if (isOthers || !permit.covers(nextBatch)) {
      String why =
          "%s has batch %d, which this job has not written. %s. %s"
              .formatted(
                  route.about("the sink"),
                  nextBatch - 1,
                  isOthers
                      ? "Its writer had the id %d: another job fills it, such as one from an export or on a copy of this cluster, or the cluster was restored"
                          .formatted(claim.writer())
                      : "The cluster was restored, or another job fills it, such as one from an"
                          + " export of this one",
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
