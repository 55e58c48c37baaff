package takt.engine.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.plan.ClusterClock;

/** The latest things that happened, for the log and the status page. */
final class Events {
  private static final Logger LOG = LoggerFactory.getLogger(Events.class);
  private static final int KEPT = 500;

  private final ClusterClock clock;
  private final Deque<Insight.Event> latest = new ArrayDeque<>();

  Events(ClusterClock clock) {
    this.clock = clock;
  }

  void add(Insight.Kind kind, String job, String text) {
    if (kind != Insight.Kind.GROUP) {
      LOG.info("{}{}", job.isEmpty() ? "" : job + ": ", text);
    }
    latest.add(new Insight.Event(clock.millis(), kind, job, text));
    if (latest.size() > KEPT) {
      latest.remove();
    }
  }

  List<Insight.Event> list() {
    return List.copyOf(latest);
  }
}
