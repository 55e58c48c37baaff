package takt.server.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import takt.api.migrations.Rule;
import takt.base.Metastore;
import takt.engine.job.SinkRoute;
import takt.engine.meta.MetastoreCalls;
import takt.engine.publish.ShardBound;

/**
 * From which batch on a sink's shards take whole batches in turn. Takt does not know the sink's
 * key, so only an undivided batch keeps each key's order. Blocks.
 */
final class Turns {
  /** For shards that divide each batch's blocks, as those of a job before semantics V5 began to. */
  static final long NEVER = Long.MAX_VALUE;

  private Turns() {}

  /**
   * To be read after the shard's {@link ShardPermit} is made. A change then shows here, or fails
   * that permit.
   */
  static long firstBatch(JobLog log, SinkRoute route) throws IOException {
    return log.latest(route.turnsPath(log.job().id())).map(Turns::batchOf).orElse(NEVER);
  }

  /**
   * Has shards that divide their batches take turns from the first batch that none may have
   * written. The same write touches each shard's bound. So a publisher that has not heard of it
   * cannot raise its bound, and claims anew before it commits that batch.
   *
   * @param floor see {@link ShardPermit#floorOf}
   */
  static void begin(JobLog log, SinkRoute route, int shards, long floor) throws IOException {
    long job = log.job().id();
    // Nodes of earlier releases would take the entry to hold for all batches.
    while (Rule.TURNS_BEGIN_AT_A_BATCH.holdsIn(log.job().spec().code().semantics())
        && firstBatch(log, route) == NEVER
        && log.isActive()) {
      List<Metastore.Change> changes = new ArrayList<>();
      long first = floor;
      for (int shard = 0; shard < shards; shard++) {
        String path = route.boundPath(job, shard);
        Metastore.Found bound = log.latest(path).orElse(null);
        long its = bound == null ? floor : batchOf(bound);
        changes.add(MetastoreCalls.put(path, bound, bytesOf(its)));
        first = Math.max(first, its);
      }
      changes.add(new Metastore.Create(route.turnsPath(job), bytesOf(first)));
      boolean unused = log.writeWhileActive(changes);
    }
  }

  private static long batchOf(Metastore.Found entry) {
    return ShardBound.FORMAT.decode(entry.data()).nextBatch();
  }

  private static byte[] bytesOf(long batch) {
    return ShardBound.FORMAT.encode(new ShardBound(batch));
  }
}
