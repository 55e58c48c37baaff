package takt.broker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * The time that most brokers' clocks have reached. Records and producers expire by it, so one clock
 * that runs ahead deletes nothing. Thread-safe.
 */
public final class AgreedClock implements AutoCloseable {
  private static final Duration ASK_EVERY = Duration.ofSeconds(5);

  private final List<PeerBroker> peers;
  private final Thread asker = Daemons.of("agreed-clock", this::keepAsking);

  /** What to add to the steady clock. Empty until most brokers have answered. */
  private volatile OptionalLong shiftMs = OptionalLong.empty();

  AgreedClock(List<PeerBroker> peers) {
    this.peers = peers;
  }

  /** Replaces {@link Time#milliseconds} where Kafka decides what is old. See {@link Patches}. */
  public static long milliseconds(Time machine, UnifiedLog log) {
    Guards.Owner owner = Guards.OWNERS.get(log.parentDir());
    return owner == null ? machine.milliseconds() : owner.clock().cap(machine.milliseconds());
  }

  void start() {
    asker.start();
  }

  /** The earlier of this time and the agreed one. While that is unknown, nothing is old. */
  long cap(long ownMs) {
    if (peers.isEmpty()) {
      return ownMs;
    }
    OptionalLong shift = shiftMs;
    return shift.isEmpty() ? 0 : Math.min(ownMs, steadyMs() + shift.getAsLong());
  }

  /** An answer's delay makes its clock seem behind, which is the safe side. */
  void ask(long ownMs) {
    List<Long> shifts = new ArrayList<>(List.of(ownMs - steadyMs()));
    peers.forEach(peer -> peer.clockMs().ifPresent(itsMs -> shifts.add(itsMs - steadyMs())));
    int majority = (peers.size() + 1) / 2 + 1;
    if (shifts.size() >= majority) {
      shifts.sort(Comparator.reverseOrder());
      shiftMs = OptionalLong.of(shifts.get(majority - 1));
    }
  }

  @Override
  public void close() {
    asker.interrupt();
  }

  private void keepAsking() {
    try {
      while (true) {
        ask(System.currentTimeMillis());
        Thread.sleep(ASK_EVERY.toMillis());
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private static long steadyMs() {
    return System.nanoTime() / 1_000_000;
  }
}
