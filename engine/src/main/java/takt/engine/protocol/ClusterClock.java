package takt.engine.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.World;

/**
 * The leading coordinator's time, as this node estimates it. Batches close, and commits are
 * stamped, by this clock, so machines whose own clocks differ still tick together. It runs on the
 * monotonic clock, so a jump of the machine's time does not move it, and a new leader goes on from
 * the old one's time.
 */
public final class ClusterClock {
  private static final int SAMPLES = 6;
  private static final long QUICK_MS = 150;
  private static final long STEADY_MS = 30_000;
  private static final long SLEW_MICROS = 1000;

  /**
   * Asks the leader for the time. {@code asker} is random for each process, so that an answer to an
   * earlier process, whose monotonic clock had another origin, is ignored.
   */
  @Message(tag = 124)
  record TimeAsked(long asker, long sentMicros) {}

  @Message(tag = 125)
  record TimeIs(long asker, long sentMicros, long clusterMicros) {}

  private record Sample(long roundTripMicros, long offsetMicros) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final long asker;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private boolean isSet;
  private volatile long offsetMicros;
  private @Nullable String leader;
  private EventLoop.Timer next = EventLoop.Timer.NONE;

  public ClusterClock(World world, Messenger messenger) {
    loop = world.loop();
    asker = world.random().nextLong();
    this.messenger = messenger;
    offsetMicros = loop.wallMicros() - localMicros();
    messenger.on(
        TimeAsked.class,
        (from, m) -> messenger.send(from, new TimeIs(m.asker(), m.sentMicros(), micros())));
    messenger.on(TimeIs.class, this::onAnswer);
  }

  /** Unix time. May be called on any thread. */
  public long millis() {
    return Math.floorDiv(micros(), 1000);
  }

  public long micros() {
    return localMicros() + offsetMicros;
  }

  /** Runs a task once a leader has answered. Until then this clock is only the machine's own. */
  public void whenSet(Runnable task) {
    if (isSet) {
      task.run();
    } else {
      waiting.add(task);
    }
  }

  /** Takes the time from this address, which may be the node's own. */
  public void follow(String address) {
    if (!address.equals(leader)) {
      leader = address;
      samples.clear();
      next.cancel();
      tick(address, 0);
    }
  }

  private void tick(String address, int count) {
    if (address.equals(messenger.address())) {
      long now = offsetMicros;
      long wall = loop.wallMicros() - localMicros();
      offsetMicros = Math.max(now - SLEW_MICROS, Math.min(now + SLEW_MICROS, wall));
    } else {
      messenger.send(address, new TimeAsked(asker, localMicros()));
    }
    // Until the first answer this is the machine's own time, which may be anything.
    boolean unanswered = samples.isEmpty() && !address.equals(messenger.address());
    boolean settling = unanswered || (samples.size() < SAMPLES && count < 4 * SAMPLES);
    next = loop.schedule(settling ? QUICK_MS : STEADY_MS, () -> tick(address, count + 1));
  }

  /**
   * Sets the clock by the recent answer with the shortest round trip, which has the smallest error.
   */
  private void onAnswer(Messenger.Route from, TimeIs answer) {
    if (answer.asker() != asker || !from.address().equals(leader)) {
      return;
    }
    long roundTrip = localMicros() - answer.sentMicros();
    samples.add(
        new Sample(roundTrip, answer.clusterMicros() - answer.sentMicros() - roundTrip / 2));
    if (samples.size() > SAMPLES) {
      samples.remove();
    }
    Sample best = Collections.min(samples, Comparator.comparingLong(Sample::roundTripMicros));
    // An answer is uncertain by half its round trip, so a smaller difference is not corrected.
    if (Math.abs(best.offsetMicros() - offsetMicros) > best.roundTripMicros() / 2) {
      offsetMicros = best.offsetMicros();
    }
    isSet = true;
    waiting.forEach(Runnable::run);
    waiting.clear();
  }

  private long localMicros() {
    return Math.floorDiv(loop.nanos(), 1000);
  }
}
