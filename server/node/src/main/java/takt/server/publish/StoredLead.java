package takt.server.publish;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import takt.api.migrations.Rule;
import takt.base.Metastore;
import takt.engine.job.SinkRoute;
import takt.engine.publish.ShardBound;

/**
 * A {@link ShardLead} in the metastore, which a running copy of the cluster does not share. It
 * holds from semantics V6, since a node of an earlier release would not raise it.
 */
final class StoredLead implements ShardLead {
  private final JobLog log;
  private final String path;
  private final LeadWait wait;
  private Metastore.@Nullable Found stored;
  private long known;

  StoredLead(JobLog log, SinkRoute route, LeadWait wait) {
    this.log = log;
    this.wait = wait;
    path = route.leadPath(log.job().id());
  }

  @Override
  public void raiseTo(long nextBatch) throws IOException {
    if (covers(nextBatch)) {
      return;
    }
    if (stored == null) {
      read();
    }
    if (covers(nextBatch) || replace(nextBatch)) {
      return;
    }
    read();
    if (!covers(nextBatch) && log.isActive()) {
      throw new IOException("the metastore has not stored how far shard 0 is filled");
    }
  }

  @Override
  public void await(long nextBatch) throws IOException, InterruptedException {
    if (!covers(nextBatch)) {
      wait.await(
          nextBatch,
          () -> {
            read();
            return covers(nextBatch);
          });
    }
  }

  private boolean covers(long nextBatch) {
    return nextBatch <= known
        || !Rule.FIRST_SHARD_LEADS.holdsIn(log.job().spec().code().semantics());
  }

  private boolean replace(long nextBatch) throws IOException {
    byte[] bytes = ShardBound.FORMAT.encode(new ShardBound(nextBatch));
    if (!log.replaceOwn(path, stored, bytes)) {
      return false;
    }
    int before = stored == null ? Metastore.NO_VERSION : stored.version();
    stored = new Metastore.Found(bytes, Metastore.versionAfter(before));
    known = nextBatch;
    return true;
  }

  private void read() throws IOException {
    stored = log.latest(path).orElse(null);
    known = stored == null ? 0 : ShardBound.FORMAT.decode(stored.data()).nextBatch();
  }
}
