package takt.engine.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.Added;
import takt.base.EventLoop;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.Protocol;
import takt.base.World;
import takt.engine.meta.ClockJumps;
import takt.engine.policy.ClockTuning;

/**
 * The leading coordinator's time, as this node estimates it. Batches close, and commits are
 * stamped, by this clock, so machines whose own clocks differ still tick together. It runs on the
 * monotonic clock, so a jump of the machine's time does not move it, and a new leader goes on from
 * the old one's time. One that has no predecessor's time asks the other nodes for theirs first.
 */
public final class ClusterClock {
  private static final int SAMPLES = 6;
  private static final long QUICK_MS = 150;

  /**
   * Every batch waits for the worker whose clock is the latest, and a busy one seldom asks well.
   */
  private static final long STEADY_MS = 5_000;

  private static final long LEADERS_STEADY_MS = 30_000;
  private static final long UNCONFIRMED_MS = 1000;

  /** While every recent answer took longer, the clock may be that far behind. */
  private static final long SLOW_ANSWER_MICROS = 100_000;

  private static final long SLEW_MICROS = 1000;
  private static final long DRIFT_MICROS = 10_000;
  private static final long UNCONFIRMED = Long.MAX_VALUE;

  /**
   * Asks the leader for the time. {@code asker} is random for each process, so that an answer to an
   * earlier process, whose monotonic clock had another origin, is ignored.
   */
  @Message(tag = 124)
  record TimeAsked(long asker, long sentMicros) {}

  /**
   * @param timeline names the {@link #set} from which the leader's time has run on
   */
  @Message(tag = 125)
  record TimeIs(
      long asker,
      long sentMicros,
      long clusterMicros,
      long aheadMs,
      ClockJumps jumps,
      boolean isGuess,
      long timeline) {}

  /** Asks any node what its clocks say. */
  @Message(tag = 500)
  public record ClocksAsked(long asker, long sentMs) {}

  /**
   * @param isSet whether {@code clusterMs} is a leader's time, and not only the machine's own
   * @param protocol as in a {@link Heartbeat}. Coordinators send none, and every release answers
   *     this.
   */
  @Message(tag = 501)
  public record ClocksAre(
      ClocksAsked question,
      long machineMs,
      long clusterMs,
      boolean isSet,
      @Added(5) int protocol) {}

  /**
   * What an answer proves. The leader read its clock at some point of the round trip, and a pause
   * puts that point at either end.
   *
   * @param leastMicros the offset if it was read at the very end
   */
  private record Sample(long roundTripMicros, long leastMicros) {
    long mostMicros() {
      return leastMicros + roundTripMicros;
    }

    /**
     * Moves an offset only as far as it is proven wrong. One that is ahead by more than a drift is
     * no guide, and becomes the least, since a clock that is ahead closes batches early.
     *
     * @param isGuide whether the offset comes from answers of this timeline. If not, it is enough
     *     that it may be ahead.
     */
    long correct(long offsetMicros, boolean isGuide) {
      return offsetMicros > (isGuide ? mostMicros() : leastMicros) + DRIFT_MICROS
          ? leastMicros
          : Math.max(leastMicros, Math.min(mostMicros(), offsetMicros));
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final long asker;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private boolean isSet;
  private boolean isGuess;
  private long timeline;
  private volatile ClockJumps jumps = ClockJumps.NONE;
  private volatile long offsetMicros;

  /** How far this clock is ahead of most machines'. */
  private volatile long aheadMs = UNCONFIRMED;

  private @Nullable String leader;
  private long leaderEpoch;
  private EventLoop.Timer next = EventLoop.Timer.NONE;

  public ClusterClock(World world, Messenger messenger) {
    loop = world.loop();
    asker = world.random().nextLong();
    this.messenger = messenger;
    offsetMicros = loop.wallMicros() - localMicros();
    messenger.on(
        TimeAsked.class,
        (from, m) -> {
          if (isSet) {
            messenger.send(
                from,
                new TimeIs(
                    m.asker(), m.sentMicros(), micros(), aheadMs, jumpsByNow(), isGuess, timeline));
          }
        });
    messenger.on(
        ClocksAsked.class,
        (from, m) ->
            messenger.send(
                from,
                new ClocksAre(m, loop.wallMicros() / 1000, millis(), isSet, Protocol.VERSION)));
    messenger.on(TimeIs.class, this::onAnswer);
  }

  /** Unix time. May be called on any thread. */
  public long millis() {
    return Math.floorDiv(micros(), 1000);
  }

  public long micros() {
    return localMicros() + offsetMicros;
  }

  /** What this clock, as it is set now, showed at a time of the loop's. */
  public long millisAt(long loopMs) {
    return loopMs + Math.floorDiv(offsetMicros, 1000);
  }

  /** The latest stamp that any node can have made by now, unless the time has been set back. */
  public long latestStampMs() {
    return millis() + ClockTuning.AGREEING_MS;
  }

  /** Whether most nodes have said what time their machines have. */
  public boolean isConfirmed() {
    return aheadMs != UNCONFIRMED;
  }

  /**
   * What was stamped before this is older than an age, both by this clock without its jumps and by
   * those of most machines. It is very early if that is not known. Whatever is deleted for its age
   * goes by this.
   */
  public long expiredBefore(long ageMs) {
    long ahead = aheadMs;
    if (ahead == UNCONFIRMED) {
      return 0;
    }
    long nowMs = millis();
    return Math.min(nowMs - ahead - ageMs, jumpsByNow().stampOlderThan(ageMs, nowMs));
  }

  /** Takes the jumps that the lease has. */
  public void learn(ClockJumps stored) {
    jumps = stored;
  }

  /** The jumps for the next write of the lease. */
  public ClockJumps jumpsToStore() {
    return isSet ? jumpsByNow().watchedAt(millis()) : jumps;
  }

  /** Whether the time was set before most machines had told theirs, and may yet be corrected. */
  public boolean isGuess() {
    return isGuess;
  }

  public boolean isLeading() {
    return messenger.address().equals(leader);
  }

  public boolean isSet() {
    return isSet;
  }

  /** Sets a clock that no leader has set, or a leader's that was a guess. */
  public void set(long unixMs, boolean guess) {
    isGuess = guess;
    timeline = asker + localMicros();
    long now = offsetMicros;
    offsetMicros = now + 1000 * (unixMs - millis());
    becomeSet();
  }

  /** Notes the time that most machines' clocks have reached by now. */
  public void confirm(long reachedMs) {
    aheadMs = Math.max(0, millis() - reachedMs);
  }

  /** Runs a task once a leader has answered. Until then this clock is only the machine's own. */
  public void whenSet(Runnable task) {
    if (isSet) {
      task.run();
    } else {
      waiting.add(task);
    }
  }

  /**
   * Takes the time from this address, which may be the node's own. Each epoch begins anew, since a
   * leader that has restarted may have another time.
   */
  public void follow(String address, long epoch) {
    if (epoch != leaderEpoch) {
      leaderEpoch = epoch;
      leader = address;
      if (isLeading()) {
        shedLag();
      }
      samples.clear();
      next.cancel();
      tick(address, 0);
    }
  }

  /**
   * A follower takes the earliest time that its answers allow, and as a leader it would pass that
   * lag on for good. So it goes ahead to its machine's time, if the answers allow that too.
   */
  private void shedLag() {
    long wall = loop.wallMicros() - localMicros();
    if (!samples.isEmpty()
        && samples.stream().allMatch(sample -> wall <= sample.mostMicros() + DRIFT_MICROS)) {
      long now = offsetMicros;
      offsetMicros = Math.max(now, wall);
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
    boolean rough =
        !samples.isEmpty()
            && samples.stream().allMatch(sample -> sample.roundTripMicros() > SLOW_ANSWER_MICROS);
    long usualMs = isLeading() ? LEADERS_STEADY_MS : STEADY_MS;
    long steadyMs = isConfirmed() && !isGuess && !rough ? usualMs : UNCONFIRMED_MS;
    next = loop.schedule(settling ? QUICK_MS : steadyMs, () -> tick(address, count + 1));
  }

  /** Each answer bounds the offset from both sides, so the error is that of the quickest ways. */
  private void onAnswer(Messenger.Route from, TimeIs answer) {
    if (answer.asker() != asker || !from.address().equals(leader)) {
      return;
    }
    long roundTrip = localMicros() - answer.sentMicros();
    jumps = answer.jumps(); // Before the time moves, since other threads read both.
    boolean isGuide = isSet && timeline == answer.timeline();
    if (!isGuide) {
      samples.clear();
      timeline = answer.timeline();
    }
    Sample sample = new Sample(roundTrip, answer.clusterMicros() - answer.sentMicros() - roundTrip);
    samples.add(sample);
    if (samples.size() > SAMPLES) {
      samples.remove();
    }
    offsetMicros = sample.correct(offsetMicros, isGuide);
    aheadMs = answer.aheadMs();
    isGuess = answer.isGuess();
    becomeSet();
  }

  private ClockJumps jumpsByNow() {
    return jumps.until(millis(), ClockTuning.TOLERATED_MS);
  }

  private void becomeSet() {
    isSet = true;
    waiting.forEach(Runnable::run);
    waiting.clear();
  }

  private long localMicros() {
    return Math.floorDiv(loop.nanos(), 1000);
  }
}
