package takt.broker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections that have yet to show who they are. Each has a few seconds for that. When there
 * are too many, the oldest from the most crowded address is ended, so a newcomer always gets its
 * turn. Thread-safe.
 */
final class Lobby implements AutoCloseable {
  static final int MOST_WAITING = 512;

  /** How many more the system holds until they are accepted. Beyond that it drops newcomers. */
  static final int BACKLOG = 4_096;

  static final Duration DEADLINE = Duration.ofSeconds(5);
  private static final Logger LOG = LoggerFactory.getLogger(Lobby.class);
  private static final long SWEEP_MS = 500;

  private record Guest(InetAddress from, long sinceNanos, Closeable end) {}

  /** Oldest first. */
  private final Map<Object, Guest> guests = new LinkedHashMap<>();

  private final ScheduledExecutorService sweeper =
      Executors.newSingleThreadScheduledExecutor(task -> Daemons.of("lobby", task));
  private volatile boolean empty = true;

  Lobby() {
    var unused = sweeper.scheduleWithFixedDelay(this::sweep, SWEEP_MS, SWEEP_MS, MILLISECONDS);
  }

  /** {@code end} must not block. */
  synchronized void enter(Object connection, InetAddress from, Closeable end) {
    if (guests.size() >= MOST_WAITING) {
      Map<InetAddress, Integer> counts = new HashMap<>();
      guests.values().forEach(guest -> counts.merge(guest.from, 1, Integer::sum));
      int most = counts.values().stream().reduce(0, Math::max);
      guests.entrySet().stream()
          .filter(each -> counts.getOrDefault(each.getValue().from, 0) == most)
          .findFirst()
          .ifPresent(oldest -> end(oldest.getKey()));
    }
    guests.put(connection, new Guest(from, System.nanoTime(), end));
    empty = false;
  }

  /** For a connection that has logged in or ended. It need not be here. */
  void leave(Object connection) {
    if (!empty) {
      synchronized (this) {
        guests.remove(connection);
        empty = guests.isEmpty();
      }
    }
  }

  @Override
  public synchronized void close() {
    sweeper.shutdownNow();
    List.copyOf(guests.keySet()).forEach(this::end);
  }

  private synchronized void sweep() {
    for (var each : new ArrayList<>(guests.entrySet())) {
      if (System.nanoTime() - each.getValue().sinceNanos > DEADLINE.toNanos()) {
        end(each.getKey());
      }
    }
  }

  private void end(Object connection) {
    Guest guest = guests.remove(connection);
    empty = guests.isEmpty();
    try {
      if (guest != null) {
        guest.end.close();
      }
    } catch (IOException e) {
      LOG.debug("A connection had ended by itself", e);
    }
  }
}
