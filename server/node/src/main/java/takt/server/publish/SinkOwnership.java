package takt.server.publish;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.publish.SinkWon;

/** Keeps a sink's {@link SinkWon}, for the run in which this was made. Blocks. */
final class SinkOwnership {
  private final JobLog log;
  private final String path;
  private final long run;
  private boolean isNoted;

  SinkOwnership(JobLog log, SinkRoute route) {
    this.log = log;
    path = route.wonPath(log.job().id());
    run = runOf(log.job());
  }

  /** See {@link SinkWon#run}. */
  static long runOf(JobRecord job) {
    return job.endedIn() == null ? 0 : job.endedIn().attempt() + 1;
  }

  /** Whether the shards after the first may write. */
  boolean isWon() throws IOException {
    return decode(log.latest(path).orElse(null)).isIn(run);
  }

  /** Notes that shard 0 is past every batch at which the job can have been exported. */
  void won() throws IOException {
    while (!isNoted) {
      Metastore.Found stored = log.latest(path).orElse(null);
      SinkWon before = decode(stored);
      SinkWon next = before.orIn(run);
      isNoted = next.equals(before) || log.replaceOwn(path, stored, SinkWon.FORMAT.encode(next));
      if (!isNoted && !log.isActive()) {
        return;
      }
    }
  }

  private static SinkWon decode(Metastore.@Nullable Found stored) {
    return stored == null ? SinkWon.NEVER : SinkWon.FORMAT.decode(stored.data());
  }
}
