package takt.broker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches the disks of all brokers that serve, since each takes copies of what the others take. */
final class RoomWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RoomWatch.class);
  private static final Duration OWN_EVERY = Duration.ofMillis(20);
  private static final Duration OTHERS_EVERY = Duration.ofMillis(500);

  /** Tells of one broker's disk. */
  interface Gauge extends AutoCloseable {
    DiskReserve room();

    @Override
    default void close() {}
  }

  /** Only the brokers that lack room. */
  private final ConcurrentSkipListMap<Integer, DiskReserve> lacking = new ConcurrentSkipListMap<>();

  private final List<Thread> threads = new ArrayList<>();

  /** Calls {@code full} while this broker's own disk has no room at all. */
  void start(int self, LogFolder folder, List<PeerBroker> peers, Runnable full) {
    Gauge own =
        () -> {
          DiskReserve room = DiskReserve.of(folder.root());
          if (room == DiskReserve.NONE) {
            full.run();
          }
          return room;
        };
    watch(self, own, OWN_EVERY);
    peers.forEach(peer -> watch(peer.index(), peer.new RoomLine(), OTHERS_EVERY));
  }

  /**
   * Refuses a client's records while a disk lacks room. Clients try again after this error.
   *
   * @param input whether the topic keeps all its records, and is not one of Takt's own
   */
  void admit(boolean input) {
    for (var each : lacking.entrySet()) {
      if (each.getValue() != DiskReserve.SHORT || input) {
        throw new KafkaStorageException(refusal(each.getKey()));
      }
    }
  }

  void note(int broker, DiskReserve room) {
    if (room == DiskReserve.ENOUGH) {
      if (lacking.remove(broker) != null) {
        LOG.info("Broker {} no longer holds input back for lack of room", broker);
      }
    } else if (lacking.put(broker, room) == null) {
      LOG.warn("Input is refused: {}", refusal(broker));
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private static String refusal(int broker) {
    return "no room: the disk of broker %d is nearly full. Add room, or delete topics or records"
        .formatted(broker);
  }

  private void watch(int broker, Gauge gauge, Duration every) {
    Thread thread =
        new Thread(
            () -> {
              try (gauge) {
                while (!Thread.currentThread().isInterrupted()) {
                  note(broker, gauge.room());
                  LockSupport.parkNanos(every.toNanos());
                }
              }
            },
            "room-" + broker);
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
  }
}
