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
 * One all-to-all exchange of parcels: in each hop, a frame to each neighbour. Since every worker
 * hears from all, it also finds the least of one number from each.
 */
public final class Shuffle {
  /**
   * The parcels for this worker's lanes, valid until the batch is forgotten.
   *
   * @param frames how many this worker sent
   */
  public record Delivery(List<Parcel> parcels, int frames, Holdup slowest, long least) {}

  private final Mail mail;
  private final Routes routes;
  private final long batch;
  private final int stage;
  private final Consumer<Delivery> done;
  private Holdup slowest = Holdup.NONE;
  private long least;

  private Shuffle(Mail mail, long batch, int stage, long number, Consumer<Delivery> done) {
    this.mail = mail;
    this.batch = batch;
    this.stage = stage;
    this.done = done;
    routes = mail.routes();
    least = number;
  }

  /**
   * Sends this worker's parcels, and calls back when all others' have come.
   *
   * @param stage the one that takes them
   * @param number not negative; 0 takes no room in the frames
   */
  public static void exchange(
      Mail mail, long batch, int stage, List<Parcel> made, long number, Consumer<Delivery> done) {
    new Shuffle(mail, batch, stage, number, done).hop(0, made);
  }

  private void hop(int hop, List<Parcel> parcels) {
    if (hop == routes.hops()) {
      done.accept(new Delivery(parcels, routes.framesAShuffle(), slowest, least));
      return;
    }
    long key = Keys.shuffle(batch, stage, hop);
    Map<Integer, List<Parcel>> byRank = new HashMap<>();
    for (Parcel parcel : parcels) {
      byRank
          .computeIfAbsent(routes.nextToLane(hop, parcel.lane()), r -> new ArrayList<>())
          .add(parcel);
    }
    byte[] body =
        least == 0 ? Mail.NO_BODY : ByteBuffer.allocate(Long.BYTES).putLong(least).array();
    for (int target : routes.targets(hop)) {
      mail.send(target, key, byRank.getOrDefault(target, List.of()), body);
    }
    List<Parcel> here = byRank.getOrDefault(routes.self(), new ArrayList<>());
    mail.expect(
        key,
        routes.sources(hop),
        arrived -> {
          for (Frame frame : arrived.frames()) {
            here.addAll(frame.parcels());
            least =
                Math.min(
                    least,
                    frame.body().length == Long.BYTES
                        ? ByteBuffer.wrap(frame.body()).getLong()
                        : 0);
          }
          slowest = slowest.max(arrived.slowest());
          hop(hop + 1, here);
        });
  }
}
