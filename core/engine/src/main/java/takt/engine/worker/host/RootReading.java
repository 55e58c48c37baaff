package takt.engine.worker.host;

import java.util.List;
import java.util.function.Consumer;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.protocol.AttemptStart;

/** Reads what the committer of a member that joins the root goes on from. */
final class RootReading {
  private RootReading() {}

  /** Calls back unless the job is deleted. The committer finds out whether it is fenced. */
  static void read(Scope scope, JobRecord job, Consumer<AttemptStart.Root> then) {
    MetastoreCalls meta = new MetastoreCalls(scope);
    meta.latest(
        MetastorePaths.head(job.id()),
        found -> {
          if (found != null) {
            Head head = Head.FORMAT.decode(found.data());
            then.accept(
                new AttemptStart.Root(head, found.version(), 0, List.of(), false, new long[0]));
          }
        });
  }
}
