package takt.engine.publish;

import java.io.IOException;
import takt.base.Messenger.Route;
import takt.base.Strand;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Scope;
import takt.engine.worker.host.LogFollowers.Host;
import takt.engine.worker.host.LogFollowers.Place;

/**
 * Gives a {@link SinkAccess} to a sink whose shards are written by threads outside the engine. Used
 * on the loop.
 */
public final class ShardReach {
  /** Tries whether this worker could write a shard. It may block. */
  public interface Probe {
    void reach(int shard) throws IOException;
  }

  private final long sinkId;
  private final Scope scope;
  private final Strand strand;
  private final SinkAccess reach;
  private Scope attempt;
  private boolean wasOutOfReach;

  ShardReach(World world, Host host, JobRecord job, SinkRoute route, Probe probe) {
    sinkId = route.idOf(job.id());
    scope = new Scope(world);
    attempt = scope.child();
    strand = world.strand("sink-" + job.spec().name());
    reach = new SinkAccess(scope, host, job, route, probe, strand);
  }

  /** Tells this worker's place in a new attempt. */
  public void place(Place next) {
    attempt.close();
    attempt = scope.child();
    reach.askAmong(attempt, next.workers());
  }

  /**
   * Says why a shard stands still.
   *
   * @param outOfReach whether it cannot even be claimed
   */
  public void waitsFor(int shard, String what, boolean outOfReach) {
    if (wasOutOfReach && !outOfReach) {
      reach.recovered();
    }
    wasOutOfReach = outOfReach;
    reach.concerns(shard);
    reach.waitsFor(
        what,
        outOfReach
            ? "Check that the sink runs, and that this worker reaches it."
            : "Publishing goes on by itself once that is mended.",
        outOfReach);
  }

  public void recovered() {
    wasOutOfReach = false;
    reach.recovered();
  }

  long sinkId() {
    return sinkId;
  }

  void heard(Route from, SinkAccess.Question question) {
    reach.heard(from, question);
  }

  void close(Runnable done) {
    attempt.close();
    reach.leave(
        () -> {
          scope.close();
          strand.execute(done);
          strand.close();
        });
  }
}
