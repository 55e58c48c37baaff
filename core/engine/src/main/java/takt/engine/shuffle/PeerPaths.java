package takt.engine.shuffle;

import org.jspecify.annotations.Nullable;
import takt.base.Detour;
import takt.base.Messenger;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.ShuffleTuning;

/** What a worker knows of its paths to another. */
final class PeerPaths {
  final int seat;
  final String address;
  private Detour forFrames = Detour.NONE;
  private Detour forNews = forFrames;

  /** Whether nothing has come directly since the peer missed a frame. */
  private boolean seemsCut;

  private boolean comesByDetour;
  private double usualLagMs;
  private long askedAtMs = Long.MIN_VALUE;
  private long hedgesUntilMs = Long.MIN_VALUE;
  private int tries;
  private int unanswered;
  private long firstAskMs;
  private long lastAskMs;

  PeerPaths(int seat, String address) {
    this.seat = seat;
    this.address = address;
  }

  /** Whether it has not been asked anything lately. */
  boolean isDueForAnAsk(long nowMs) {
    return askedAtMs <= nowMs - FailureTuning.NEEDS_ANSWER_MS;
  }

  void heard() {
    unanswered = 0;
  }

  void delivered(boolean detoured) {
    heard();
    seemsCut &= detoured;
    comesByDetour = detoured;
  }

  /** Whether its last frame came through a third worker, or it has left an ask unanswered. */
  boolean mayBeCut() {
    return comesByDetour || hasMissedAnAsk();
  }

  /**
   * Notes how long a frame kept this worker waiting: usual = max(LAG_DECAY × usual, (usual + lag) /
   * 2). The lag is capped, so that one delay of the whole cluster does not slow the next detour.
   */
  void lagged(long lagMs) {
    usualLagMs =
        Math.max(
            ShuffleTuning.LAG_DECAY * usualLagMs,
            (usualLagMs + Math.min(lagMs, ShuffleTuning.MOST_USUAL_LAG_MS)) / 2);
  }

  /**
   * How much later a frame is than a first ask needs: some time, plus 1.25 × the usual lag, since a
   * peer that is merely slow lags about as much each time.
   */
  long overdueMs(long lagMs, long firstAskMs) {
    return lagMs - firstAskMs - (long) (1.25 * usualLagMs);
  }

  /** Notes that it has asked for a frame, and so wants this worker's next ones too. */
  void hedges(long untilMs) {
    hedgesUntilMs = Math.max(hedgesUntilMs, untilMs);
  }

  /** Notes that the usual way serves it again. */
  void hasEnough() {
    hedgesUntilMs = Long.MIN_VALUE;
    forFrames = Detour.NONE;
    seemsCut = false;
  }

  boolean isHedging(long nowMs) {
    return nowMs < hedgesUntilMs;
  }

  /** Whether to ask for a frame. The pauses between asks start at QUICK_ASK_MS, and then double. */
  boolean isWorthAsking(long overdueMs, long nowMs) {
    return overdueMs >= 0
        && askedAtMs <= nowMs - Math.max(ShuffleTuning.QUICK_ASK_MS, overdueMs / 2);
  }

  /** Counts an ask, and returns how many there have been. */
  int asked(long nowMs) {
    askedAtMs = nowMs;
    return ++tries;
  }

  /**
   * Counts an ask that needs an answer, and returns whether the peer now counts as silent. That
   * takes a number of asks as well as time, so that this worker's own pause blames nobody.
   */
  boolean askedAndIsSilent(long nowMs) {
    if (unanswered == 0) {
      firstAskMs = nowMs;
    }
    if (unanswered == 0
        || nowMs - lastAskMs
            >= FailureTuning.PEER_SILENT_MS / (2 * FailureTuning.PEER_SILENT_ASKS)) {
      unanswered++;
      lastAskMs = nowMs;
    }
    return unanswered >= FailureTuning.PEER_SILENT_ASKS
        && nowMs - firstAskMs >= FailureTuning.PEER_SILENT_MS;
  }

  boolean hasMissedAnAsk() {
    return unanswered > 1;
  }

  /**
   * Whether the next ask should go directly. Every third does, so at least one has before the peer
   * counts as silent.
   */
  boolean isDirectTurn() {
    return unanswered % 3 == 1;
  }

  /**
   * Notes that the peer has asked for a frame through a detour. The next frames then go both ways,
   * for at least a second and until something comes directly. An ask for news may only mean that
   * there is none, so after that only news goes both ways.
   */
  void missed(long key, Messenger.Route way, long nowMs) {
    if (way.via() == null) {
      return;
    }
    if (key == FrameKeys.NEWS) {
      forNews = new Detour(way, nowMs + ShuffleTuning.NEWS_BOTH_WAYS_MS);
    } else {
      forFrames = new Detour(way, nowMs + ShuffleTuning.BOTH_WAYS_MS);
      seemsCut = true;
    }
  }

  Messenger.@Nullable Route detour(long key, long nowMs) {
    Messenger.Route way = seemsCut ? forFrames.route() : forFrames.at(nowMs);
    return way == null && key == FrameKeys.NEWS ? forNews.at(nowMs) : way;
  }
}
