package takt.engine.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import takt.engine.log.Holdup;
import takt.runtime.Parcel;

/**
 * One all-to-all exchange of parcels, with a frame to each neighbour in each hop. Two small values
 * ride along, so that every worker learns the minimum of a number that each gives, and whether any
 * has split a hot key.
 */
public final class Shuffle {
  /**
   * The parcels for this worker's lanes, valid until the batch is forgotten.
   *
   * @param frames how many this worker sent
   * @param splits whether the stage needs a second round; the same on every worker
   */
  public record Delivery(
      List<Parcel> parcels, int frames, Holdup slowest, long least, boolean splits) {}

  private final FrameTransport transport;
  private final ShuffleRoutes routes;
  private final long firstKey;
  private final Consumer<Delivery> done;
  private Holdup slowest = Holdup.NONE;
  private long least;
  private boolean splits;

  private Shuffle(
      FrameTransport transport,
      long firstKey,
      long number,
      boolean splits,
      Consumer<Delivery> done) {
    this.transport = transport;
    this.firstKey = firstKey;
    this.splits = splits;
    this.done = done;
    routes = transport.routes();
    least = number;
  }

  /**
   * Sends this worker's parcels, and calls back when all others' have come.
   *
   * @param stage the one that takes them
   * @param number not negative; 0 takes no room in the frames
   * @param splits whether this worker has set parcels aside for the stage's second round
   */
  public static void exchange(
      FrameTransport transport,
      long batch,
      int stage,
      List<Parcel> made,
      long number,
      boolean splits,
      Consumer<Delivery> done) {
    new Shuffle(transport, FrameKeys.shuffle(batch, stage, false), number, splits, done)
        .hop(0, made);
  }

  /** Like {@link #exchange}, for a stage's second round. */
  public static void exchangeAside(
      FrameTransport transport, long batch, int stage, List<Parcel> made, Consumer<Delivery> done) {
    new Shuffle(transport, FrameKeys.shuffle(batch, stage, true), 0, false, done).hop(0, made);
  }

  private void hop(int hop, List<Parcel> parcels) {
    if (hop == routes.hops()) {
      done.accept(new Delivery(parcels, routes.framesAShuffle(), slowest, least, splits));
      return;
    }
    long key = firstKey + hop;
    Map<Integer, List<Parcel>> byRank = new HashMap<>();
    for (Parcel parcel : parcels) {
      byRank
          .computeIfAbsent(routes.nextToLane(hop, parcel.lane()), r -> new ArrayList<>())
          .add(parcel);
    }
    byte[] body = body();
    for (int target : routes.targets(hop)) {
      transport.send(target, key, byRank.getOrDefault(target, List.of()), body);
    }
    List<Parcel> here = byRank.getOrDefault(routes.self(), new ArrayList<>());
    transport.expect(
        key,
        routes.sources(hop),
        arrived -> {
          for (ShuffleFrame frame : arrived.frames()) {
            here.addAll(frame.parcels());
            hear(frame.body());
          }
          slowest = slowest.max(arrived.slowest());
          hop(hop + 1, here);
        });
  }

  /** The number, unless it is 0, and then one byte if a key is split. */
  private byte[] body() {
    if (least == 0) {
      return splits ? new byte[1] : FrameTransport.NO_BODY;
    }
    return ByteBuffer.allocate(Long.BYTES + (splits ? 1 : 0)).putLong(least).array();
  }

  private void hear(byte[] body) {
    least = Math.min(least, body.length >= Long.BYTES ? ByteBuffer.wrap(body).getLong() : 0);
    splits |= body.length % Long.BYTES == 1;
  }
}
