package takt.engine.worker;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.MessageCodec;
import takt.base.Messenger;
import takt.base.World;
import takt.engine.job.JobSpec;
import takt.engine.meta.Scope;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.engine.shuffle.ShuffleRoutes;
import takt.store.client.BlockClient;

/**
 * Looks like a worker to the coordinators, and does no work. It lets one machine show what a real
 * coordinator spends on a thousand workers. As a committer, it claims each planned batch once its
 * interval is over, and writes nothing. Make it on the loop.
 */
public final class StandInWorker {
  private final Scope scope;
  private final ClusterClock clock;
  private final CoordinatorLink link;
  private @Nullable JobSpec spec;
  private @Nullable AttemptStart start;
  private Control.@Nullable Plan plan;
  private Heartbeat.Load load = Heartbeat.Load.NONE;
  private volatile int framesAShuffle;

  public StandInWorker(World world, String id) {
    Messenger messenger = new Messenger(world);
    scope = new Scope(world);
    clock = new ClusterClock(world, messenger);
    link =
        new CoordinatorLink(
            world,
            new WorkerConfig(id, id, 1, 0),
            messenger,
            clock,
            new BlockClient(world, messenger),
            () -> 0,
            this::jobs);
    link.on(Control.Load.class, Control.Load::epoch, m -> become(m.spec()));
    link.on(
        Control.Unload.class,
        Control.Unload::epoch,
        m -> become(spec != null && spec.id() != m.job() ? spec : null));
    link.on(
        Control.Stop.class,
        m -> m.fence().epoch(),
        m ->
            link.tellLeader(
                new Control.Stopped(
                    m.job(),
                    m.fence(),
                    link.seat(),
                    1,
                    Fence.NONE,
                    new int[0],
                    new int[0],
                    List.of(),
                    List.of(),
                    null,
                    0)));
    link.on(AttemptStart.class, m -> m.fence().epoch(), this::start);
    link.on(Control.Plan.class, Control.Plan::epoch, this::plan);
  }

  /**
   * How many frames a real worker in its place would send in one shuffle. May be called on any
   * thread.
   */
  public int framesAShuffle() {
    return framesAShuffle;
  }

  private void become(@Nullable JobSpec job) {
    if (!Objects.equals(job, spec)) {
      spec = job;
      start = null;
    }
    link.report();
  }

  private void start(AttemptStart message) {
    start = message;
    AttemptLayout layout = MessageCodec.unpack(AttemptLayout.class, message.layout());
    framesAShuffle = new ShuffleRoutes(layout, link.seat()).framesAShuffle();
    int[] groups =
        IntStream.range(0, layout.laneOfGroup().length)
            .filter(group -> layout.placeOfGroup(group) == link.seat())
            .toArray();
    load = new Heartbeat.Load(groups, new long[groups.length], new long[groups.length], 0, 0);
    plan(message.plan());
    link.report();
  }

  private void plan(Control.Plan next) {
    plan = next;
    if (start != null && start.root() != null) {
      scope.after(
          Math.max(0, start.job().closesAtMs(next.batchGroupEnd()) - clock.millis()) + 1,
          link::report);
    }
  }

  private List<Heartbeat.Job> jobs() {
    if (spec == null) {
      return List.of();
    }
    if (start == null || plan == null) {
      return List.of(job(spec, Fence.NONE, -1, null, Heartbeat.Load.NONE));
    }
    long closed = start.job().batchesClosedBy(clock.millis()) - 1;
    Heartbeat.Commits commits =
        start.root() == null
            ? null
            : new Heartbeat.Commits(
                Math.min(closed, plan.throughBatch()),
                false,
                1000,
                false,
                -1,
                false,
                new Heartbeat.Timing(0, 0, 0),
                0);
    return List.of(job(spec, start.fence(), plan.throughBatch(), commits, load));
  }

  private static Heartbeat.Job job(
      JobSpec spec,
      Fence started,
      long plannedThrough,
      Heartbeat.@Nullable Commits commits,
      Heartbeat.Load load) {
    return new Heartbeat.Job(
        spec.id(),
        0,
        spec.loginHash(),
        1,
        false,
        0,
        null,
        started,
        plannedThrough,
        commits,
        null,
        load,
        Heartbeat.Milestones.NONE,
        null,
        0);
  }
}
