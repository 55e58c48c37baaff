package takt.engine.shuffle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Network;
import takt.base.Roster;
import takt.engine.job.JobRecord;
import takt.engine.log.Holdup;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.LagTuning;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.ClusterClock;
import takt.runtime.JobFailedException;
import takt.runtime.ShuffleBuffer;

/**
 * Delivers an attempt's frames, even if links stall, break or never open.
 *
 * <p>Nothing is acknowledged. A sender keeps each frame until its batch is committed, and a
 * receiver that has waited too long asks for it through a third worker. It waits longer in a
 * backlog, where a late frame is seldom a lost one. A peer that answers on no path is reported to
 * the coordinator. A {@link LargeFrame} goes in pieces. Shuffle buffers that are sent are only
 * lent, and those that arrive stay valid, until their key is {@linkplain #forgetThrough forgotten}.
 */
public final class FrameTransport {
  /** The most that a frame's body may have. The rest of a message is for what frames it. */
  public static final long MOST_BYTES = Network.MAX_MESSAGE_BYTES - (1 << 20);

  /** Hears of peers that do not answer. */
  public interface Doubts {
    /**
     * @param silent whether that is so on every path; if not, it is too early to say
     */
    void report(int seat, boolean silent);
  }

  /** Hears how long each frame of a batch was on its way. */
  public interface Transits {
    void took(int fromSeat, long ms);
  }

  /**
   * The frames of one key, by their senders' rank.
   *
   * @param slowest the one that was longest on its way
   */
  public record Arrived(Collection<ShuffleFrame> frames, Holdup slowest) {}

  final Cargo cargo;

  private final Scope scope;
  private final Messenger messenger;
  private final ClusterClock clock;
  private final JobRecord job;
  private final ShuffleRoutes routes;
  private final PeerPaths[] peers;
  private final FrameOutbox outbox;
  private final ThirdWorkers detours;
  private final Doubts doubts;
  private final NavigableMap<Long, AwaitedFrames> waits = new TreeMap<>();
  private Consumer<byte[]> onNews = body -> {};
  private Transits transits = (fromSeat, ms) -> {};
  private long forgottenBatches = FrameKeys.NEWS;
  private long forgottenCheckpoints = FrameKeys.FIRST_CHECKPOINT - 1;
  private EventLoop.Timer nextTick = EventLoop.Timer.NONE;
  private long nextTickMs = Long.MAX_VALUE;

  /**
   * @param wholeBytes see {@link ShuffleTuning#WHOLE_FRAME_BYTES}
   */
  public FrameTransport(
      Scope scope,
      Messenger messenger,
      ClusterClock clock,
      JobRecord job,
      Supplier<Roster> roster,
      ShuffleRoutes routes,
      int wholeBytes,
      Doubts doubts) {
    this.scope = scope;
    this.messenger = messenger;
    this.clock = clock;
    this.job = job;
    this.routes = routes;
    this.doubts = doubts;
    cargo = new Cargo(scope.world().allocator(), routes.self(), routes::nextToLane);
    detours = new ThirdWorkers(routes, roster, scope.world().random());
    peers = new PeerPaths[routes.size()];
    Arrays.setAll(peers, rank -> new PeerPaths(roster.get().member(routes.seat(rank)).address()));
    outbox = new FrameOutbox(scope, messenger, peers, wholeBytes);
    for (int rank : routes.peers()) {
      scope.world().network().connect(peers[rank].address);
    }
  }

  public ShuffleRoutes routes() {
    return routes;
  }

  public void onTransit(Transits listener) {
    transits = listener;
  }

  /** Sends a frame, to this worker itself if need be. */
  public void send(int rank, long key, List<ShuffleBuffer> shuffleBuffers, byte[] body) {
    ShuffleFrame frame =
        new ShuffleFrame(
            job.id(),
            job.fence(),
            key,
            routes.self(),
            clock.millis(),
            false,
            shuffleBuffers,
            body,
            rank + 1);
    if (rank == routes.self()) {
      receive(frame);
      return;
    }
    if (body.length > MOST_BYTES) {
      throw new JobFailedException(
          "one batch sends "
              + (body.length >> 20)
              + " MiB besides its records from one worker to another, and the limit is 1023 MiB;"
              + " use a shorter batch interval");
    }
    if (!isForgotten(key)) {
      outbox.send(rank, frame);
    }
  }

  /** Calls back, perhaps at once, when each of the senders' frames for the key has come. */
  public void expect(long key, int[] senders, Consumer<Arrived> done) {
    AwaitedFrames wait = waits.computeIfAbsent(key, AwaitedFrames::new);
    long lagMs = lagMs(key);
    wait.open(senders, scope.millis(), lagMs < LagTuning.BEHIND_MS ? 0 : lagMs, done);
    if (!finishIfComplete(wait)) {
      tickBy(wait.nextLookMs(scope.millis()));
    }
  }

  private void tickBy(long atMs) {
    if (atMs < nextTickMs) {
      nextTick.cancel();
      nextTickMs = atMs;
      nextTick = scope.after(Math.max(0, atMs - scope.millis()), this::tick);
    }
  }

  /** How long ago the batch closed that waits for this key. News is of the oldest one here. */
  private long lagMs(long key) {
    long waiting = key == FrameKeys.NEWS && forgottenBatches >= 0 ? forgottenBatches + 1 : key;
    return waiting == FrameKeys.NEWS || waiting >= FrameKeys.FIRST_CHECKPOINT
        ? 0
        : job.lagMs(FrameKeys.batchOf(waiting) - 1, clock.millis());
  }

  public void receive(ShuffleFrame frame) {
    if (isAnother(frame.receiver())) {
      return;
    }
    heard(frame.sender(), frame.detoured());
    if (frame.key() == FrameKeys.NEWS) {
      onNews.accept(frame.body());
      return;
    }
    if (isForgotten(frame.key())) {
      return;
    }
    AwaitedFrames wait = waits.computeIfAbsent(frame.key(), AwaitedFrames::new);
    if (wait.add(frame, scope.millis())) {
      ShuffleBuffers.retain(frame.shuffleBuffers());
      long tookMs = clock.millis() - frame.sentAtMs();
      if (frame.key() < FrameKeys.FIRST_CHECKPOINT) {
        transits.took(routes.seat(frame.sender()), tookMs);
      }
      boolean linkWasLate = frame.detoured() || tookMs >= ShuffleTuning.STALL_MS;
      peers[frame.sender()].lagged(wait.lagMs(scope.millis()) - (linkWasLate ? tookMs : 0));
      wait.slowest =
          wait.slowest.max(
              new Holdup(
                  Holdup.Kind.LINK,
                  tookMs,
                  routes.seat(routes.self()),
                  routes.seat(frame.sender()),
                  0));
      finishIfComplete(wait);
    }
  }

  public void receive(Messenger.Route from, LargeFrame message) {
    if (message instanceof LargeFrame.Offer offer && !isAnother(offer.head().receiver())) {
      offered(from, offer);
    } else if (message instanceof LargeFrame.Pull pull) {
      outbox.sendPiece(from, pull);
    } else if (message instanceof LargeFrame.Piece piece && !isAnother(piece.receiver())) {
      assemble(from, piece);
    }
  }

  /** This worker may have an address that another of the attempt had. */
  private boolean isAnother(int receiver) {
    return receiver != 0 && receiver != routes.self() + 1;
  }

  private void offered(Messenger.Route from, LargeFrame.Offer offer) {
    int sender = offer.head().sender();
    heard(sender, from.via() != null);
    if (isForgotten(offer.head().key())) {
      return;
    }
    AwaitedFrames wait = waits.computeIfAbsent(offer.head().key(), AwaitedFrames::new);
    FrameAssembly assembly = wait.assemblies.get(sender);
    if (assembly != null) {
      assembly.offeredAgain(from);
    } else if (!wait.frames.containsKey(sender)) {
      wait.assemblies.put(sender, new FrameAssembly(scope, messenger, routes.self(), from, offer));
    }
  }

  private void assemble(Messenger.Route from, LargeFrame.Piece piece) {
    heard(piece.sender(), from.via() != null);
    AwaitedFrames wait = waits.get(piece.key());
    FrameAssembly assembly = wait == null ? null : wait.assemblies.get(piece.sender());
    if (wait != null && assembly != null && assembly.add(from, piece)) {
      wait.assemblies.remove(piece.sender());
      try {
        receive(assembly.frame(from.via() != null));
      } finally {
        assembly.release();
      }
    }
  }

  private void heard(int rank, boolean detoured) {
    peers[rank].delivered(detoured);
  }

  public void receive(Messenger.Route from, ShuffleFrame.Ask ask) {
    if (outbox.resend(from, ask) && from.via() != null) {
      askBack(from, ask.asker());
    }
  }

  /**
   * Asks a peer for its missing frames along the detour that it has just used, since a link mostly
   * stalls both ways.
   */
  private void askBack(Messenger.Route way, int rank) {
    long[] keys = keys(rank, waits.values().stream().filter(wait -> wait.lacks(rank)));
    if (keys.length > 0) {
      messenger.send(way, newAsk(keys, false));
    }
  }

  public void receive(ShuffleFrame.NotYet answer) {
    peers[routes.rankOfPlace(answer.seat())].heard();
  }

  /** Drops the frames of this key and of all earlier ones of its kind: batches, or checkpoints. */
  public void forgetThrough(long key) {
    long first;
    if (key < FrameKeys.FIRST_CHECKPOINT) {
      first = 0;
      forgottenBatches = Math.max(forgottenBatches, key);
    } else {
      first = FrameKeys.FIRST_CHECKPOINT;
      forgottenCheckpoints = Math.max(forgottenCheckpoints, key);
    }
    if (key >= first) {
      outbox.forget(first, key);
      cargo.forget(first, key);
      drop(waits.subMap(first, true, key, true));
    }
  }

  public void close() {
    outbox.forget(FrameKeys.NEWS, Long.MAX_VALUE);
    cargo.forget(0, Long.MAX_VALUE);
    drop(waits);
  }

  void onNews(Consumer<byte[]> handler) {
    onNews = handler;
  }

  /** Starts to wait for news from a worker, unless it does so already. */
  void expectNews(int sender) {
    if (!waits.containsKey(FrameKeys.NEWS)) {
      expect(FrameKeys.NEWS, new int[] {sender}, arrived -> {});
    }
  }

  void stopExpectingNews() {
    waits.remove(FrameKeys.NEWS);
  }

  private boolean isForgotten(long key) {
    return key != FrameKeys.NEWS
        && key <= (key < FrameKeys.FIRST_CHECKPOINT ? forgottenBatches : forgottenCheckpoints);
  }

  private static void drop(Map<Long, AwaitedFrames> some) {
    some.values().forEach(AwaitedFrames::release);
    some.clear();
  }

  private static boolean finishIfComplete(AwaitedFrames wait) {
    Consumer<Arrived> done = wait.done;
    if (done == null || !wait.hasHeardEachSender()) {
      return false;
    }
    wait.done = null;
    done.accept(new Arrived(wait.framesOfSenders(), wait.slowest));
    return true;
  }

  private void tick() {
    long nowMs = scope.millis();
    long nextLookMs = Long.MAX_VALUE;
    nextTickMs = Long.MAX_VALUE;
    Map<Integer, List<AwaitedFrames>> lacking = new TreeMap<>();
    Set<Integer> due = new TreeSet<>();
    Set<Integer> merelyLate = new TreeSet<>();
    for (AwaitedFrames wait : waits.values()) {
      if (wait.done == null) {
        continue;
      }
      boolean slowTurn = wait.takeSlowTurn(nowMs);
      nextLookMs = Math.min(nextLookMs, wait.nextLookMs(nowMs));
      for (int sender : wait.senders) {
        if (sender == routes.self() || wait.frames.containsKey(sender)) {
          continue;
        }
        if (wait.isMerelyLate(nowMs) && !peers[sender].mayBeCut()) {
          if (slowTurn) {
            merelyLate.add(sender);
          }
        } else {
          List<AwaitedFrames> its = lacking.computeIfAbsent(sender, rank -> new ArrayList<>());
          boolean isOldest = its.stream().allMatch(earlier -> earlier.key == FrameKeys.NEWS);
          if (slowTurn
              || (isOldest
                  && wait.isUrgent(nowMs)
                  && peers[sender].isWorthAsking(wait.lagMs(nowMs), nowMs))) {
            due.add(sender);
          }
          if (slowTurn || wait.key != FrameKeys.NEWS) {
            its.add(wait);
          }
        }
      }
    }
    tickBy(Math.max(nextLookMs, nowMs + ShuffleTuning.TICK_MS));
    boolean anySilent = false;
    for (int rank : due) {
      List<AwaitedFrames> its = requireNonNull(lacking.get(rank));
      boolean needsAnswer =
          its.stream().anyMatch(wait -> wait.waitedMs(nowMs) >= FailureTuning.NEEDS_ANSWER_MS);
      String via = detours.via(rank, peers[rank].asked(nowMs), its.get(0)::cameDirectlyFrom);
      anySilent |= ask(rank, via, keys(rank, its.stream()), needsAnswer);
    }
    for (int rank : merelyLate) {
      // A backlog explains a late frame, but not a silent peer. This asks only for a sign of life.
      if (peers[rank].isDueForAnAsk(nowMs)) {
        peers[rank].asked(nowMs);
        anySilent |= ask(rank, null, new long[0], true);
      }
    }
    if (anySilent) {
      // Asks some other peers too. If two workers accuse only each other, the coordinator cannot
      // tell which is cut off.
      Arrays.stream(routes.peers())
          .filter(rank -> !due.contains(rank))
          .limit(FailureTuning.WITNESSES)
          .forEach(rank -> ask(rank, detours.anyVia(rank), new long[0], true));
    }
  }

  /** Returns whether the peer is silent, and has been reported. */
  private boolean ask(int rank, @Nullable String via, long[] keys, boolean needsAnswer) {
    // Now and then directly, in case it is the third workers that are out of reach.
    boolean direct = needsAnswer && peers[rank].isDirectTurn();
    messenger.send(
        new Messenger.Route(peers[rank].address, direct ? null : via), newAsk(keys, needsAnswer));
    boolean silent = needsAnswer && peers[rank].askedAndIsSilent(scope.millis());
    // Reports early, so that the coordinator's pings overlap with the further asks.
    if (silent || (needsAnswer && peers[rank].hasMissedAnAsk())) {
      doubts.report(routes.seat(rank), silent);
    }
    return silent;
  }

  private ShuffleFrame.Ask newAsk(long[] keys, boolean needsAnswer) {
    return new ShuffleFrame.Ask(
        job.id(),
        job.fence(),
        routes.self(),
        routes.seat(routes.self()),
        keys,
        clock.millis(),
        needsAnswer);
  }

  private static long[] keys(int sender, Stream<AwaitedFrames> some) {
    return some.filter(wait -> !wait.isArriving(sender))
        .limit(ShuffleTuning.KEYS_AN_ASK)
        .mapToLong(wait -> wait.key)
        .toArray();
  }
}
