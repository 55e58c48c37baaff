package takt.engine.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.engine.protocol.ClusterClock;

/** The latest things that happened, for the log and the status page. */
public final class EventLog {
  private static final Logger LOG = LoggerFactory.getLogger(EventLog.class);
  private static final int KEPT = 500;

  private final ClusterClock clock;
  private final Deque<ClusterView.Event> latest = new ArrayDeque<>();

  EventLog(ClusterClock clock) {
    this.clock = clock;
  }

  public void add(ClusterView.Kind kind, String job, String text) {
    if (kind != ClusterView.Kind.GROUP) {
      LOG.info("{}{}", job.isEmpty() ? "" : job + ": ", text);
    }
    latest.add(new ClusterView.Event(clock.millis(), kind, job, text));
    if (latest.size() > KEPT) {
      latest.remove();
    }
  }

  List<ClusterView.Event> list() {
    return List.copyOf(latest);
  }
}
