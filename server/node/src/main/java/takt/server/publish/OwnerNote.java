package takt.server.publish;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.job.SinkRoute;
import takt.engine.publish.ShardOwner;

/**
 * A shard's {@link ShardOwner}, as it was just before one claim. Blocks.
 *
 * <p>A claim writes only if it can replace that very version. So the claims that write are made one
 * after the other, each has fenced all before it, and only the last one's id need be kept.
 */
final class OwnerNote {
  private final JobLog log;
  private final String path;
  private final Metastore.@Nullable Found before;

  OwnerNote(JobLog log, SinkRoute route, int shard) throws IOException {
    this.log = log;
    path = route.ownerPath(log.job().id(), shard);
    before = log.latest(path).orElse(null);
  }

  /** Until the first is stored, all claims have had the job's id. */
  ShardOwner owner() {
    return before == null
        ? new ShardOwner(log.job().id(), log.job().spec().firstBatch())
        : ShardOwner.FORMAT.decode(before.data());
  }

  /** If not, another claim has come between, and what it has written may look foreign. */
  boolean isUnchanged() throws IOException {
    Metastore.Found now = log.latest(path).orElse(null);
    return now == null ? before == null : before != null && now.version() == before.version();
  }

  /** False if the claim must be made anew. */
  boolean replaceBy(ShardOwner next) throws IOException {
    return log.replaceOwn(path, before, ShardOwner.FORMAT.encode(next));
  }
}
