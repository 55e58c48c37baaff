package takt.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import takt.base.Detour;
import takt.base.Messenger.Route;
import takt.base.Roster;
import takt.base.World;
import takt.store.placement.BlockPlacement;

/** Picks the way to a worker, so that a dead or stalled link to it is routed around. */
public final class WorkerRoutes {
  private static final long REMEMBER_MS = 5000;

  /** Up to this many tries, a detour keeps to links that the grid has open already. */
  private static final int NEAR_TRIES = 4;

  private final World world;
  private final Map<String, Detour> detours = new HashMap<>();
  private BlockPlacement placement = new BlockPlacement(Roster.EMPTY);
  private int ownSeat = -1;

  public WorkerRoutes(World world) {
    this.world = world;
  }

  public void use(BlockPlacement next) {
    placement = next;
    detours.clear();
    ownSeat =
        Arrays.stream(next.answering())
            .filter(seat -> address(seat).equals(world.network().address()))
            .findFirst()
            .orElse(-1);
  }

  /** The seat of the worker that this node is, or -1. */
  public int ownSeat() {
    return ownSeat;
  }

  /**
   * The route for a try. The first goes the way that worked last. Of the later ones, two in three
   * take a detour, and the third goes directly.
   */
  public Route to(int seat, int tries) {
    String address = address(seat);
    if (tries == 0) {
      Route known = detours.getOrDefault(address, Detour.NONE).at(world.loop().millis());
      return known != null ? known : Route.to(address);
    }
    int[] thirds = tries % 3 == 0 || seat == ownSeat ? new int[0] : thirds(seat, tries);
    return new Route(address, Detour.anyOf(thirds, placement.roster(), world.random()));
  }

  /**
   * Notes that an answer came this way.
   *
   * @param retried whether it answers a retry, and shows that the first try did not get through
   */
  public void heard(Route from, boolean retried) {
    if (from.via() == null) {
      detours.remove(from.address());
    } else if (retried) {
      detours.put(from.address(), new Detour(from, world.loop().millis() + REMEMBER_MS));
    }
  }

  /** min(firstMs × 2^tries, longestMs). */
  public static long backoffMs(long firstMs, int tries, long longestMs) {
    return Math.min(firstMs << Math.min(tries, 16), longestMs);
  }

  private int[] thirds(int seat, int tries) {
    if (tries <= NEAR_TRIES && ownSeat >= 0) {
      int[] own = placement.neighboursUp(ownSeat);
      int[] shared =
          Arrays.stream(placement.neighboursUp(seat))
              .filter(third -> Arrays.stream(own).anyMatch(mine -> mine == third))
              .toArray();
      if (shared.length > 0) {
        return shared;
      }
    }
    return Detour.thirds(placement.roster(), world.network().address(), address(seat));
  }

  private String address(int seat) {
    return placement.roster().member(seat).address();
  }
}
