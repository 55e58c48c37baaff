package takt.server.publish;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.migrations.Rule;
import takt.base.Metastore;
import takt.engine.job.SinkRoute;
import takt.engine.publish.ShardBound;

/** Keeps the {@link ShardBound} of a claimed shard ahead of its commits. Blocks. */
final class ShardPermit {
  private final JobLog log;
  private final String path;
  private Metastore.@Nullable Found stored;
  private long nextBatch;

  /**
   * To be made after the claim, since an earlier writer may raise the bound until it is fenced.
   *
   * @param floor see {@link #floorOf}
   */
  ShardPermit(JobLog log, SinkRoute route, int shard, long floor) throws IOException {
    this.log = log;
    path = route.boundPath(log.job().id(), shard);
    nextBatch = floor;
    read();
  }

  /**
   * The bound of a sink's shards that have none of their own: an earlier release may have written
   * all that it has committed. Beside nodes of that release, a commit does not say who made it. So
   * the first answer is stored, and does not rise with each attempt while the sink is out of reach.
   */
  static long floorOf(JobLog log, SinkRoute route) throws IOException {
    String path = route.boundPath(log.job().id());
    Metastore.Found found = log.latest(path).orElse(null);
    if (found != null) {
      return ShardBound.FORMAT.decode(found.data()).nextBatch();
    }
    long floor = firstOfThisRelease(log);
    // No shard writes without the floor, so the way to divide batches can still be chosen.
    boolean isUnwritten =
        floor == log.job().spec().firstBatch()
            && Rule.SHARDS_NEED_PERMITS.holdsIn(log.job().spec().code().semantics());
    List<String> paths =
        isUnwritten ? List.of(path, route.turnsPath(log.job().id())) : List.of(path);
    if (!log.createOwn(paths, ShardBound.FORMAT.encode(new ShardBound(floor)))) {
      throw notStored();
    }
    return floor;
  }

  /** Earlier attempts may have committed batches, and ended before they could store the floor. */
  private static long firstOfThisRelease(JobLog log) throws IOException {
    long low = log.job().spec().firstBatch();
    long high = log.inheritedThrough() + 1;
    // The last batch is asked first, so that a plain upgrade needs no old part of the log.
    for (long batch = high - 1; low < high; batch = (low + high) >>> 1) {
      if (log.mayBeOfEarlierRelease(batch)) {
        low = batch + 1;
      } else {
        high = batch;
      }
    }
    return low;
  }

  /** Whether the job can have written all batches before this one. */
  boolean covers(long batch) {
    return batch <= nextBatch;
  }

  /**
   * Precedes a commit of all batches before this one.
   *
   * @param isBehind whether more are committed, which one write can then cover too
   */
  void cover(long batch, boolean isBehind) throws IOException {
    if (covers(batch)) {
      return;
    }
    long next = isBehind ? Math.max(batch, log.head().shownCommitted(log.job().mode()) + 1) : batch;
    byte[] bytes = ShardBound.FORMAT.encode(new ShardBound(next));
    if (log.replaceOwn(path, stored, bytes)) {
      int before = stored == null ? Metastore.NO_VERSION : stored.version();
      stored = new Metastore.Found(bytes, Metastore.versionAfter(before));
      nextBatch = next;
      return;
    }
    read();
    if (!covers(batch)) {
      throw notStored();
    }
  }

  private void read() throws IOException {
    stored = log.latest(path).orElse(null);
    if (stored != null) {
      nextBatch = Math.max(nextBatch, ShardBound.FORMAT.decode(stored.data()).nextBatch());
    }
  }

  private static IOException notStored() {
    return new IOException("the metastore has not stored how far the sink is filled");
  }
}
