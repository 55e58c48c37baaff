package takt.engine.shuffle;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.engine.log.Holdup;

/** The frames that have come for one key, and when to ask for the rest. */
final class Wait {
  private static final long FIRST_ASK_MS = 25;
  private static final long SLOW_ASK_MS = 200;
  private static final long CHECKPOINT_ASK_MS = 1000;

  final long key;
  final Map<Integer, Frame> frames = new TreeMap<>();
  Holdup slowest = Holdup.NONE;
  int[] senders = new int[0];
  @Nullable Consumer<Mail.Arrived> done;
  int tries;
  private long sinceMs;
  private long askAtMs;

  Wait(long key) {
    this.key = key;
  }

  void open(int[] from, long nowMs, Consumer<Mail.Arrived> whenDone) {
    senders = from;
    done = whenDone;
    sinceMs = nowMs;
    askAtMs =
        nowMs
            + (key == Keys.NEWS ? SLOW_ASK_MS : isCheckpoint() ? CHECKPOINT_ASK_MS : FIRST_ASK_MS);
  }

  long waitedMs(long nowMs) {
    return nowMs - sinceMs;
  }

  /**
   * Whether to ask now. A few missing frames point to a stalled link, which a detour helps. When
   * most are missing they are likely not made yet, and asking would only take time from whoever is
   * late. Later asks fall on shared ticks, so that one message carries those of many waits.
   */
  boolean takeTurnToAsk(long nowMs) {
    long waitedMs = waitedMs(nowMs);
    boolean fewMissing = senders.length - frames.size() <= Math.max(2, senders.length / 4);
    if (nowMs < askAtMs || (!fewMissing && waitedMs < SLOW_ASK_MS / 2)) {
      return false;
    }
    tries++;
    long pauseMs = isCheckpoint() ? CHECKPOINT_ASK_MS : SLOW_ASK_MS;
    askAtMs =
        waitedMs < SLOW_ASK_MS ? nowMs + waitedMs : (Math.floorDiv(nowMs, pauseMs) + 1) * pauseMs;
    return true;
  }

  private boolean isCheckpoint() {
    return key >= Keys.FIRST_CHECKPOINT;
  }
}
