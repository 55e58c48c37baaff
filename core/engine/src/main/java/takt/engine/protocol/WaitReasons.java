package takt.engine.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.base.EventLoop;
import takt.engine.meta.StandstillMessages;

/**
 * What the parts of one node are waiting for. A part sets its reason under a topic of its own, as
 * often as it likes, and clears it once it makes progress. Users see only the reasons that last.
 * Thread-safe.
 */
public final class WaitReasons {
  /** A shorter wait is part of normal work. */
  public static final long LASTING_MS = StandstillMessages.LASTING_MS;

  /** An exception's message may be of any length, and these texts travel in every heartbeat. */
  private static final int MAX_CHARS = 600;

  private record Key(long job, String topic) {}

  private final EventLoop loop;
  private final ClusterClock clock;

  /** Their times are by the loop, since the cluster's clock may be set back during a wait. */
  private final Map<Key, WaitReason> open =
      new TreeMap<>(Comparator.comparingLong(Key::job).thenComparing(Key::topic));

  public WaitReasons(EventLoop loop, ClusterClock clock) {
    this.loop = loop;
    this.clock = clock;
  }

  /** Says why a job waits. Its time runs from the topic's first reason since it was cleared. */
  public void waitsFor(long job, String topic, String what, String remedy) {
    set(new Key(job, topic), what, remedy, false);
  }

  /**
   * Says that this worker cannot use an outside system. If most others can, the job goes on without
   * this worker, at least until the topic is cleared.
   */
  public void cannotReach(long job, String topic, String what, String remedy) {
    set(new Key(job, topic), what, remedy, true);
  }

  public synchronized void clear(long job, String topic) {
    open.remove(new Key(job, topic));
  }

  public synchronized void clearAll(long job) {
    open.keySet().removeIf(key -> key.job() == job);
  }

  public synchronized List<WaitReason> lasting() {
    long latestMs = loop.millis() - LASTING_MS;
    return open.values().stream()
        .filter(reason -> reason.sinceMs() <= latestMs)
        .map(reason -> reason.since(clock.millisAt(reason.sinceMs())))
        .toList();
  }

  private synchronized void set(Key key, String what, String remedy, boolean othersMayServe) {
    WaitReason earlier = open.get(key);
    long sinceMs = earlier == null ? loop.millis() : earlier.sinceMs();
    String brief = what.length() <= MAX_CHARS ? what : what.substring(0, MAX_CHARS) + "...";
    open.put(key, new WaitReason(key.job(), brief, remedy, sinceMs, othersMayServe));
  }
}
