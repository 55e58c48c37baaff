package takt.engine.shuffle;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger;
import takt.engine.meta.Scope;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.Members;

/**
 * The frames that a worker has made, which it keeps in case they are asked for. With pairs, a
 * commit does not show that all members have had a batch's frames. So those of committed batches
 * stay on in a <em>ring</em>, from which a late member catches up. The oldest go when that is full.
 */
final class FrameOutbox {
  /** A frame for one place. */
  private final class Made {
    final ShuffleFrame frame;

    /** What is sent in place of a large frame. */
    final LargeFrame.@Nullable Offer offer;

    /** Of its {@link #message}. */
    final long sizeBytes;

    /** By the side of its receiver. */
    final @Nullable Sent[] sent = new Sent[Members.SIDES];

    Made(ShuffleFrame frame) {
      this.frame = frame;
      long bufferBytes = ShuffleBuffers.sizeBytes(frame.shuffleBuffers());
      offer = bufferBytes > wholeBytes ? LargeFrame.Offer.of(frame, wholeBytes) : null;
      sizeBytes =
          frame.body().length + (offer == null ? bufferBytes * scope.world().recordScale() : 0);
    }

    Record message(boolean isDetour) {
      if (offer != null) {
        return offer;
      }
      return isDetour ? frame.forDetour() : frame;
    }

    @Nullable Sent to(PeerPaths peer, int side) {
      Sent its = sent[side];
      return its != null && its.peer.equals(peer) ? its : null;
    }
  }

  /** Its last copy for one member. */
  private static final class Sent {
    final PeerPaths peer;
    long patienceMs;
    long atMs;
    boolean detoured;

    Sent(PeerPaths peer, long sizeBytes, long nowMs) {
      this.peer = peer;
      patienceMs = ShuffleTuning.WAY_MS + sizeBytes / ShuffleTuning.SLOW_LINK_BYTES_A_MS;
      atMs = nowMs;
    }

    /**
     * Whether an ask shows that this frame was lost. An ask sent soon after the frame may have
     * crossed it. That test compares two clocks, so it is waived once the frame is old.
     */
    boolean isMissedBy(ShuffleFrame.Ask ask, ShuffleFrame frame, long nowMs) {
      return nowMs - atMs >= patienceMs
          && (ask.atMs() - frame.sentAtMs() >= ShuffleTuning.WAY_MS
              || nowMs - atMs >= ShuffleTuning.STALL_MS);
    }
  }

  private final Scope scope;
  private final Messenger messenger;
  private final Peers peers;
  private final int wholeBytes;
  private final long ringBytes;

  /** By their last key, and their receiver's rank. */
  private final NavigableMap<Long, Map<Integer, Made>> made = new TreeMap<>();

  /** By {@link FrameKeys#pointOf}, the last keys of the frames for ranges. */
  private final Map<Integer, NavigableSet<Long>> ranges = new HashMap<>();

  /** The ring has the frames up to this key. */
  private long ringThrough = -1;

  private long bytesInRing;

  /**
   * @param ringBytes 0 for no ring
   */
  FrameOutbox(Scope scope, Messenger messenger, Peers peers, int wholeBytes, long ringBytes) {
    this.wholeBytes = wholeBytes;
    this.scope = scope;
    this.messenger = messenger;
    this.peers = peers;
    this.ringBytes = ringBytes;
  }

  /**
   * Keeps a frame, and retains its shuffle buffers.
   *
   * @param isWanted false if it is to be sent only to those who ask
   */
  void send(int rank, ShuffleFrame frame, boolean isWanted, Reach reach) {
    Made fresh = new Made(frame);
    ShuffleBuffers.retain(frame.shuffleBuffers());
    Made old = made.computeIfAbsent(frame.lastKey(), key -> new HashMap<>()).put(rank, fresh);
    if (old != null) {
      ShuffleBuffers.release(old.frame.shuffleBuffers());
    }
    if (frame.isOfRange()) {
      ranges
          .computeIfAbsent(FrameKeys.pointOf(frame.key()), point -> new TreeSet<>())
          .add(frame.lastKey());
    }
    long nowMs = scope.millis();
    boolean fitsRelay = frame.isOfRange() && fresh.offer == null;
    for (int turn = 0; isWanted && turn < Members.SIDES; turn++) {
      int side = turn ^ peers.members.side();
      PeerPaths peer = peers.at(rank, side);
      if (peer != null
          && peers.reaches(reach, rank, side)
          && peers.sendsUnasked(frame.key(), fitsRelay, rank, side, peer, nowMs)) {
        Sent first = sendFirst(fresh, peer, side, Messenger.Route.to(peer.address), nowMs);
        Messenger.Route detour = peer.detour(frame.key(), nowMs);
        if (detour != null && fresh.sizeBytes <= ShuffleTuning.BOTH_WAYS_BYTES) {
          sendAgain(fresh, first, detour, nowMs);
        }
      }
    }
  }

  /**
   * Sends what was asked for, unless it has had no time to arrive, the way the ask came.
   *
   * @param committedKey one that asks for no later frames is late, and nothing waits for it
   * @return whether it sent anything but news again
   */
  boolean resend(Messenger.Route way, ShuffleFrame.Ask ask, long committedKey) {
    PeerPaths peer = peers.of(ask.askerSeat());
    if (peer == null) {
      return false;
    }
    int side = peers.members.seatAt(ask.asker(), 1) == ask.askerSeat() ? 1 : 0;
    long nowMs = scope.millis();
    long firstMissed = Long.MAX_VALUE;
    long firstHedged = Long.MAX_VALUE;
    for (long key : ask.keys()) {
      if (peers.isHedged(key) && key > committedKey) {
        peer.hedges(
            nowMs
                + (ask.needsAnswer() ? ShuffleTuning.BOTH_WAYS_MS : ShuffleTuning.HEDGE_LASTS_MS));
      }
      Made old = find(key, ask.asker());
      Sent before = old == null ? null : old.to(peer, side);
      if (old != null && before == null) {
        sendFirst(old, peer, side, way, nowMs);
        firstHedged = key == FrameKeys.NEWS ? firstHedged : Math.min(firstHedged, key);
      } else if (old != null && before != null && before.isMissedBy(ask, old.frame, nowMs)) {
        sendAgain(old, before, way, nowMs);
        peer.missed(key, way, nowMs);
        firstMissed = key == FrameKeys.NEWS ? firstMissed : Math.min(firstMissed, key);
      }
    }
    long first = Math.min(firstHedged, way.via() != null ? firstMissed : Long.MAX_VALUE);
    if (first < FrameKeys.FIRST_CHECKPOINT) {
      sendLater(first, ask.asker(), peer, side, way, firstMissed < Long.MAX_VALUE);
    }
    return firstMissed < Long.MAX_VALUE;
  }

  /**
   * Later frames are missing for the same reason, so they are sent now, without waiting to be asked
   * for.
   */
  private void sendLater(
      long firstKey, int rank, PeerPaths peer, int side, Messenger.Route way, boolean isStuck) {
    long nowMs = scope.millis();
    long roomBytes = wholeBytes;
    for (Map<Integer, Made> later : made.subMap(firstKey, FrameKeys.FIRST_CHECKPOINT).values()) {
      Made old = later.get(rank);
      Sent before = old == null ? null : old.to(peer, side);
      if (old != null && before == null && roomBytes >= old.sizeBytes) {
        roomBytes -= old.sizeBytes;
        sendFirst(old, peer, side, way, nowMs);
      } else if (old != null
          && before != null
          && isStuck
          && way.via() != null
          && !before.detoured
          && old.sizeBytes <= ShuffleTuning.BOTH_WAYS_BYTES) {
        sendAgain(old, before, way, nowMs);
      }
    }
  }

  void sendPiece(Messenger.Route way, LargeFrame.Pull pull) {
    Made old = find(pull.key(), pull.asker());
    if (old != null && old.offer != null && pull.index() < old.offer.pieces()) {
      messenger.send(way, old.offer.cut(old.frame, pull.index()));
    }
  }

  /** Hears that this worker has no more use for the frames of batches up to this key. */
  void retireThrough(long key) {
    if (ringBytes == 0) {
      forget(0, key);
    } else if (key > ringThrough) {
      made.subMap(ringThrough, false, key, true)
          .values()
          .forEach(some -> bytesInRing += keptBytes(some));
      ringThrough = key;
      while (bytesInRing > ringBytes) {
        Map.Entry<Long, Map<Integer, Made>> oldest = made.higherEntry(FrameKeys.NEWS);
        bytesInRing -= keptBytes(oldest.getValue());
        forget(oldest.getKey(), oldest.getKey());
      }
    }
  }

  void forget(long firstKey, long lastKey) {
    Map<Long, Map<Integer, Made>> over = made.subMap(firstKey, true, lastKey, true);
    over.forEach(
        (key, some) -> {
          some.values().forEach(each -> ShuffleBuffers.release(each.frame.shuffleBuffers()));
          NavigableSet<Long> line = ranges.get(FrameKeys.pointOf(key));
          if (line != null) {
            line.remove(key);
          }
        });
    over.clear();
  }

  private static long keptBytes(Map<Integer, Made> some) {
    return some.values().stream().mapToLong(each -> each.frame.keptBytes()).sum();
  }

  private @Nullable Made find(long key, int rank) {
    NavigableSet<Long> line = FrameKeys.isOfBatch(key) ? ranges.get(FrameKeys.pointOf(key)) : null;
    Long lastKey = line == null || made.containsKey(key) ? null : line.ceiling(key);
    Made found = made.getOrDefault(lastKey == null ? key : lastKey, Map.of()).get(rank);
    return found != null && found.frame.has(key) ? found : null;
  }

  private Sent sendFirst(Made frame, PeerPaths peer, int side, Messenger.Route way, long nowMs) {
    Sent first = new Sent(peer, frame.sizeBytes, nowMs);
    first.detoured = way.via() != null;
    frame.sent[side] = first;
    messenger.send(way, frame.message(first.detoured));
    return first;
  }

  private void sendAgain(Made frame, Sent before, Messenger.Route way, long nowMs) {
    before.atMs = nowMs;
    before.detoured |= way.via() != null;
    if (frame.sizeBytes > ShuffleTuning.BOTH_WAYS_BYTES) {
      before.patienceMs = Math.min(2 * before.patienceMs, Math.max(before.patienceMs, 2000));
    }
    messenger.send(way, frame.message(way.via() != null));
  }
}
