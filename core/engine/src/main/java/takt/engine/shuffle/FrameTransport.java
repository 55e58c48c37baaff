package takt.engine.shuffle;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import takt.base.MessageCodec;
import takt.base.Messenger;
import takt.base.Network;
import takt.base.Roster;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.log.Holdup;
import takt.engine.meta.Scope;
import takt.engine.policy.LagTuning;
import takt.engine.policy.ShuffleTuning;
import takt.engine.protocol.BatchTrace;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.Members;
import takt.engine.protocol.PlaceMembers;
import takt.runtime.JobFailedException;
import takt.runtime.ShuffleBuffer;

/**
 * Delivers an attempt's frames from place to place, even if links stall, break or never open. Where
 * a place has two members, each gets a shuffle's frames from one sender, and by a second way if
 * those are late.
 *
 * <p>Nothing is acknowledged. The sender's {@link FrameOutbox} keeps each frame, and the receiver's
 * {@link FrameAsker} asks for one that is late. A {@link LargeFrame} goes in pieces. Shuffle
 * buffers that arrive stay valid until their frame's last key is {@linkplain #forgetThrough
 * forgotten}.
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
   * What a transport works with.
   *
   * @param wholeBytes see {@link ShuffleTuning#WHOLE_FRAME_BYTES}
   */
  public record Setting(
      Scope scope,
      Messenger messenger,
      ClusterClock clock,
      JobRecord job,
      Supplier<Roster> roster,
      ShuffleRoutes routes,
      PlaceMembers members,
      int wholeBytes,
      Doubts doubts) {}

  /**
   * The frames of one key, by their senders' rank.
   *
   * @param slowest the one that was longest on its way
   */
  public record Arrived(Collection<ShuffleFrame> frames, Holdup slowest) {}

  public final BatchTrace trace;

  final Cargo cargo;

  private final Scope scope;
  private final Messenger messenger;
  private final ClusterClock clock;
  private final JobRecord job;
  private final ShuffleRoutes routes;
  private final Peers peers;
  private final FrameOutbox outbox;
  private final FrameAsker asker;
  private final FrameAssemblies assemblies;
  private final PartnerRelay relay;
  private final ExtraCopies extras;
  private final RangeFrames ranges = new RangeFrames();
  private final NavigableMap<Long, AwaitedFrames> waits = new TreeMap<>();
  private final Map<Class<?>, Consumer<byte[]>> ofPartner = new HashMap<>();
  private final long ringBytes;
  private Consumer<byte[]> onNews = body -> {};
  private Transits transits = (fromSeat, ms) -> {};
  private LongToIntFunction revisionAt = batch -> 0;
  private long forgottenBatches = FrameKeys.NEWS;
  private long forgottenCheckpoints = FrameKeys.FIRST_CHECKPOINT - 1;

  /** The last key of the last batch that is known to be committed. */
  private long committed = FrameKeys.NEWS;

  public FrameTransport(Setting setting) {
    scope = setting.scope();
    messenger = setting.messenger();
    clock = setting.clock();
    job = setting.job();
    routes = setting.routes();
    World world = scope.world();
    trace = new BatchTrace(world, clock, job);
    cargo = new Cargo(world.allocator(), routes.self(), routes::nextToLane);
    peers = new Peers(setting.members(), routes.pairing(), setting.roster());
    ringBytes = peers.isPaired ? ringBytes(world) : 0;
    outbox = new FrameOutbox(scope, messenger, peers, setting.wholeBytes(), ringBytes);
    assemblies = new FrameAssemblies(scope, messenger, routes.self());
    relay = new PartnerRelay(setting, peers, ranges, this::toPartner);
    extras = new ExtraCopies(peers, ranges, waits.values(), this::toSeat);
    asker = new FrameAsker(setting, peers, waits.values(), assemblies, relay, extras);
    if (peers.isPaired) {
      onPartner(PartnerRelay.Wanted.class, relay::heard);
      onPartner(PartnerRelay.Granted.class, answer -> relay.granted());
      onPartner(ExtraCopies.Enough.class, this::hasEnough);
    }
    connect();
    setting.members().onChange(this::connect);
  }

  /** See {@link ShuffleTuning#RING_BYTES}. */
  public static long ringBytes(World world) {
    long ofHeap = world.heapBytes() / ShuffleTuning.HEAP_TO_RING_BYTES;
    return Math.max(
        ShuffleTuning.LEAST_RING_BYTES,
        Math.min(ShuffleTuning.RING_BYTES, ofHeap) / world.recordScale());
  }

  private void connect() {
    for (int rank : routes.peers()) {
      for (int side = 0; side < Members.SIDES; side++) {
        PeerPaths peer = peers.at(rank, side);
        if (peer != null) {
          scope.world().network().connect(peer.address);
        }
      }
    }
  }

  public ShuffleRoutes routes() {
    return routes;
  }

  /** The seat of the worker that made a frame. */
  int senderOf(ShuffleFrame frame) {
    return peers.senderOf(frame);
  }

  public void onTransit(Transits listener) {
    transits = listener;
  }

  /**
   * Has frames name the code that made them, and only those taken that name this worker's. With
   * pairs, a member can miss an upgrade and run on.
   */
  public void checkRevisions(LongToIntFunction revisionOfBatch) {
    revisionAt = revisionOfBatch;
  }

  /** Drops what has come for batches after this one, which have just been given other code. */
  public void revisedAfter(long batch) {
    long key = FrameKeys.carry(batch + 1);
    ranges.refuseAfter(key);
    drop(waits.subMap(key, false, FrameKeys.FIRST_CHECKPOINT, false));
    for (AwaitedFrames wait : List.copyOf(waits.values())) {
      if (wait.frames.values().removeIf(frame -> frame.isOfRange() && frame.lastKey() > key)) {
        fill(wait, wait.senders);
      }
    }
  }

  /** Sends a frame, to this worker itself if need be. Its shuffle buffers are retained. */
  public void send(int rank, long key, List<ShuffleBuffer> shuffleBuffers, byte[] body) {
    send(rank, frame(rank, key, 0, shuffleBuffers, body), Reach.BOTH);
  }

  void sendNews(int rank, byte[] body, Reach reach) {
    send(rank, frame(rank, FrameKeys.NEWS, 0, List.of(), body), reach);
  }

  /**
   * Likewise a frame for the same point of all batches from that of the key through a later one.
   */
  public void sendRange(
      int rank, long key, long lastBatch, List<ShuffleBuffer> shuffleBuffers, byte[] body) {
    send(rank, range(rank, key, lastBatch, shuffleBuffers, body), Reach.BOTH);
  }

  /** Sends this worker's parent the receipt for a range of batches. */
  public void sendReceipt(long key, long lastBatch, byte[] body, Reach reach) {
    send(routes.parent(), range(routes.parent(), key, lastBatch, List.of(), body), reach);
  }

  private ShuffleFrame range(
      int rank, long key, long lastBatch, List<ShuffleBuffer> shuffleBuffers, byte[] body) {
    return frame(rank, key, lastBatch + 1 - FrameKeys.batchOf(key), shuffleBuffers, body);
  }

  private void send(int rank, ShuffleFrame frame, Reach reach) {
    if (rank == routes.self()) {
      receive(frame);
      return;
    }
    if (frame.body().length > MOST_BYTES) {
      throw new JobFailedException(
          "one batch sends "
              + (frame.body().length >> 20)
              + " MiB besides its records from one worker to another, and the limit is 1023 MiB;"
              + " use a shorter batch interval");
    }
    if (!isForgotten(frame.lastKey())) {
      outbox.send(rank, frame, !isCommitted(frame.lastKey()), reach);
    }
  }

  private ShuffleFrame frame(
      int rank, long key, long batches, List<ShuffleBuffer> shuffleBuffers, byte[] body) {
    return new ShuffleFrame(
        job.id(),
        job.fence(),
        key,
        routes.self(),
        clock.millis(),
        false,
        shuffleBuffers,
        body,
        rank + 1,
        batches,
        peers.isPaired ? peers.members.seat() : 0,
        revisionOf(FrameKeys.lastOf(key, batches)));
  }

  private int revisionOf(long key) {
    long batch = FrameKeys.madeIn(key);
    return batch < 0 ? 0 : revisionAt.applyAsInt(batch);
  }

  /** Sends a message to the other member of this worker's place, once, if there is one. */
  public void toPartner(Record message) {
    toPlace(routes.self(), message);
  }

  /** Likewise to the members of any place. */
  public void toPlace(int rank, Record message) {
    for (int seat : peers.members.seatsOf(rank)) {
      toSeat(seat, message);
    }
  }

  private void toSeat(int seat, Record message) {
    int rank = peers.members.rankOf(seat);
    PeerPaths peer = rank < 0 || seat == peers.members.seat() ? null : peers.of(seat);
    if (peer != null) {
      messenger.send(
          peer.address, frame(rank, FrameKeys.PARTNER, 0, List.of(), MessageCodec.encode(message)));
    }
  }

  private void hasEnough(ExtraCopies.Enough word) {
    PeerPaths peer = peers.of(word.seat());
    if (word.rank() != routes.self()) {
      relay.end(word.rank());
    } else if (peer != null) {
      peer.hasEnough();
    }
  }

  /** Sets the handler of one type of those. They may come from an earlier partner too. */
  public <M extends Record> void onPartner(Class<M> type, Consumer<M> handler) {
    MessageCodec.prepare(type);
    ofPartner.put(type, body -> handler.accept(MessageCodec.decode(type, body)));
  }

  /** Calls back, perhaps at once, when each of the senders' frames for the key has come. */
  public void expect(long key, int[] senders, Consumer<Arrived> done) {
    open(waits.computeIfAbsent(key, AwaitedFrames::new), senders, done);
  }

  /**
   * Likewise for frames of ranges, which may begin earlier and end later. One key of a point is
   * waited for at a time, and none before the last.
   */
  public void expectRange(long key, int[] senders, Consumer<Arrived> done) {
    AwaitedFrames wait = new AwaitedFrames(key);
    wait.isOfRange = true;
    ranges.want(key);
    waits.put(key, wait);
    fill(wait, senders);
    open(
        wait,
        senders,
        arrived -> {
          waits.remove(key);
          done.accept(arrived);
        });
  }

  private void fill(AwaitedFrames wait, int[] senders) {
    for (int sender : senders) {
      RangeFrames.Arrival arrival = ranges.find(wait.key, sender);
      if (arrival != null) {
        use(arrival, wait);
      }
    }
  }

  /** Ends a wait for frames of ranges. */
  public void stopExpecting(long key) {
    waits.remove(key);
  }

  /** Asks a member for a sign of life. If that is repeated in vain, it is reported as silent. */
  public void probe(int seat) {
    PeerPaths peer = peers.of(seat);
    if (peer != null) {
      asker.probe(peer);
    }
  }

  /** Has a frame of a range count for nothing from now on. Its partner's is waited for instead. */
  public void refuse(ShuffleFrame frame) {
    ranges.refuse(frame);
  }

  private void open(AwaitedFrames wait, int[] senders, Consumer<Arrived> done) {
    long lagMs = lagMs(wait.key);
    wait.open(senders, scope.millis(), lagMs < LagTuning.BEHIND_MS ? 0 : lagMs, done);
    wait.isMade = isCommitted(wait.key);
    if (!finishIfComplete(wait)) {
      asker.watch(wait);
    }
  }

  /** How long ago the batch closed that waits for this key. News is of the oldest one here. */
  private long lagMs(long key) {
    long waiting = key == FrameKeys.NEWS && forgottenBatches >= 0 ? forgottenBatches + 1 : key;
    return FrameKeys.isOfBatch(waiting)
        ? job.lagMs(FrameKeys.batchOf(waiting) - 1, clock.millis())
        : 0;
  }

  public void receive(ShuffleFrame frame) {
    if (isAnother(frame.receiver())) {
      return;
    }
    heard(peers.senderOf(frame), frame.detoured());
    if (frame.key() == FrameKeys.NEWS) {
      onNews.accept(frame.body());
    } else if (frame.key() == FrameKeys.PARTNER) {
      ofPartner.getOrDefault(MessageCodec.typeOf(frame.body()), body -> {}).accept(frame.body());
    } else {
      extras.arrived(frame, scope.millis());
      if (isOfUse(frame)) {
        take(frame, clock.millis() - frame.sentAtMs());
      }
    }
  }

  private boolean isOfUse(ShuffleFrame frame) {
    if (isForgotten(frame.lastKey()) || frame.revision() != revisionOf(frame.lastKey())) {
      return false;
    } else if (frame.isOfRange()) {
      return !ranges.isSpent(frame);
    }
    AwaitedFrames wait = waits.get(frame.key());
    return wait == null || !wait.frames.containsKey(frame.sender());
  }

  private void take(ShuffleFrame frame, long tookMs) {
    AwaitedFrames wait;
    if (frame.isOfRange()) {
      RangeFrames.Arrival arrival = new RangeFrames.Arrival(frame, scope.millis(), tookMs);
      ranges.add(arrival);
      relay.arrived(arrival);
      wait = waits.get(ranges.wantedAt(frame.key()));
      if (wait == null || !frame.has(wait.key) || wait.frames.containsKey(frame.sender())) {
        return;
      }
      use(arrival, wait);
    } else {
      wait = waits.computeIfAbsent(frame.key(), AwaitedFrames::new);
      ShuffleBuffers.retain(frame.shuffleBuffers());
      wait.add(frame, scope.millis());
      noteWay(frame, tookMs, wait);
    }
    finishIfComplete(wait);
  }

  private void use(RangeFrames.Arrival arrival, AwaitedFrames wait) {
    wait.add(arrival.frame, arrival.atMs);
    if (!arrival.wasUsed) {
      arrival.wasUsed = true;
      noteWay(arrival.frame, arrival.tookMs, wait);
    }
  }

  private void noteWay(ShuffleFrame frame, long tookMs, AwaitedFrames wait) {
    int seat = peers.senderOf(frame);
    if (isCommitted(wait.key)) {
      // It may have waited in a ring.
      return;
    }
    if (frame.key() < FrameKeys.FIRST_CHECKPOINT) {
      transits.took(seat, tookMs);
    }
    PeerPaths usual = peers.usual(frame.sender());
    if (usual != null) {
      boolean linkWasLate = frame.detoured() || tookMs >= ShuffleTuning.STALL_MS;
      usual.lagged(wait.lagMs(scope.millis()) - (linkWasLate ? tookMs : 0));
    }
    wait.slowest =
        wait.slowest.max(new Holdup(Holdup.Kind.LINK, tookMs, peers.members.seat(), seat, 0));
  }

  public void receive(Messenger.Route from, LargeFrame message) {
    if (message instanceof LargeFrame.Offer offer && !isAnother(offer.head().receiver())) {
      heard(peers.senderOf(offer.head()), from.via() != null);
      if (isOfUse(offer.head()) && !isHere(offer.head())) {
        assemblies.offered(from, offer);
      }
    } else if (message instanceof LargeFrame.Pull pull) {
      outbox.sendPiece(from, pull);
    } else if (message instanceof LargeFrame.Piece piece && !isAnother(piece.receiver())) {
      heard(
          peers.isPaired ? piece.seat() : peers.members.seatAt(piece.sender(), 0),
          from.via() != null);
      assemblies.add(from, piece, this::receive);
    }
  }

  /** Whether a frame of its place has all the batches of this one. */
  private boolean isHere(ShuffleFrame head) {
    RangeFrames.Arrival other = head.isOfRange() ? ranges.find(head.key(), head.sender()) : null;
    return other != null && other.frame.has(head.lastKey());
  }

  /** This worker may have an address that another of the attempt had. */
  private boolean isAnother(int receiver) {
    return receiver != 0 && receiver != routes.self() + 1;
  }

  private void heard(int seat, boolean detoured) {
    PeerPaths peer = peers.of(seat);
    if (peer != null) {
      peer.delivered(detoured);
    }
  }

  public void receive(Messenger.Route from, ShuffleFrame.Ask ask) {
    if (peers.isPaired
        && clock.millis() - ask.atMs() >= ShuffleTuning.STALE_MS
        && LongStream.of(ask.keys()).allMatch(key -> key <= committed)) {
      return;
    }
    if (outbox.resend(from, ask, committed) && from.via() != null) {
      asker.askBack(from, ask.asker());
    }
  }

  public void receive(ShuffleFrame.NotYet answer) {
    PeerPaths peer = peers.of(answer.seat());
    if (peer != null) {
      peer.heard();
    }
  }

  /**
   * Hears that the batches through this one are committed, which this member may not have run. All
   * their frames have been made, so it asks at once for those that it lacks.
   */
  public void committedThrough(long batch) {
    committed = Math.max(committed, FrameKeys.receipt(batch));
    for (AwaitedFrames wait : waits.subMap(FrameKeys.NEWS, false, committed, true).values()) {
      if (wait.done != null && !wait.isMade) {
        wait.isMade = true;
        asker.watch(wait);
      }
    }
  }

  /**
   * Whether this member cannot catch up: it has long asked in vain for a frame of a committed
   * batch, or has more of those than the rings would hold.
   */
  public boolean hasLostTouch() {
    return committed > forgottenBatches
        && (ranges.bytesThrough(committed) > ShuffleTuning.RINGS_OF_A_LAGGARD * ringBytes
            || waits.subMap(FrameKeys.NEWS, false, committed, true).values().stream()
                .anyMatch(wait -> wait.isInVain(assemblies)));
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
    if (key < first) {
      return;
    } else if (first == 0) {
      outbox.retireThrough(key);
      ranges.forgetThrough(key);
    } else {
      outbox.forget(first, key);
    }
    cargo.forget(first, key);
    assemblies.drop(head -> isForgotten(head.lastKey()));
    drop(waits.subMap(first, true, key, true));
  }

  public void close() {
    outbox.forget(FrameKeys.NEWS, Long.MAX_VALUE);
    ranges.forgetThrough(Long.MAX_VALUE);
    cargo.forget(0, Long.MAX_VALUE);
    assemblies.drop(head -> true);
    drop(waits);
  }

  void onNews(Consumer<byte[]> handler) {
    onNews = handler;
  }

  /** Starts to wait for news from a place, unless it does so already. */
  void expectNews(int sender) {
    if (!waits.containsKey(FrameKeys.NEWS)) {
      expect(FrameKeys.NEWS, new int[] {sender}, arrived -> {});
    }
  }

  void stopExpectingNews() {
    waits.remove(FrameKeys.NEWS);
  }

  private boolean isCommitted(long key) {
    return key >= 0 && key <= committed;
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
}
