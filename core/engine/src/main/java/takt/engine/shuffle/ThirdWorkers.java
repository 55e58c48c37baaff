package takt.engine.shuffle;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Detour;
import takt.base.Roster;

/** Picks the third worker through which to reach a peer. */
final class ThirdWorkers {
  private final ShuffleRoutes routes;
  private final Supplier<Roster> roster;
  private final RandomGenerator random;
  private final Map<Integer, int[]> between = new HashMap<>();

  ThirdWorkers(ShuffleRoutes routes, Supplier<Roster> roster, RandomGenerator random) {
    this.routes = routes;
    this.roster = roster;
    this.random = random;
  }

  /**
   * Its address, or null if this try is to go directly.
   *
   * @param reached whether a worker's link to this one has just been seen to work
   */
  @Nullable String via(int peer, int tries, IntPredicate reached) {
    int[] near = between.computeIfAbsent(peer, routes::between);
    // With only one or two shared neighbours, every fourth try uses any worker, since those few may
    // be out of reach.
    if (near.length > 2 || (near.length > 0 && tries % 4 != 0)) {
      // Prefers third workers whose link has just worked, since a stall often hits several links of
      // one machine.
      int[] proven = Arrays.stream(near).filter(reached).toArray();
      int[] choice = proven.length > 1 || (proven.length == 1 && tries % 2 == 1) ? proven : near;
      // Takes them in turn, so that a try avoids the way on which the last was lost. The peer is
      // probably asking too, so the two start half a circle apart.
      int turn = routes.self() + peer + tries + (routes.self() < peer ? choice.length / 2 : 0);
      return roster.get().member(routes.seat(choice[turn % choice.length])).address();
    }
    return near.length == 0 && tries % 2 == 1 ? null : anyBut(routes.seat(peer));
  }

  @Nullable String anyVia(int peer) {
    return via(peer, random.nextInt(4 * routes.size()), third -> true);
  }

  /** Any worker that answers but these two, even one outside the attempt. */
  private @Nullable String anyBut(int peerSeat) {
    Roster now = roster.get();
    String own = now.member(routes.seat(routes.self())).address();
    return Detour.anyOf(Detour.thirds(now, own, now.member(peerSeat).address()), now, random);
  }
}
