package takt.base;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger.Route;

/**
 * A way around a slow or dead link, through a third worker. Frames, blocks and publishers' news all
 * use the same rule: a node that has waited too long asks again through a third worker, the answer
 * comes back that way, and that route is then used for a while. They differ only in how long they
 * wait.
 *
 * @param route null in {@link #NONE}
 */
public record Detour(@Nullable Route route, long untilMs) {
  public static final Detour NONE = new Detour(null, 0);

  /** The route, while it is still to be used. */
  public @Nullable Route at(long nowMs) {
    return nowMs < untilMs ? route : null;
  }

  /** The seats of all workers that could pass a message on between two nodes. */
  public static int[] thirds(Roster roster, String from, String to) {
    return Arrays.stream(roster.seats(Roster.Standing::answers))
        .filter(
            seat ->
                !roster.member(seat).address().equals(from)
                    && !roster.member(seat).address().equals(to))
        .toArray();
  }

  /** The address of one of these seats, or null if there are none. */
  public static @Nullable String anyOf(int[] seats, Roster roster, RandomGenerator random) {
    return seats.length == 0 ? null : roster.member(seats[random.nextInt(seats.length)]).address();
  }
}
