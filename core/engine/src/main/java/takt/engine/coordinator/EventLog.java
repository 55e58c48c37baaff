package takt.engine.coordinator;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest things that happened, for the log and the status page. */
public final class EventLog {
  private static final Logger LOG = LoggerFactory.getLogger(EventLog.class);
  private static final int KEPT = 500;

  private final LongSupplier clockMs;
  private final Deque<Entry> notable = new ArrayDeque<>();

  /** Kept apart, since these come all the time, and would push the others out. */
  private final Deque<Entry> routine = new ArrayDeque<>();

  private long count;

  private record Entry(long number, ClusterView.Event event) {}

  EventLog(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  public void add(ClusterView.Kind kind, String job, String text) {
    if (kind != ClusterView.Kind.GROUP) {
      LOG.info("{}{}", job.isEmpty() ? "" : job + ": ", text);
    }
    Deque<Entry> latest =
        kind == ClusterView.Kind.GROUP || kind == ClusterView.Kind.CHECKPOINT ? routine : notable;
    latest.add(new Entry(count++, new ClusterView.Event(clockMs.getAsLong(), kind, job, text)));
    if (latest.size() > KEPT) {
      latest.remove();
    }
  }

  List<ClusterView.Event> list() {
    return Stream.concat(notable.stream(), routine.stream())
        .sorted(Comparator.comparingLong(Entry::number))
        .map(Entry::event)
        .toList();
  }
}
