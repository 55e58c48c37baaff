package takt.engine.shuffle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import takt.engine.log.Holdup;
import takt.runtime.Parcel;

/**
 * One all-to-all exchange of parcels: a frame to each worker in the row, then one to each in the
 * column.
 */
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
    Routes routes = mail.routes();
    List<Parcel> passing =
        hop(
            mail,
            Keys.shuffle(batch, stage, 0),
            routes.rowPeers(),
            made,
            to -> routes.relay(routes.self(), to));
    mail.expect(
        Keys.shuffle(batch, stage, 0),
        routes.rowPeers(),
        alongRow -> {
          alongRow.frames().forEach(frame -> passing.addAll(frame.parcels()));
          List<Parcel> mine =
              hop(mail, Keys.shuffle(batch, stage, 1), routes.columnTargets(), passing, to -> to);
          mail.expect(
              Keys.shuffle(batch, stage, 1),
              routes.columnSources(),
              downColumn -> {
                downColumn.frames().forEach(frame -> mine.addAll(frame.parcels()));

                done.accept(
                    new Delivery(
                        mine,
                        routes.framesAShuffle(),
                        alongRow.slowest().max(downColumn.slowest())));
              });
        });
  }

  /** Sends each target its frame, and returns the parcels that stay here. */
  private static List<Parcel> hop(
      Mail mail, long key, int[] targets, List<Parcel> parcels, IntUnaryOperator nextHop) {
    Map<Integer, List<Parcel>> byRank = new HashMap<>();
    for (Parcel parcel : parcels) {
      int rank = nextHop.applyAsInt(mail.routes().rankOfLane(parcel.lane()));
      byRank.computeIfAbsent(rank, r -> new ArrayList<>()).add(parcel);
    }
    for (int target : targets) {
      mail.send(target, key, byRank.getOrDefault(target, List.of()), Mail.NO_BODY);
    }
    return byRank.getOrDefault(mail.routes().self(), new ArrayList<>());
  }
}
