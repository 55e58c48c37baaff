package takt.engine.shuffle;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import takt.base.Message;
import takt.base.Messenger;
import takt.engine.meta.Scope;
import takt.engine.policy.ShuffleTuning;

/**
 * With pairs, passes a place's frames on to this member's partner, whose own sender there is slow
 * or gone. That sender's partner could send them instead, but would then send all its bytes twice,
 * just when the job leans on it alone. This way each of its receivers sends one frame more.
 */
final class PartnerRelay {
  /** Asks for the frames of a place from a key on, until there are {@link ExtraCopies.Enough}. */
  @Message(tag = 25)
  record Wanted(int rank, long key) {}

  /** Says that they will come as soon as they are here. */
  @Message(tag = 26)
  record Granted() {}

  private final Scope scope;
  private final Messenger messenger;
  private final Peers peers;
  private final RangeFrames ranges;
  private final int wholeBytes;
  private final Consumer<Record> toPartner;

  /** By the rank of the frames' place. */
  private final Map<Integer, Long> wantedUntilMs = new HashMap<>();

  private long unansweredSinceMs = Long.MAX_VALUE;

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
    unansweredSinceMs = Math.min(unansweredSinceMs, scope.millis());
    toPartner.accept(new Wanted(rank, key));
  }

  /** Whether the partner has left an ask unanswered, and all since. */
  boolean isSilent() {
    return unansweredSinceMs <= scope.millis() - ShuffleTuning.RELAY_ANSWER_MS;
  }

  void granted() {
    unansweredSinceMs = Long.MAX_VALUE;
  }

  void heard(Wanted ask) {
    toPartner.accept(new Granted());
    wantedUntilMs.put(ask.rank(), scope.millis() + ShuffleTuning.HEDGE_LASTS_MS);
    ranges.forEachFrom(ask.key(), ask.rank(), this::passOn);
  }

  void end(int rank) {
    wantedUntilMs.remove(rank);
  }

  void arrived(RangeFrames.Arrival arrival) {
    int rank = arrival.frame.sender();
    if (!peers.isLive(rank, 1 - peers.members.side())
        || scope.millis() < wantedUntilMs.getOrDefault(rank, Long.MIN_VALUE)) {
      passOn(arrival);
    }
  }

  /** A frame of the other side has been offered to the partner already. */
  private void passOn(RangeFrames.Arrival arrival) {
    ShuffleFrame frame = arrival.frame;
    PeerPaths partner = peers.of(peers.members.partner());
    if (partner != null
        && !arrival.wasPassedOn
        && arrival.tookMs < ShuffleTuning.STALE_MS
        && peers.isHedged(frame.key())
        && frame.seat() == peers.members.seatAt(frame.sender(), peers.members.side())
        && ShuffleBuffers.sizeBytes(frame.shuffleBuffers()) <= wholeBytes) {
      arrival.wasPassedOn = true;
      messenger.send(partner.address, frame);
    }
  }
}
