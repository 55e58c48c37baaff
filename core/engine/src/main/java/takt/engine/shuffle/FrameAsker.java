package takt.engine.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Members;

/**
 * Asks for the frames that are late: their sender through a third worker, and with pairs this
 * worker's own partner, or else the sender's. It waits longer in a backlog, where a late frame is
 * seldom a lost one. A peer that answers on no path is reported.
 */
final class FrameAsker {
  private static final Comparator<PeerPaths> BY_SEAT = Comparator.comparingInt(peer -> peer.seat);

  /** What one look at the waits has found. */
  private final class Look {
    final long nowMs = scope.millis();
    final Map<PeerPaths, List<AwaitedFrames>> lacking = new TreeMap<>(BY_SEAT);
    final Set<PeerPaths> due = new TreeSet<>(BY_SEAT);
    final Set<PeerPaths> merelyLate = new TreeSet<>(BY_SEAT);

    void lacks(AwaitedFrames wait, boolean slowTurn, PeerPaths usual, PeerPaths peer) {
      if (wait.isMerelyLate(nowMs) && !usual.mayBeCut()) {
        if (slowTurn) {
          merelyLate.add(peer);
        }
        return;
      }
      List<AwaitedFrames> its = lacking.computeIfAbsent(peer, unused -> new ArrayList<>());
      boolean isOldest = its.stream().allMatch(earlier -> earlier.key == FrameKeys.NEWS);
      long lagMs = wait.lagMs(nowMs);
      boolean isDue;
      if (wait.isMade) {
        long afterMs = peer.equals(usual) ? 0 : ShuffleTuning.STALL_MS;
        isDue = isOldest && peer.isWorthAsking(wait.waitedMs(nowMs) - afterMs, nowMs);
      } else if (peers.isHedged(wait.key) && (!peer.equals(usual) || isRelayed(wait, peer))) {
        isDue =
            (usual.overdueMs(lagMs, ShuffleTuning.HEDGE_MS) >= 0
                    || (lagMs >= ShuffleTuning.HEDGE_MS && wait.lacksFew()))
                && !peers.members.isJoining(peers.members.seat())
                && !awaitsRelay(wait, peer)
                && wait.hedged.add(peer.seat);
      } else if (peers.hasTwo(peers.members.rankOf(peer.seat))) {
        // Its frames have another way, and a detour would only add to a slow member's load.
        isDue = false;
      } else {
        long overdueMs = usual.overdueMs(lagMs, ShuffleTuning.QUICK_ASK_MS);
        isDue = isOldest && wait.isUrgent(nowMs) && peer.isWorthAsking(overdueMs, nowMs);
      }
      if (slowTurn || isDue) {
        due.add(peer);
      }
      if (slowTurn || wait.key != FrameKeys.NEWS) {
        its.add(wait);
      }
    }

    /** Whether the peer is on the other side, and this worker's partner gets its frames. */
    private boolean isRelayed(AwaitedFrames wait, PeerPaths peer) {
      int rank = peers.members.rankOf(peer.seat);
      return wait.isOfRange
          && peers.canBeRelayed(rank)
          && peer.seat != peers.members.seatAt(rank, peers.members.side());
    }

    /** Asks this worker's partner first. The peer is asked only if that does not answer. */
    private boolean awaitsRelay(AwaitedFrames wait, PeerPaths peer) {
      if (!isRelayed(wait, peer)) {
        return false;
      }
      int rank = peers.members.rankOf(peer.seat);
      if (nowMs >= wait.relayed.getOrDefault(rank, Long.MIN_VALUE)) {
        // Again and again, since a partner may stand still just after it has answered.
        wait.relayed.put(rank, nowMs + ShuffleTuning.HEDGE_MS);
        relay.ask(rank, wait.key);
        extras.asked(rank, peers.members.partner());
      }
      return !relay.isSilent();
    }
  }

  private final Scope scope;
  private final Messenger messenger;
  private final ClusterClock clock;
  private final JobRecord job;
  private final ShuffleRoutes routes;
  private final Peers peers;
  private final ThirdWorkers detours;
  private final FrameTransport.Doubts doubts;
  private final Collection<AwaitedFrames> waits;
  private final FrameAssemblies assemblies;
  private final PartnerRelay relay;
  private final ExtraCopies extras;
  private EventLoop.Timer nextTick = EventLoop.Timer.NONE;
  private long nextTickMs = Long.MAX_VALUE;
  private boolean hasJustWoken;

  /**
   * @param waits a view, in the order of their keys
   */
  FrameAsker(
      FrameTransport.Setting setting,
      Peers peers,
      Collection<AwaitedFrames> waits,
      FrameAssemblies assemblies,
      PartnerRelay relay,
      ExtraCopies extras) {
    this.extras = extras;
    this.relay = relay;
    scope = setting.scope();
    messenger = setting.messenger();
    clock = setting.clock();
    job = setting.job();
    routes = setting.routes();
    doubts = setting.doubts();
    this.peers = peers;
    this.waits = waits;
    this.assemblies = assemblies;
    detours = new ThirdWorkers(routes, peers, setting.roster(), scope.world().random());
  }

  /** Has a wait looked at in time. */
  void watch(AwaitedFrames wait) {
    tickBy(nextLookMs(wait, scope.millis()));
  }

  /**
   * Asks a peer for its missing frames along the detour that it has just used, since a link mostly
   * stalls both ways.
   */
  void askBack(Messenger.Route way, int rank) {
    long[] keys = keys(rank, waits.stream().filter(wait -> wait.lacks(rank)));
    if (keys.length > 0) {
      messenger.send(way, newAsk(keys, false));
    }
  }

  /** Asks for a sign of life. */
  void probe(PeerPaths peer) {
    ask(peer, detours.anyVia(peer), new long[0], true);
  }

  private long nextLookMs(AwaitedFrames wait, long nowMs) {
    return wait.nextLookMs(
        nowMs, peers.isHedged(wait.key) ? ShuffleTuning.HEDGE_MS : ShuffleTuning.QUICK_ASK_MS);
  }

  private void tickBy(long atMs) {
    if (atMs < nextTickMs) {
      nextTick.cancel();
      nextTickMs = atMs;
      nextTick = scope.after(Math.max(0, atMs - scope.millis()), this::tick);
    }
  }

  private void tick() {
    Look look = new Look();
    boolean hasStoodStill = look.nowMs - nextTickMs >= ShuffleTuning.STALL_MS;
    long nextLookMs = Long.MAX_VALUE;
    nextTickMs = Long.MAX_VALUE;
    if (hasStoodStill && peers.isPaired && !hasJustWoken) {
      // What it lacks probably waits in its sockets, and an ask would bring all of that again.
      hasJustWoken = true;
      tickBy(look.nowMs + ShuffleTuning.QUICK_ASK_MS);
      return;
    }
    hasJustWoken = false;
    for (AwaitedFrames wait : waits) {
      if (wait.done != null) {
        boolean slowTurn = wait.takeSlowTurn(look.nowMs);
        nextLookMs = Math.min(nextLookMs, nextLookMs(wait, look.nowMs));
        lookAt(wait, slowTurn, look);
      }
    }
    tickBy(Math.max(nextLookMs, look.nowMs + ShuffleTuning.TICK_MS));
    boolean anySilent = false;
    for (PeerPaths peer : look.due) {
      anySilent |= ask(peer, look.lacking.getOrDefault(peer, List.of()), look.nowMs);
    }
    for (PeerPaths peer : look.merelyLate) {
      // A backlog explains a late frame, but not a silent peer. This asks only for a sign of life.
      if (peer.isDueForAnAsk(look.nowMs)) {
        peer.asked(look.nowMs);
        anySilent |= ask(peer, null, new long[0], true);
      }
    }
    if (anySilent) {
      // Asks some other peers too. If two workers accuse only each other, the coordinator cannot
      // tell which is cut off.
      Arrays.stream(routes.peers())
          .boxed()
          .flatMap(rank -> Stream.ofNullable(peers.usual(rank)))
          .filter(peer -> !look.due.contains(peer))
          .limit(FailureTuning.WITNESSES)
          .forEach(peer -> ask(peer, detours.anyVia(peer), new long[0], true));
    }
  }

  private void lookAt(AwaitedFrames wait, boolean slowTurn, Look look) {
    for (int sender : wait.senders) {
      PeerPaths usual =
          sender == routes.self() || wait.frames.containsKey(sender) ? null : peers.usual(sender);
      for (int side = 0; usual != null && side < Members.SIDES; side++) {
        PeerPaths peer = peers.at(sender, side);
        // One that joins may compute already, and this worker may have an old list.
        if (peer != null && (slowTurn || !peers.members.isJoining(peer.seat))) {
          look.lacks(wait, slowTurn, usual, peer);
        }
      }
    }
  }

  private boolean ask(PeerPaths peer, List<AwaitedFrames> its, long nowMs) {
    int rank = peers.members.rankOf(peer.seat);
    boolean needsAnswer =
        its.stream().anyMatch(wait -> wait.waitedMs(nowMs) >= FailureTuning.NEEDS_ANSWER_MS);
    int tries = peer.asked(nowMs);
    extras.asked(rank, peer.seat);
    // Neither a hedge nor a late member's ask says that the link has failed.
    boolean isDirect =
        !needsAnswer
            && peers.isPaired
            && (its.get(0).isMade || peer.seat != peers.members.seatAt(rank, peers.members.side()));
    String via = isDirect ? null : detours.via(peer, tries, its.get(0)::cameDirectlyFrom);
    return ask(peer, via, keys(rank, its.stream()), needsAnswer);
  }

  /** Returns whether the peer is silent, and has been reported. */
  private boolean ask(PeerPaths peer, @Nullable String via, long[] keys, boolean needsAnswer) {
    // Now and then directly, in case it is the third workers that are out of reach.
    boolean direct = needsAnswer && peer.isDirectTurn();
    messenger.send(
        new Messenger.Route(peer.address, direct ? null : via), newAsk(keys, needsAnswer));
    boolean silent = needsAnswer && peer.askedAndIsSilent(scope.millis());
    // Reports early, so that the coordinator's pings overlap with the further asks.
    if (silent || (needsAnswer && peer.hasMissedAnAsk())) {
      doubts.report(peer.seat, silent);
    }
    return silent;
  }

  private ShuffleFrame.Ask newAsk(long[] keys, boolean needsAnswer) {
    return new ShuffleFrame.Ask(
        job.id(),
        job.fence(),
        routes.self(),
        peers.members.seat(),
        keys,
        clock.millis(),
        needsAnswer);
  }

  private long[] keys(int sender, Stream<AwaitedFrames> some) {
    return some.filter(wait -> !assemblies.isArriving(wait.key, sender))
        .limit(ShuffleTuning.KEYS_AN_ASK)
        .mapToLong(wait -> wait.key)
        .toArray();
  }
}
