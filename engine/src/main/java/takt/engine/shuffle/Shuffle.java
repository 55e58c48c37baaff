package takt.engine.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import takt.base.Message;
import takt.base.MessageCodec;
import takt.engine.log.Holdup;
import takt.runtime.Parcel;

/**
 * One all-to-all exchange of parcels, with a frame to each neighbour in each hop. The parcels may
 * be of many batches. A note rides along, so that every worker gets the merge of all workers'
 * notes.
 */
public final class Shuffle<N extends Record> {
  /** A parcel and its batch, which is the shuffle's own or a later one. */
  public record Dated(long batch, Parcel parcel) {}

  /**
   * A worker's note.
   *
   * @param merge must be idempotent too, since a note may arrive on several ways
   */
  public record Rider<N extends Record>(Class<N> type, N own, BinaryOperator<N> merge) {}

  /**
   * The parcels for this worker's lanes, valid until the shuffle's batch is forgotten.
   *
   * @param frames how many this worker sent
   * @param note the same on every worker
   */
  public record Delivery<N>(List<Dated> dated, int frames, Holdup slowest, N note) {
    public List<Parcel> parcels() {
      return dated.stream().map(Dated::parcel).toList();
    }
  }

  /** Whether any worker has set parcels aside for the stage's second round. */
  @Message(tag = 71)
  public record Splits(boolean any) {}

  /**
   * @param ahead for each parcel, its batch less the shuffle's; empty if that is 0 for all
   */
  @Message(tag = 70)
  record Body(byte[] note, long[] ahead) {}

  private static final long[] NONE_AHEAD = {};

  private final FrameTransport transport;
  private final ShuffleRoutes routes;
  private final long batch;
  private final long firstKey;
  private final Rider<N> rider;
  private final Consumer<Delivery<N>> done;
  private Holdup slowest = Holdup.NONE;
  private N note;

  private Shuffle(
      FrameTransport transport, long firstKey, Rider<N> rider, Consumer<Delivery<N>> done) {
    this.transport = transport;
    this.firstKey = firstKey;
    this.rider = rider;
    this.done = done;
    routes = transport.routes();
    batch = FrameKeys.batchOf(firstKey);
    note = rider.own();
  }

  /**
   * Sends this worker's parcels, and calls back when all others' have come.
   *
   * @param key see {@link FrameKeys#shuffle}
   */
  public static <N extends Record> void exchange(
      FrameTransport transport,
      long key,
      List<Dated> made,
      Rider<N> rider,
      Consumer<Delivery<N>> done) {
    new Shuffle<>(transport, key, rider, done).hop(0, made);
  }

  /** Exchanges {@link Bundles}, which name their batches themselves. */
  public static void exchangeBundles(
      FrameTransport transport,
      long key,
      List<Parcel> bundles,
      boolean splits,
      Consumer<Delivery<Splits>> done) {
    exchange(
        transport,
        key,
        bundles.stream().map(bundle -> new Dated(FrameKeys.batchOf(key), bundle)).toList(),
        new Rider<>(Splits.class, new Splits(splits), (a, b) -> a.any() ? a : b),
        done);
  }

  private void hop(int hop, List<Dated> parcels) {
    if (hop == routes.hops()) {
      done.accept(new Delivery<>(parcels, routes.framesAShuffle(), slowest, note));
      return;
    }
    long key = firstKey + hop;
    Map<Integer, List<Dated>> byRank = new HashMap<>();
    for (Dated each : parcels) {
      byRank
          .computeIfAbsent(routes.nextToLane(hop, each.parcel().lane()), r -> new ArrayList<>())
          .add(each);
    }
    byte[] sent = MessageCodec.encode(note);
    for (int target : routes.targets(hop)) {
      send(target, key, byRank.getOrDefault(target, List.of()), sent);
    }
    List<Dated> here = byRank.getOrDefault(routes.self(), new ArrayList<>());
    transport.expect(
        key,
        routes.sources(hop),
        arrived -> {
          arrived.frames().forEach(frame -> take(frame, sent, here));
          slowest = slowest.max(arrived.slowest());
          hop(hop + 1, here);
        });
  }

  private void send(int target, long key, List<Dated> dated, byte[] ownNote) {
    List<Parcel> parcels = new ArrayList<>(dated.size());
    long[] ahead = NONE_AHEAD;
    for (Dated each : dated) {
      if (each.batch() != batch) {
        ahead = ahead.length > 0 ? ahead : new long[dated.size()];
        ahead[parcels.size()] = each.batch() - batch;
      }
      parcels.add(each.parcel());
    }
    transport.send(target, key, parcels, MessageCodec.encode(new Body(ownNote, ahead)));
  }

  private void take(ShuffleFrame frame, byte[] ownNote, List<Dated> into) {
    Body body = MessageCodec.decode(Body.class, frame.body());
    for (int i = 0; i < frame.parcels().size(); i++) {
      long ahead = body.ahead().length > 0 ? body.ahead()[i] : 0;
      into.add(new Dated(batch + ahead, frame.parcels().get(i)));
    }
    if (!Arrays.equals(body.note(), ownNote)) {
      note = rider.merge().apply(note, MessageCodec.decode(rider.type(), body.note()));
    }
  }
}
