package takt.store.placement;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Grid;
import takt.base.Roster;
import takt.base.Roster.Standing;
import takt.store.BlockId;

/**
 * Which workers hold each shelf under one roster: a pure function, the same on every node. The
 * arrays it returns are shared, and must not be changed.
 */
public final class BlockPlacement {

  private final Roster roster;
  private final Grid grid;
  private final HomeSeats homes;
  private final HolderSets holderSets;
  private final int[] up;

  /** They hold only those copies of a wide shelf for which the others are too few. */
  private final int[] sparesUp;

  private final int[] leaving;
  private final int[] answering;
  private final Set<String> addresses;
  private final int[] hostOf;

  /** By seat, the worker that holds its shelves: itself, or for a spare another of its machine. */
  private final int[] standIn;

  private final int hostsUp;
  private final int quorum;
  private final boolean lacksSecondHost;
  private final Map<Integer, int[]> neighboursUp = new HashMap<>();
  private final Map<Integer, int[]> lines = new HashMap<>();
  private final Map<Integer, int[]> holders = new HashMap<>();

  /** The placement if no worker were down, once it is needed. */
  private @Nullable BlockPlacement usual;

  private final boolean isAnyDown;

  public BlockPlacement(Roster roster) {
    this.roster = roster;
    grid = Grid.of(roster);
    homes = HomeSeats.of(Math.max(1, roster.members().size()));
    up = Arrays.stream(roster.seats(s -> s == Standing.UP)).filter(this::isUp).toArray();
    sparesUp = Arrays.stream(roster.seats(s -> s == Standing.UP)).filter(roster::isSpare).toArray();
    leaving = roster.seats(s -> s == Standing.LEAVING);
    answering = roster.seats(Standing::answers);
    addresses = roster.members().stream().map(Roster.Member::address).collect(Collectors.toSet());
    Map<String, Integer> hosts = new HashMap<>();
    hostOf = new int[roster.members().size()];
    for (int seat = 0; seat < hostOf.length; seat++) {
      int next = hosts.size();
      hostOf[seat] = hosts.computeIfAbsent(roster.member(seat).host(), unused -> next);
    }
    standIn = standIns();
    holderSets = new HolderSets(grid, hostOf);
    isAnyDown = roster.seats(s -> s == Standing.DOWN).length > 0;
    hostsUp = hosts(up);
    lacksSecondHost = roster.lacksSecondHost();
    quorum = quorumOf(roster);
  }

  /** How many copies make a block durable. */
  public static int quorumOf(Roster roster) {
    int seated = roster.seats(s -> s != Standing.GONE).length;
    return Math.max(1, Math.min(2, Math.min(roster.copies(), seated)));
  }

  private int[] standIns() {
    Map<String, List<Integer>> placed =
        Arrays.stream(roster.placed())
            .boxed()
            .collect(Collectors.groupingBy(seat -> roster.member(seat).machine()));
    int[] all = IntStream.range(0, hostOf.length).toArray();
    for (int spare : roster.spares().stream().toArray()) {
      List<Integer> mates = placed.getOrDefault(roster.member(spare).machine(), List.of(spare));
      all[spare] = mates.get(Math.floorMod(weight(0, spare) >>> 32, mates.size()));
    }
    return all;
  }

  private int home(int shelf) {
    return standIn[homes.home(shelf)];
  }

  /**
   * A shelf whose first holder is this seat. Where possible its number encodes all three holders,
   * so that a change of the grid moves nothing.
   */
  public int shelfOf(int seat, long turn) {
    int shelf = Shelves.own(seat, turn);
    int[] triple = seat < hostOf.length ? triple(shelf, standIn[seat]) : new int[0];
    return Shelves.canSpell(triple) ? Shelves.spell(triple) : shelf;
  }

  public Roster roster() {
    return roster;
  }

  /** Whether a roster is news: rosters can arrive out of order, and more than once. */
  public boolean isBefore(Roster next) {
    return next.version() > roster.version() || roster.members().isEmpty();
  }

  /** Whether this very process still has the seat, and answers. */
  public boolean isSameProcess(int seat, Roster.Member known) {
    return seat < hostOf.length
        && roster.member(seat).standing().answers()
        && roster.member(seat).with(known.standing()).equals(known);
  }

  public boolean isWorker(String address) {
    return addresses.contains(address);
  }

  public int[] answering() {
    return answering;
  }

  /** The seat that leads the making of a job's lost output, or -1. */
  public int recomputer(long job) {
    return best(Long.hashCode(job), up.length > 0 ? up : answering, any -> true);
  }

  public int[] holders(int shelf) {
    return holders.computeIfAbsent(shelf, this::choose);
  }

  /**
   * Whether copies on these of its holders make a block durable. Lineage, code and imported state
   * cannot be made again, so they also wait for a second host that is down.
   */
  public boolean isDurable(BlockId block, int[] seats) {
    boolean isImported = block.fence().attempt() == 0;
    boolean canBeRecomputed =
        block.kind() == BlockId.Kind.OUTPUT
            || (block.kind() == BlockId.Kind.CHECKPOINT && !isImported);
    return seats.length >= quorum
        && hosts(seats) >= Math.min(quorum, hosts(holders(block.shelf())))
        && (canBeRecomputed || !lacksSecondHost);
  }

  /** Where copies that have not reached the holders yet most likely are. */
  public int[] nearHome(int shelf) {
    return hostOf.length == 0 ? up : neighboursUp(home(shelf));
  }

  public int[] neighboursUp(int seat) {
    return neighboursUp.computeIfAbsent(
        seat, unused -> Arrays.stream(grid.neighbours(seat)).filter(this::isUp).toArray());
  }

  private int[] choose(int shelf) {
    int copies = roster.copies();
    if (Shelves.isOfGroup(shelf) && copies > 1 && up.length > copies) {
      return chooseOnSide(shelf);
    }
    int[] spares = Shelves.isWide(shelf) ? sparesUp : new int[0];
    if (Shelves.isWide(shelf)) {
      copies = Math.max(copies, Math.min(2 * copies - 1, up.length + spares.length));
    }
    int[] chosen = new int[Math.min(copies, up.length + spares.length + leaving.length)];
    if (chosen.length == 0) {
      return chosen;
    }
    Preference preference = new Preference(shelf);
    for (int n = 0; n < chosen.length; n++) {
      // Each copy takes a new host while there is one, so one is left exactly if n < hostsUp.
      int seat = preference.firstUp(free(chosen, n, n < hostsUp));
      seat = seat >= 0 ? seat : best(shelf, spares, free(chosen, n, false));
      seat = seat >= 0 ? seat : best(shelf, leaving, free(chosen, n, true));
      chosen[n] = seat >= 0 ? seat : best(shelf, leaving, free(chosen, n, false));
    }
    return chosen;
  }

  /**
   * A set of the shelf's {@linkplain Sides side}, or else one holder more than there are copies.
   * The usual holders stay as far as they are up, so a loss moves only the lost copies.
   */
  private int[] chooseOnSide(int shelf) {
    int copies = roster.copies();
    int side = Shelves.side(shelf);
    int[] chosen = new int[copies + 1];
    int n = 0;
    for (int seat : isAnyDown ? usual().holders(shelf) : new int[0]) {
      if (isUp(seat)) {
        chosen[n++] = seat;
      }
    }
    Preference preference = null;
    for (; n <= copies; n++) {
      int hosts = hosts(chosen, n);
      if (n == copies && Sides.of(chosen, n) == side && hosts >= Math.min(copies, hostsUp)) {
        break;
      }
      preference = preference == null ? new Preference(shelf) : preference;
      IntPredicate free = free(chosen, n, hosts < hostsUp);
      int colour = Sides.of(chosen, n) ^ side;
      int seat =
          n == copies - 1 ? preference.firstUp(s -> Sides.colour(s) == colour && free.test(s)) : -1;
      chosen[n] = seat >= 0 ? seat : preference.firstUp(free);
    }
    return Arrays.copyOf(chosen, n);
  }

  private BlockPlacement usual() {
    if (usual == null) {
      usual = new BlockPlacement(roster.withNoneDown());
    }
    return usual;
  }

  /** The order in which the workers that are up are asked to hold a shelf. */
  private final class Preference {
    private final int shelf;
    private final int home;
    private final int[] triple;

    Preference(int shelf) {
      this.shelf = shelf;
      home = home(shelf);
      triple = triple(shelf, home);
    }

    /** The first that passes the test, or -1. */
    int firstUp(IntPredicate fits) {
      if (isUp(home) && fits.test(home)) {
        return home;
      }
      for (int seat : triple) {
        if (isUp(seat) && fits.test(seat)) {
          return seat;
        }
      }
      boolean isOnGrid = triple.length > 1 && isSeated(home) && isSeated(triple[1]);
      boolean inRow = isOnGrid ? grid.row(triple[1]) == grid.row(home) : weight(shelf, home) < 0;
      int seat = best(shelf, line(home, inRow), fits);
      seat = seat >= 0 ? seat : best(shelf, neighboursUp(home), fits);
      return seat >= 0 ? seat : best(shelf, up, fits);
    }
  }

  /**
   * A shelf's preferred holders. A seat's own shelves take its sets in turn, and a key group's
   * shelf takes one by a hash.
   */
  private int[] triple(int shelf, int home) {
    if (shelf < 0) {
      return Arrays.stream(Shelves.spelled(shelf))
          .filter(seat -> seat < hostOf.length)
          .map(seat -> standIn[seat])
          .toArray();
    } else if (!isSeated(home)) {
      return new int[0];
    }
    long choice = weight(Shelves.groupOf(shelf), 0) >>> 32;
    if (!Shelves.isOfGroup(shelf)) {
      return holderSets.of(home, choice + Shelves.kind(shelf));
    }
    int side = Shelves.side(shelf);
    int[] triple = holderSets.onSide(home, choice, side);
    return triple.length > 0 ? triple : holderSets.hashed(home, side, seat -> weight(shelf, seat));
  }

  /**
   * The home's neighbours that are up in its row, or in its column. Holders in one line have links
   * to each other, so repair opens none.
   */
  private int[] line(int home, boolean isRow) {
    return lines.computeIfAbsent(
        isRow ? home : ~home,
        unused ->
            Arrays.stream(neighboursUp(home))
                .filter(seat -> (grid.row(seat) == grid.row(home)) == isRow)
                .toArray());
  }

  /** Rendezvous hashing: the heaviest candidate that passes the test, or -1. */
  private static int best(int shelf, int[] candidates, IntPredicate fits) {
    int best = -1;
    long heaviest = Long.MIN_VALUE;
    for (int seat : candidates) {
      long weight = weight(shelf, seat);
      if (weight >= heaviest && fits.test(seat)) {
        best = seat;
        heaviest = weight;
      }
    }
    return best;
  }

  private IntPredicate free(int[] chosen, int n, boolean newHost) {
    return seat -> isFree(seat, chosen, n, newHost);
  }

  /** Whether a seat, and if so asked its host, is not among the first n chosen. */
  private boolean isFree(int seat, int[] chosen, int n, boolean newHost) {
    for (int i = 0; i < n; i++) {
      if (chosen[i] == seat || (newHost && hostOf[chosen[i]] == hostOf[seat])) {
        return false;
      }
    }
    return true;
  }

  static long weight(int shelf, int seat) {
    long h = (((long) shelf << 32) | seat) * 0x9E3779B97F4A7C15L;
    h = (h ^ (h >>> 32)) * 0xBF58476D1CE4E5B9L;
    return (h ^ (h >>> 29)) * 0x94D049BB133111EBL;
  }

  private boolean isSeated(int seat) {
    return roster.member(seat).standing() != Standing.GONE && !roster.isSpare(seat);
  }

  private boolean isUp(int seat) {
    return roster.member(seat).standing() == Standing.UP && !roster.isSpare(seat);
  }

  private int hosts(int[] seats) {
    return (int) Arrays.stream(seats).map(seat -> hostOf[seat]).distinct().count();
  }

  /** The same for the first few seats. */
  private int hosts(int[] seats, int n) {
    int hosts = 0;
    for (int i = 0; i < n; i++) {
      hosts += isFree(seats[i], seats, i, true) ? 1 : 0;
    }
    return hosts;
  }
}
