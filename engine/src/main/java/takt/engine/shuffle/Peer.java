package takt.engine.shuffle;

import org.jspecify.annotations.Nullable;
import takt.base.Post;

/** What a worker knows of its paths to another. */
final class Peer {
  private static final long SILENT_MS = 550;
  private static final int SILENT_ASKS = 4;
  private static final long BOTH_WAYS_MS = 1000;

  /** News is small, and its loss is noticed late. */
  private static final long NEWS_BOTH_WAYS_MS = 10_000;

  private record Detour(Post.@Nullable Route way, long untilMs) {}

  final String address;
  private Detour forFrames = new Detour(null, 0);
  private Detour forNews = forFrames;
  private int unanswered;
  private long firstAskMs;
  private long lastAskMs;

  Peer(String address) {
    this.address = address;
  }

  void heard() {
    unanswered = 0;
  }

  /**
   * Counts an ask that needs an answer. Asks are counted, not only time, so that this worker's own
   * pause blames nobody.
   */
  boolean askedAndIsSilent(long nowMs) {
    if (unanswered == 0) {
      firstAskMs = nowMs;
    }
    if (unanswered == 0 || nowMs - lastAskMs >= SILENT_MS / (2 * SILENT_ASKS)) {
      unanswered++;
      lastAskMs = nowMs;
    }
    return unanswered >= SILENT_ASKS && nowMs - firstAskMs >= SILENT_MS;
  }

  /** Whether the next ask should go directly. One has, by the time the peer counts as silent. */
  boolean isDirectTurn() {
    return unanswered % 3 == 1;
  }

  /**
   * The peer has missed a frame, so the next ones go this way too. An ask for news may only mean
   * that there is none, so it doubles nothing but news.
   */
  void missed(long key, Post.Route way, long nowMs) {
    if (way.via() == null) {
      return;
    }
    if (key == Keys.NEWS) {
      forNews = new Detour(way, nowMs + NEWS_BOTH_WAYS_MS);
    } else {
      forFrames = new Detour(way, nowMs + BOTH_WAYS_MS);
    }
  }

  Post.@Nullable Route detour(long key, long nowMs) {
    Detour detour = key == Keys.NEWS && nowMs >= forFrames.untilMs() ? forNews : forFrames;
    return nowMs < detour.untilMs() ? detour.way() : null;
  }
}
