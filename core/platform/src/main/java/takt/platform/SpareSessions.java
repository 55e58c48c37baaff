package takt.platform;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.platform.MetastoreMessages.Changed;
import takt.platform.MetastoreMessages.EndWatch;
import takt.platform.MetastoreMessages.Hello;
import takt.platform.MetastoreMessages.Ping;
import takt.platform.MetastoreMessages.StartWatch;

/**
 * The members beside the one in session, ready to take over when that one or its link is late: it
 * leaves a call unanswered, or keeps quiet about a change that a spare has reported.
 *
 * <p>The spares are then asked to write through a quorum. The first to have done so takes over,
 * unless the late member has answered since they were asked. So it has all that any answer showed,
 * and a metastore that is slow as a whole causes no move.
 *
 * <p>Only a node that calls steadily has spares, such as a committer or a reader. Hundreds of
 * workers that all read at one moment are late because of each other, and must not add to the load.
 */
final class SpareSessions {
  /** How much longer than usual a member may take. */
  private static final long PATIENCE_MS = 15;

  /** Members that waited for the same fsync answer at nearly the same time. */
  private static final long GRACE_MS = 5;

  /** A tick with calls raises the activity by this, and one without lowers it by 1. */
  private static final int ACTIVITY_STEP = 3;

  private static final int STEADY_ACTIVITY = 3 * ACTIVITY_STEP;
  private static final int MOST_ACTIVITY = 3 * STEADY_ACTIVITY;
  private static final long NEVER = Long.MAX_VALUE;
  private static final long NO_QUESTION = -1;

  private final EventLoop loop;
  private final Messenger messenger;
  private final List<String> members;
  private final LongSupplier numbers;
  private final Consumer<String> takeOver;
  private final Set<String> paths = new LinkedHashSet<>();

  /** The spares that have a link, and all the watches. */
  private final Set<String> ready = new HashSet<>();

  private List<String> spares = List.of();
  private EventLoop.Timer timer = EventLoop.Timer.NONE;
  private long question = NO_QUESTION;
  private boolean called;
  private int activity;

  /** Settles where about nine waits in ten are shorter. */
  private double usualMs;

  private long waitingSinceMs = NEVER;
  private long behindSinceMs = NEVER;
  private long sessionZxid;
  private long sparesZxid;

  /**
   * @param numbers gives a number that no other {@link Hello} has
   */
  SpareSessions(
      EventLoop loop,
      Messenger messenger,
      List<HostAndPort> members,
      LongSupplier numbers,
      Consumer<String> takeOver) {
    this.loop = loop;
    this.messenger = messenger;
    this.members = members.stream().map(HostAndPort::toString).toList();
    this.numbers = numbers;
    this.takeOver = takeOver;
  }

  void sessionBegan(String member) {
    sessionEnded();
    spares = members.stream().filter(other -> !other.equals(member)).toList();
    sessionZxid = sparesZxid;
  }

  void sessionEnded() {
    spares = List.of();
    paths.clear();
    ready.clear();
    waitingSinceMs = NEVER;
    behindSinceMs = NEVER;
    startOver();
  }

  /** Called a few times a second during a session. */
  void tick() {
    activity = Math.max(0, Math.min(MOST_ACTIVITY, activity + (called ? ACTIVITY_STEP : -1)));
    called = false;
    for (String spare : spares) {
      if (activity >= STEADY_ACTIVITY && ready.add(spare)) {
        messenger.send(spare, new Ping());
        paths.forEach(path -> messenger.send(spare, new StartWatch(path)));
      }
    }
  }

  void broken(String member) {
    ready.remove(member);
  }

  void watch(String path) {
    paths.add(path);
    ready.clear();
  }

  /** A spare's watch is ended when it next fires. */
  void unwatch(String path) {
    paths.remove(path);
  }

  void called() {
    called = true;
    if (waitingSinceMs == NEVER) {
      waitingSinceMs = loop.millis();
      if (behindSinceMs == NEVER) {
        startOver();
      }
    }
  }

  void answered(boolean moreAwaited) {
    double stepMs = 1 + usualMs / 8;
    usualMs += loop.millis() - waitingSinceMs > usualMs ? stepMs : -stepMs / 8;
    waitingSinceMs = moreAwaited ? loop.millis() : NEVER;
    startOver();
  }

  /** Hears of a change from any member. */
  void changed(String member, Changed change) {
    if (!spares.contains(member)) {
      if (change.zxid() > sessionZxid) {
        sessionZxid = change.zxid();
        behindSinceMs = sessionZxid < sparesZxid ? loop.millis() : NEVER;
        startOver();
      }
    } else if (!paths.contains(change.path())) {
      messenger.send(member, new EndWatch(change.path()));
    } else {
      sparesZxid = Math.max(sparesZxid, change.zxid());
      if (sessionZxid < sparesZxid && behindSinceMs == NEVER) {
        behindSinceMs = loop.millis();
        if (waitingSinceMs == NEVER) {
          startOver();
        }
      }
    }
  }

  void welcomed(String member, long number) {
    if (number == question) {
      question = NO_QUESTION;
      timer = loop.schedule(GRACE_MS, () -> takeOver.accept(member));
    }
  }

  /** Disregards what the spares were asked so far. */
  private void startOver() {
    question = NO_QUESTION;
    timer.cancel();
    long sinceMs = Math.min(waitingSinceMs, behindSinceMs);
    if (sinceMs != NEVER && activity >= STEADY_ACTIVITY) {
      long dueMs = sinceMs + (long) usualMs + PATIENCE_MS;
      timer = loop.schedule(Math.max(0, dueMs - loop.millis()), this::ask);
    }
  }

  private void ask() {
    question = numbers.getAsLong();
    spares.forEach(spare -> messenger.send(spare, new Hello(question)));
  }
}
