package takt.platform;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.EventLoop;

/** Tries the metastore's members in turn, without waiting for the slow ones, until one works. */
final class Search {
  private static final Logger LOG = LoggerFactory.getLogger(Search.class);

  /** How long a try has to itself before the next member is tried too. */
  private static final long HEAD_START_MS = 500;

  private static final long PAUSE_STEP_MS = 20;
  private static final long WARNING_GAP_MS = 15_000;

  private final EventLoop loop;
  private final List<HostAndPort> members;
  private final Consumer<HostAndPort> attempt;
  private EventLoop.Timer next = EventLoop.Timer.NONE;
  private boolean searching;
  private int turn;
  private int failures;
  private long nextWarningMs;
  private String lastFailure = "";

  Search(EventLoop loop, List<HostAndPort> members, Consumer<HostAndPort> attempt) {
    this.loop = loop;
    this.members = new ArrayList<>(members);
    this.attempt = attempt;
    Collections.shuffle(this.members);
  }

  void start() {
    if (!searching) {
      searching = true;
      failures = 0;
      lastFailure = "no answer";
      nextWarningMs = loop.millis() + WARNING_GAP_MS;
      tryAfter(0);
    }
  }

  /** A try has failed, so the next need not wait out its head start. */
  void failed(String reason) {
    if (searching) {
      lastFailure = reason;
      long pauseMs = Math.min(HEAD_START_MS, PAUSE_STEP_MS * ++failures);
      tryAfter(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs));
    }
  }

  void found(HostAndPort member) {
    LOG.info("Connected to the metastore at {}", member);
    searching = false;
    next.cancel();
  }

  /** The next search tries this member last. */
  void lost(HostAndPort member, String reason) {
    LOG.info("Lost the metastore at {}: {}", member, reason);
    turn = members.indexOf(member);
  }

  private void tryAfter(long delayMs) {
    next.cancel();
    next = loop.schedule(delayMs, this::tryNext);
  }

  private void tryNext() {
    if (loop.millis() >= nextWarningMs) {
      nextWarningMs = loop.millis() + WARNING_GAP_MS;
      LOG.warn("Still looking for the metastore at {} ({})", members, lastFailure);
    }
    turn = (turn + 1) % members.size();
    tryAfter(HEAD_START_MS);
    attempt.accept(members.get(turn));
  }
}
