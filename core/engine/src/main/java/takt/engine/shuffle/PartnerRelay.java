package takt.engine.shuffle;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import takt.base.Message;
import takt.base.Messenger;
import takt.engine.meta.Scope;
import takt.engine.policy.ShuffleTuning;

/**
 * With hedged pairs, passes a place's frames on to this member's partner, whose own sender there is
 * slow or gone. That sender's partner could send them instead, but would then send all its bytes
 * twice, just when the job leans on it alone. This way each of its receivers sends one frame more.
 */
final class PartnerRelay {
  /** Asks for the frames of a place from a key on, and for some time if the first is here. */
  @Message(tag = 25)
  record Wanted(int rank, long key) {}

  /** Says that they will come as soon as they are here. */
  @Message(tag = 26)
  record Granted(int rank) {}

  private final Scope scope;
  private final Messenger messenger;
  private final Peers peers;
  private final RangeFrames ranges;
  private final int wholeBytes;
  private final Consumer<Record> toPartner;

  /** The frames that were not here when they were asked for, each until a time. */
  private final Map<Wanted, Long> wantedOnce = new HashMap<>();

  // By the rank of the frames' place.
  private final Map<Integer, Long> wantedUntilMs = new HashMap<>();
  private final Map<Integer, Long> grantedAtMs = new HashMap<>();

  PartnerRelay(
      FrameTransport.Setting setting, Peers peers, RangeFrames ranges, Consumer<Record> toPartner) {
    scope = setting.scope();
    messenger = setting.messenger();
    wholeBytes = setting.wholeBytes();
    this.peers = peers;
    this.ranges = ranges;
    this.toPartner = toPartner;
  }

  void ask(int rank, long key) {
    toPartner.accept(new Wanted(rank, key));
  }

  /** Whether the partner has answered an ask since a time. */
  boolean isGranted(int rank, long sinceMs) {
    return grantedAtMs.getOrDefault(rank, Long.MIN_VALUE) >= sinceMs;
  }

  void heard(Granted answer) {
    grantedAtMs.put(answer.rank(), scope.millis());
  }

  void heard(Wanted ask) {
    long untilMs = scope.millis() + ShuffleTuning.HEDGE_LASTS_MS;
    toPartner.accept(new Granted(ask.rank()));
    if (ranges.find(ask.key(), ask.rank()) != null) {
      wantedUntilMs.put(ask.rank(), untilMs);
      ranges.forEachFrom(ask.key(), ask.rank(), this::passOn);
    } else {
      // Both senders are late, which says nothing of the next frames.
      wantedOnce.values().removeIf(endMs -> endMs <= scope.millis());
      wantedOnce.put(ask, untilMs);
    }
  }

  void arrived(RangeFrames.Arrival arrival) {
    int rank = arrival.frame.sender();
    if (peers.isHedged(arrival.frame.key())
        && (wantedOnce.keySet().removeIf(ask -> ask.rank() == rank && arrival.frame.has(ask.key()))
            || !peers.isLive(rank, 1 - peers.members.side())
            || scope.millis() < wantedUntilMs.getOrDefault(rank, Long.MIN_VALUE))) {
      passOn(arrival);
    }
  }

  /** A frame of the other side has been offered to the partner already. */
  private void passOn(RangeFrames.Arrival arrival) {
    ShuffleFrame frame = arrival.frame;
    PeerPaths partner = peers.of(peers.members.partner());
    if (partner != null
        && !arrival.wasPassedOn
        && peers.isHedged(frame.key())
        && frame.seat() == peers.members.seatAt(frame.sender(), peers.members.side())
        && ShuffleBuffers.sizeBytes(frame.shuffleBuffers()) <= wholeBytes) {
      arrival.wasPassedOn = true;
      messenger.send(partner.address, frame);
    }
  }
}
