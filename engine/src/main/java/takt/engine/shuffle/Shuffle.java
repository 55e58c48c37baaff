package takt.engine.shuffle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import takt.engine.log.Holdup;
import takt.runtime.Parcel;

/** One all-to-all exchange of parcels: in each hop, a frame to each neighbour. */
public final class Shuffle {
  /**
   * The parcels for this worker's lanes, valid until the batch is forgotten.
   *
   * @param frames how many this worker sent
   */
  public record Delivery(List<Parcel> parcels, int frames, Holdup slowest) {}

  private Shuffle() {}

  /**
   * Sends this worker's parcels, and calls back when all others' have come.
   *
   * @param stage the one that takes them
   */
  public static void exchange(
      Mail mail, long batch, int stage, List<Parcel> made, Consumer<Delivery> done) {
    hop(mail, batch, stage, 0, made, Holdup.NONE, done);
  }

  private static void hop(
      Mail mail,
      long batch,
      int stage,
      int hop,
      List<Parcel> parcels,
      Holdup slowest,
      Consumer<Delivery> done) {
    Routes routes = mail.routes();
    if (hop == routes.hops()) {
      done.accept(new Delivery(parcels, routes.framesAShuffle(), slowest));
      return;
    }
    long key = Keys.shuffle(batch, stage, hop);
    Map<Integer, List<Parcel>> byRank = new HashMap<>();
    for (Parcel parcel : parcels) {
      byRank
          .computeIfAbsent(routes.nextToLane(hop, parcel.lane()), r -> new ArrayList<>())
          .add(parcel);
    }
    for (int target : routes.targets(hop)) {
      mail.send(target, key, byRank.getOrDefault(target, List.of()), Mail.NO_BODY);
    }
    List<Parcel> here = byRank.getOrDefault(routes.self(), new ArrayList<>());
    mail.expect(
        key,
        routes.sources(hop),
        arrived -> {
          arrived.frames().forEach(frame -> here.addAll(frame.parcels()));
          hop(mail, batch, stage, hop + 1, here, slowest.max(arrived.slowest()), done);
        });
  }
}
