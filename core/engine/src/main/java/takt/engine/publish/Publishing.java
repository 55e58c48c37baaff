package takt.engine.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Disk;
import takt.base.Messenger.Route;
import takt.base.Strand;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.protocol.Heartbeat;
import takt.engine.worker.host.LogFollowers.Host;
import takt.engine.worker.host.LogFollowers.Place;

/** A worker's {@link Publisher}s, and the messages for them. Used on the loop. */
public final class Publishing {
  /** Starts the names of files for sorting, which a worker deletes when it starts. */
  public static final String SORTING_PREFIX = "sorting-";

  private static final Logger LOG = LoggerFactory.getLogger(Publishing.class);

  private final World world;
  private final Host host;
  private final List<Publisher> publishers = new ArrayList<>();
  private final List<ShardReach> reaches = new ArrayList<>();

  public Publishing(World world, Host host) {
    this.world = world;
    this.host = host;
    host.messenger()
        .on(PublisherPeers.News.class, (from, m) -> tell(m.sink(), each -> each.heard(from, m)));
    host.messenger()
        .on(GatherPlan.Ask.class, (from, m) -> tell(m.sink(), each -> each.heard(from, m)));
    host.messenger()
        .on(GatherPlan.Sections.class, (from, m) -> tell(m.sink(), each -> each.heard(from, m)));
    host.messenger()
        .on(WriterNotice.Plea.class, (from, m) -> tell(m.sink(), each -> each.heard(from, m)));
    host.messenger()
        .on(WriterNotice.Given.class, (from, m) -> tell(m.sink(), each -> each.heard(m)));
    host.messenger()
        .on(LogAudit.Ask.class, (from, m) -> tell(m.sink(), each -> each.heard(from, m)));
    host.messenger().on(Drain.Word.class, (from, m) -> tell(m.sink(), each -> each.heard(m)));
    host.messenger().on(SinkAccess.Question.class, this::asked);
    host.messenger().on(RollCall.Call.class, this::called);
    Strand once = world.strand("sorting-leftovers");
    once.execute(() -> deleteLeftovers(world.disk()));
    once.close();
  }

  public Publisher start(JobRecord job, PublisherContext publisherContext, Place place) {
    Publisher publisher = new Publisher(world, host, job, publisherContext, place);
    publishers.add(publisher);
    return publisher;
  }

  /** Calls back, on any thread, once the publisher no longer uses its sink. */
  public void end(Publisher publisher, Runnable done) {
    publisher.drain(
        () -> {
          publishers.remove(publisher);
          publisher.close(done);
        });
  }

  /** See {@link Heartbeat.Job#published}. */
  public Heartbeat.Milestones milestones(long job) {
    return publishers.stream()
        .map(each -> each.milestones(job))
        .max(Comparator.comparingInt(each -> Arrays.stream(each.medianMs()).max().orElse(-1)))
        .orElse(Heartbeat.Milestones.NONE);
  }

  /** Begins to look after a sink that the engine does not fill itself. */
  public ShardReach watch(JobRecord job, SinkRoute route, ShardReach.Probe probe) {
    ShardReach reach = new ShardReach(world, host, job, route, probe);
    reaches.add(reach);
    return reach;
  }

  /** Calls back, on any thread, once the probe is no longer in use. */
  public void end(ShardReach reach, Runnable done) {
    reaches.remove(reach);
    reach.close(done);
  }

  private void asked(Route from, SinkAccess.Question question) {
    tell(question.sink(), each -> each.heard(from, question));
    reaches.stream()
        .filter(each -> each.sinkId() == question.sink())
        .forEach(each -> each.heard(from, question));
  }

  private void called(Route from, RollCall.Call call) {
    if (call.answered()) {
      tell(call.sink(), each -> each.answeredBy(from.address()));
    } else {
      host.messenger().send(from, new RollCall.Call(call.sink(), true));
    }
  }

  private void tell(long sink, Consumer<Publisher> message) {
    publishers.stream()
        .filter(each -> each.sinkId() == sink)
        .toList()
        .forEach(each -> each.handle(message));
  }

  /** Deletes the files whose deletion a crash has prevented or undone. */
  private static void deleteLeftovers(Disk disk) {
    try {
      for (String name : disk.list()) {
        if (name.startsWith(SORTING_PREFIX)) {
          disk.delete(name);
        }
      }
    } catch (IOException e) {
      LOG.debug("Files for sorting are left until the next start", e);
    }
  }
}
