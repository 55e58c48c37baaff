package takt.engine.shuffle;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger;
import takt.engine.meta.Scope;
import takt.engine.policy.ShuffleTuning;

/** The frames that a worker has sent, which it keeps in case they are asked for again. */
final class FrameOutbox {
  private final class Sent {
    final ShuffleFrame frame;

    /** What is sent in place of a large frame. */
    final LargeFrame.@Nullable Offer offer;

    long patienceMs;
    long atMs;
    boolean detoured;

    Sent(ShuffleFrame frame, long nowMs) {
      this.frame = frame;
      boolean isLarge = ShuffleBuffers.sizeBytes(frame.shuffleBuffers()) > wholeBytes;
      offer = isLarge ? LargeFrame.Offer.of(frame, wholeBytes) : null;
      patienceMs = ShuffleTuning.WAY_MS + sizeBytes() / ShuffleTuning.SLOW_LINK_BYTES_A_MS;
      atMs = nowMs;
    }

    Record message(boolean isDetour) {
      if (offer != null) {
        return offer;
      }
      return isDetour ? frame.forDetour() : frame;
    }

    /** Of its {@link #message}. */
    long sizeBytes() {
      return bytesOf(offer == null ? frame : offer.head());
    }

    /**
     * Whether an ask shows that this frame was lost. An ask sent soon after the frame may have
     * crossed it. That test compares two clocks, so it is waived once the frame is old.
     */
    boolean isMissedBy(ShuffleFrame.Ask ask, long nowMs) {
      return nowMs - atMs >= patienceMs
          && (ask.atMs() - frame.sentAtMs() >= ShuffleTuning.WAY_MS
              || nowMs - atMs >= ShuffleTuning.STALL_MS);
    }
  }

  private final Scope scope;
  private final Messenger messenger;
  private final PeerPaths[] peers;
  private final int wholeBytes;
  private final NavigableMap<Long, Map<Integer, Sent>> sent = new TreeMap<>();

  FrameOutbox(Scope scope, Messenger messenger, PeerPaths[] peers, int wholeBytes) {
    this.wholeBytes = wholeBytes;
    this.scope = scope;
    this.messenger = messenger;
    this.peers = peers;
  }

  /**
   * Sends again what was asked for and has had time to arrive, the way the ask came.
   *
   * @return whether that was anything but news
   */
  boolean resend(Messenger.Route way, ShuffleFrame.Ask ask) {
    long nowMs = scope.millis();
    long firstMissed = Long.MAX_VALUE;
    for (long key : ask.keys()) {
      Sent old = sent.getOrDefault(key, Map.of()).get(ask.asker());
      if (old != null && old.isMissedBy(ask, nowMs)) {
        sendAgain(old, way, nowMs);
        peers[ask.asker()].missed(key, way, nowMs);
        firstMissed = key == FrameKeys.NEWS ? firstMissed : Math.min(firstMissed, key);
      }
    }
    if (way.via() != null && firstMissed < FrameKeys.FIRST_CHECKPOINT) {
      // Later frames on the same link are stuck too, so they are resent now, without waiting to be
      // asked for.
      for (Map<Integer, Sent> later :
          sent.subMap(firstMissed, FrameKeys.FIRST_CHECKPOINT).values()) {
        Sent old = later.get(ask.asker());
        if (old != null && !old.detoured && old.sizeBytes() <= ShuffleTuning.BOTH_WAYS_BYTES) {
          sendAgain(old, way, nowMs);
        }
      }
    }
    return firstMissed < Long.MAX_VALUE;
  }

  void sendPiece(Messenger.Route way, LargeFrame.Pull pull) {
    Sent old = sent.getOrDefault(pull.key(), Map.of()).get(pull.asker());
    if (old != null && old.offer != null) {
      messenger.send(way, old.offer.cut(old.frame, pull.index()));
    }
  }

  private void sendAgain(Sent old, Messenger.Route way, long nowMs) {
    old.atMs = nowMs;
    old.detoured |= way.via() != null;
    if (old.sizeBytes() > ShuffleTuning.BOTH_WAYS_BYTES) {
      old.patienceMs = Math.min(2 * old.patienceMs, Math.max(old.patienceMs, 2000));
    }
    messenger.send(way, old.message(way.via() != null));
  }

  void forget(long firstKey, long lastKey) {
    sent.subMap(firstKey, true, lastKey, true).clear();
  }

  private long bytesOf(ShuffleFrame frame) {
    return frame.body().length
        + ShuffleBuffers.sizeBytes(frame.shuffleBuffers()) * scope.world().recordScale();
  }

  void send(int rank, ShuffleFrame frame) {
    long nowMs = scope.millis();
    Sent first = new Sent(frame, nowMs);
    sent.computeIfAbsent(frame.key(), key -> new HashMap<>()).put(rank, first);
    messenger.send(peers[rank].address, first.message(false));
    Messenger.Route detour = peers[rank].detour(frame.key(), nowMs);
    if (detour != null && first.sizeBytes() <= ShuffleTuning.BOTH_WAYS_BYTES) {
      sendAgain(first, detour, nowMs);
    }
  }
}
