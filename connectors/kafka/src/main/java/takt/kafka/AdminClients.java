package takt.kafka;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;

/**
 * An admin client, and more patient ones as they are needed, since a client's timeouts are fixed.
 * Thread-safe.
 */
final class AdminClients implements Closeable {
  /** Fewer timeouts in a row are explained by a broker that has just failed. */
  private static final int PROMPT_TRIES = 3;

  /** For a call that keeps timing out while the brokers answer others, as with slow disks. */
  private static final long SLOW_CALL_MS = 15_000;

  private static final long QUICK_CALL_MS = 1_000;

  interface Maker {
    Admin waiting(long leastMs) throws IOException;
  }

  private final Admin usual;
  private final Maker maker;
  private final SlowBrokers slowBrokers;

  /** By their timeouts, which are powers of two. */
  private final Map<Long, Admin> patient = new HashMap<>();

  /** By what a call does, its timeouts since it was last quick. */
  private final Map<String, Integer> timeouts = new ConcurrentHashMap<>();

  private boolean closed;

  AdminClients(KafkaConnection connection, Admin usual, Maker maker) {
    this.usual = usual;
    this.maker = maker;
    slowBrokers = new SlowBrokers(connection);
  }

  synchronized Admin clientFor(String doing) {
    long neededMs =
        Math.max(
            slowBrokers.neededMs(),
            timeouts.getOrDefault(doing, 0) < PROMPT_TRIES ? 0 : SLOW_CALL_MS);
    if (neededMs == 0 || closed) {
      return usual;
    }
    long limitMs = 2 * Long.highestOneBit(neededMs);
    try {
      if (!patient.containsKey(limitMs)) {
        patient.put(limitMs, maker.waiting(limitMs));
      }
      return requireNonNull(patient.get(limitMs));
    } catch (IOException e) {
      return usual; // It has the same settings, and its call tells what is wrong.
    }
  }

  void answered(String doing, long tookMs) {
    if (tookMs < QUICK_CALL_MS) {
      timeouts.remove(doing);
    }
  }

  void timedOut(String doing, boolean othersAreAnswered) {
    slowBrokers.doubtAll();
    if (othersAreAnswered) {
      timeouts.merge(doing, 1, Integer::sum);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    usual.close(Duration.ZERO);
    patient.values().forEach(client -> client.close(Duration.ZERO));
  }
}
