package takt.engine.shuffle;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Detour;
import takt.base.Roster;
import takt.engine.protocol.PlaceMembers;

/** Picks the third worker through which to reach a peer. */
final class ThirdWorkers {
  private final ShuffleRoutes routes;
  private final Peers peers;
  private final PlaceMembers members;
  private final Supplier<Roster> roster;
  private final RandomGenerator random;
  private final Map<Integer, int[]> between = new HashMap<>();

  ThirdWorkers(ShuffleRoutes routes, Peers peers, Supplier<Roster> roster, RandomGenerator random) {
    this.peers = peers;
    members = peers.members;
    this.routes = routes;
    this.roster = roster;
    this.random = random;
  }

  /**
   * Its address, or null if this try is to go directly.
   *
   * @param reached whether a worker's link to this one has just been seen to work
   */
  @Nullable String via(PeerPaths to, int tries, IntPredicate reached) {
    int peer = members.rankOf(to.seat);
    int[] near = sparingLoneMembers(between.computeIfAbsent(peer, routes::between));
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
      int third = members.preferred(choice[turn % choice.length]);
      List<Roster.Member> all = roster.get().members();
      return third >= 0 && third < all.size() ? all.get(third).address() : null;
    }
    return near.length == 0 && tries % 2 == 1 ? null : anyBut(to.seat);
  }

  /** Each batch waits for a member that has no partner, so others are taken if there are enough. */
  private int[] sparingLoneMembers(int[] ranks) {
    int[] paired = Arrays.stream(ranks).filter(peers::hasTwo).toArray();
    return paired.length >= 2 ? paired : ranks;
  }

  @Nullable String anyVia(PeerPaths peer) {
    return via(peer, random.nextInt(4 * routes.size()), third -> true);
  }

  /** Any worker that answers but these two, even one outside the attempt. */
  private @Nullable String anyBut(int peerSeat) {
    Roster now = roster.get();
    String own = now.member(members.seat()).address();
    return Detour.anyOf(Detour.thirds(now, own, now.member(peerSeat).address()), now, random);
  }
}
