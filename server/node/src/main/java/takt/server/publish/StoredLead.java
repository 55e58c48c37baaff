package takt.server.publish;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.job.SinkRoute;
import takt.engine.publish.ShardBound;

/**
 * A {@link ShardLead} in the metastore, which a running copy of the cluster does not share. It
 * holds from semantics V6, since a node of an earlier release would not raise it.
 */
final class StoredLead implements ShardLead {
  private static final long LONGEST_PAUSE_MS = 50;

  private final JobLog log;
  private final String path;
  private Metastore.@Nullable Found stored;
  private long known;

  StoredLead(JobLog log, SinkRoute route) {
    this.log = log;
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
    for (int tries = 0; !covers(nextBatch); tries++) {
      Thread.sleep(Math.min(tries, LONGEST_PAUSE_MS));
      read();
    }
  }

  private boolean covers(long nextBatch) {
    return nextBatch <= known || !log.job().spec().code().semantics().atLeastV6();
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
