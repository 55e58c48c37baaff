package takt.broker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Compares the brokers' clocks. Records and producers expire by the time that most have reached, so
 * one clock that runs ahead deletes nothing. Records are stamped by the {@link MiddleClock}.
 * Thread-safe.
 */
public final class AgreedClock implements AutoCloseable {
  private static final Duration ASK_EVERY = Duration.ofSeconds(5);

  /** A step of this machine's clock is noticed so soon. The others' may have stepped with it. */
  private static final long LOOK_EVERY_MS = 100;

  private final List<PeerBroker> peers;
  private final MiddleClock middle;
  private final Thread asker = Daemons.of("agreed-clock", this::keepAsking);

  /** What to add to the steady clock. Empty until most brokers have answered. */
  private volatile OptionalLong shiftMs = OptionalLong.empty();

  AgreedClock(List<PeerBroker> peers) {
    this.peers = peers;
    long others = peers.stream().filter(peer -> peer.index() < MiddleClock.WITNESSES).count();
    middle = new MiddleClock(others < MiddleClock.WITNESSES);
    peers.forEach(peer -> middle.expect(peer.index()));
  }

  /** Replaces {@link Time#milliseconds} where Kafka decides what is old. See {@link Patches}. */
  public static long milliseconds(Time machine, UnifiedLog log) {
    Guards.Owner owner = Guards.OWNERS.get(log.parentDir());
    return owner == null ? machine.milliseconds() : owner.clock().cap(machine.milliseconds());
  }

  /** Returns once the others have been asked, so that Kafka's first stamp is by their time. */
  void start() {
    long promisedMs = ask(System.currentTimeMillis());
    StampClock.OF_PROCESS.follow(() -> middleMs(System.currentTimeMillis()));
    StampClock.OF_PROCESS.keep(promisedMs);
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

  long middleMs(long ownMs) {
    return middle.timeMs(ownMs, steadyMs());
  }

  /**
   * An answer's delay makes its clock seem behind, which is the safe side for expiry.
   *
   * @return the latest time that another broker has promised, or 0 while each goes by its own
   */
  long ask(long ownMs) {
    List<Long> shifts = new ArrayList<>(List.of(ownMs - steadyMs()));
    long promisedMs = 0;
    for (PeerBroker peer : peers) {
      List<PeerBroker.Clocks> readings = peer.clocks(AgreedClock::steadyMs);
      for (PeerBroker.Clocks its : readings) {
        middle.heard(peer.index(), its.machineMs(), its.askedAtMs(), its.answeredAtMs());
        promisedMs = Math.max(promisedMs, its.promisedMs());
      }
      if (!readings.isEmpty()) {
        PeerBroker.Clocks last = readings.get(readings.size() - 1);
        shifts.add(last.machineMs() - last.answeredAtMs());
      }
    }
    int majority = (peers.size() + 1) / 2 + 1;
    if (shifts.size() >= majority) {
      shifts.sort(Comparator.reverseOrder());
      shiftMs = OptionalLong.of(shifts.get(majority - 1));
    }
    return middle.hasHeardAll() ? promisedMs : 0;
  }

  @Override
  public void close() {
    asker.interrupt();
  }

  private void keepAsking() {
    try {
      while (true) {
        long ownShiftMs = ownShiftMs();
        StampClock.OF_PROCESS.keep(ask(System.currentTimeMillis()));
        long dueMs = steadyMs() + ASK_EVERY.toMillis();
        do {
          Thread.sleep(LOOK_EVERY_MS);
        } while (steadyMs() < dueMs && Math.abs(ownShiftMs() - ownShiftMs) < LOOK_EVERY_MS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private static long ownShiftMs() {
    return System.currentTimeMillis() - steadyMs();
  }

  private static long steadyMs() {
    return System.nanoTime() / 1_000_000;
  }
}
