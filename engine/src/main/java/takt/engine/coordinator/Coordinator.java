package takt.engine.coordinator;

import java.util.HashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.MessageCodec;
import takt.base.Post;
import takt.base.Space;
import takt.base.StoredFormat;
import takt.base.World;
import takt.engine.job.FileLoader;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.engine.log.Segment;
import takt.engine.meta.Coordinators;
import takt.engine.meta.Scope;
import takt.engine.meta.Tenure;
import takt.engine.plan.ClusterClock;
import takt.engine.plan.Control;
import takt.engine.plan.Heartbeat;
import takt.engine.plan.Layout;
import takt.engine.plan.Reasons;
import takt.engine.plan.Start;
import takt.engine.remake.RemakeMessages;
import takt.store.BlockClient;
import takt.store.Blocks;

/**
 * A coordinator process. As a standby it only listens to the workers; while it leads, a {@link
 * Term} does the work. Make it on the loop.
 */
public final class Coordinator {
  private final Office office;
  private final Lease lease;
  private final Admin admin;
  private @Nullable Term term;

  public Coordinator(World world, CoordinatorConfig config, JobLoader loader) {
    Post post = new Post(world);
    Scope scope = new Scope(world);
    ClusterClock clock = new ClusterClock(world, post);
    Blocks blocks = new BlockClient(world, post);
    office =
        new Office(
            scope,
            config,
            post,
            clock,
            blocks,
            new FileLoader(loader, world, post, blocks),
            new Sightings(scope),
            new Events(clock),
            new Reasons(clock::millis),
            new TreeMap<>(),
            new TreeMap<>());
    lease =
        new Lease(
            scope,
            new Coordinators.Entry(config.id(), post.address(), config.http()),
            clock,
            office.sightings(),
            this::reach,
            this::lead,
            this::standBy);
    admin = new Requests(world.loop(), () -> term);

    post.on(
        Heartbeat.class,
        (from, heartbeat) -> {
          if (office.sightings().record(heartbeat)) {
            inTerm(now -> now.heard(heartbeat));
          }
        });
    post.on(
        Control.Stopped.class,
        (from, m) -> inTerm(now -> now.withJob(m.job(), job -> job.stopped(m))));
    post.on(
        Control.LayoutIs.class,
        (from, m) -> inTerm(now -> now.withJob(m.job(), job -> job.layoutIs(m))));
    post.on(
        Control.HeldUp.class,
        (from, m) -> inTerm(now -> now.withJob(m.job(), job -> job.heldUp(m))));
    post.on(
        FileLoader.Opened.class,
        (from, m) ->
            office.fileOpeners().getOrDefault(m.reference(), new HashSet<>()).add(m.address()));
    post.on(RemakeMessages.StateIs.class, (from, m) -> inTerm(now -> now.heard(m)));
    post.on(Control.Suspect.class, (from, m) -> inTerm(now -> now.suspect(m)));
    post.on(
        Control.StandstillsAsked.class,
        (from, m) ->
            inTerm(
                now ->
                    post.send(from, new Control.StandstillsAre(m.question(), now.standstills()))));
    post.onBroken(
        (address, refused) -> {
          lease.linkBroke(address, refused);
          inTerm(now -> now.membership().linkBroke(address, refused));
        });
    // Spares the first recovery the time that these take.
    MessageCodec.prepare(
        Start.class, Layout.class, Control.Stop.class, Control.Plan.class, Control.RosterIs.class);
    StoredFormat.prepare(JobRecord.FORMAT, Head.FORMAT, Segment.FORMAT, Checkpoint.Index.FORMAT);
  }

  public Admin admin() {
    return admin;
  }

  /** Where this process says what it waits for. Users see that while it leads. */
  public Reasons reasons() {
    return office.reasons();
  }

  /** Hears, on the loop, of the disks of those members of the metastore that answer. */
  public void metastoreDisksAre(Map<String, Space> byMember) {
    office.metastoreDisks().clear();
    office.metastoreDisks().putAll(byMember);
  }

  public long messagesSent() {
    return office.post().sent();
  }

  public long messagesReceived() {
    return office.post().received();
  }

  private void lead(long epoch) {
    office.events().add(Insight.Kind.LEADER, "", office.config().id() + " leads epoch " + epoch);
    term = new Term(office, epoch, lease::resign);
  }

  private int reach() {
    return term != null && term.isReady() ? term.membership().reach() : Tenure.MOST;
  }

  private void standBy() {
    if (term != null) {
      office.events().add(Insight.Kind.LEADER, "", office.config().id() + " no longer leads");
      term.close();
      term = null;
    }
  }

  private void inTerm(Consumer<Term> action) {
    if (term != null && term.isReady()) {
      action.accept(term);
    }
  }
}
