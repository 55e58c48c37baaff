package takt.kafka;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds brokers that are slow with everything, so that all of a process's clients give them more
 * time. A client that has timed out cannot tell such a broker from one that is away. So a
 * connection that hardly ever gives up is made beside it, and then a second, which is quick if the
 * broker had only been frozen. Thread-safe.
 */
final class SlowBrokers {
  private static final long SLOW_MS = 2_000;
  private static final long TRIAL_LIMIT_MS = 120_000;
  private static final long LEAST_GAP_MS = 2_000;
  private static final long RECHECK_MS = 10_000;
  private static final long POLL_MS = 50;

  /** So long, a trial goes on to a name's other addresses after a refusal. */
  private static final long REFUSALS_MS = 500;

  /** What a handshake and the first answer took. */
  private record Finding(long tookMs, long atMs) {}

  private static final class Cluster {
    final Map<String, Finding> slow = new ConcurrentHashMap<>();

    /** By address; the greatest time while a trial runs, so that each has at most one. */
    final Map<String, AtomicLong> nextTrialMs = new ConcurrentHashMap<>();
  }

  private static final Map<String, Cluster> BY_BOOTSTRAP = new ConcurrentHashMap<>();

  private final KafkaConnection connection;
  private final Cluster cluster;

  SlowBrokers(KafkaConnection connection) {
    this.connection = connection;
    cluster = BY_BOOTSTRAP.computeIfAbsent(connection.bootstrap(), unused -> new Cluster());
  }

  /** The timeout that the slowest broker needs; 0 if none is slow. */
  long neededMs() {
    return cluster.slow.isEmpty()
        ? 0
        : cluster.slow.keySet().stream().mapToLong(this::neededMs).max().orElse(0);
  }

  boolean isSlow(Node broker) {
    return !cluster.slow.isEmpty() && neededMs(addressOf(broker)) > 0;
  }

  /** Hears that a broker has been silent for a while. */
  void doubt(Node broker) {
    if (!broker.isEmpty()) {
      doubt(addressOf(broker));
    }
  }

  /** The same, if it is not known which. */
  void doubtAll() {
    Stream.of(connection.bootstrap().split(",")).forEach(this::doubt);
  }

  private long neededMs(String address) {
    Finding last = cluster.slow.get(address);
    long ageMs = last == null ? 0 : steadyMs() - last.atMs();
    if (ageMs > RECHECK_MS) {
      doubt(address);
    }
    return last == null || ageMs > 3 * (RECHECK_MS + last.tookMs()) ? 0 : 2 * last.tookMs();
  }

  private void doubt(String address) {
    AtomicLong next =
        cluster.nextTrialMs.computeIfAbsent(address, unused -> new AtomicLong(steadyMs()));
    long dueMs = next.get();
    if (steadyMs() < dueMs
        || connection.millis(KafkaConnection.REQUEST_TIMEOUT) >= TRIAL_LIMIT_MS
        || !next.compareAndSet(dueMs, Long.MAX_VALUE)) {
      return;
    }
    Runnable trials =
        () -> {
          try {
            long tookMs = trialMs(address);
            if (tookMs >= SLOW_MS && !cluster.slow.containsKey(address)) {
              tookMs = trialMs(address);
            }
            if (tookMs >= SLOW_MS) {
              cluster.slow.put(address, new Finding(tookMs, steadyMs()));
            } else {
              cluster.slow.remove(address);
            }
          } finally {
            next.set(steadyMs() + LEAST_GAP_MS);
          }
        };
    KafkaConnection.daemon("kafka-trial", trials).start();
  }

  /** 0 if no answer comes. */
  private long trialMs(String address) {
    var patient = new KafkaConnection(address, connection.settings()).waiting(TRIAL_LIMIT_MS);
    try (BrokerRequests wire = new BrokerRequests(patient, BrokerRequests.NO_TOPIC)) {
      for (long startMs = steadyMs(); ; wire.poll(POLL_MS)) {
        long tookMs = steadyMs() - startMs;
        if (wire.clusterId() != null) {
          return tookMs;
        }
        if (tookMs
            > (wire.brokers().stream().allMatch(wire::isDisconnected)
                ? REFUSALS_MS
                : TRIAL_LIMIT_MS)) {
          return 0;
        }
      }
    } catch (IOException | KafkaException e) {
      return 0; // The client that had the doubt tells of that.
    }
  }

  private static String addressOf(Node broker) {
    return Utils.formatAddress(broker.host(), broker.port());
  }

  private static long steadyMs() {
    return System.nanoTime() / 1_000_000;
  }
}
