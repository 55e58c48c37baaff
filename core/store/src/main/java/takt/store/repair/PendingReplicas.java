package takt.store.repair;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Roster;
import takt.base.Roster.Standing;
import takt.store.disk.IndexRun;
import takt.store.disk.LocalBlocks;
import takt.store.placement.BlockPlacement;
import takt.store.placement.Shelves;

/**
 * Tracks which of this worker's blocks their other holders have yet to confirm. Blocks that all
 * have confirmed take no memory here. A confirmation is forgotten when the peer restarts, stops
 * being a holder, or reports a loss.
 */
public final class PendingReplicas implements LocalBlocks.Listener {
  /** How long a holder that went down may take to return before its stand-in gets copies. */
  private static final long GRACE_MS = 5000;

  /** One shelf of which this worker has blocks. */
  private static final class Shelf {
    final Set<IndexRun> runs = new LinkedHashSet<>();
    final boolean isWide;
    List<Debt> debts = List.of();
    int[] holders = {};

    Shelf(int number) {
      isWide = Shelves.isWide(number);
    }
  }

  /** What one peer has yet to confirm of one shelf. */
  static final class Debt {
    final RepairPeer peer;
    final long notBeforeMs;

    /** For each run with unconfirmed rows, the first of them. */
    final Map<IndexRun, Integer> owed = new LinkedHashMap<>();

    private final Shelf shelf;

    private Debt(RepairPeer peer, Shelf shelf, long notBeforeMs) {
      this.peer = peer;
      this.shelf = shelf;
      this.notBeforeMs = notBeforeMs;
    }

    /** Whether its blocks could be computed again. Lineage and jars could not. */
    boolean isReplaceable() {
      return !shelf.isWide;
    }

    private boolean owesAnyOf(Map.Entry<IndexRun, Integer> firstRows) {
      return owed.getOrDefault(firstRows.getKey(), Integer.MAX_VALUE) < firstRows.getValue();
    }
  }

  private final EventLoop loop;
  private final String workerId;
  private final Map<Integer, Shelf> shelves = new LinkedHashMap<>();
  private final Map<String, RepairPeer> peers = new LinkedHashMap<>();
  private BlockPlacement placement = new BlockPlacement(Roster.EMPTY);
  private int ownSeat = -1;

  /** The rows that each run had at the first question since the last move, until all have them. */
  private @Nullable Map<IndexRun, Integer> earlierRows;

  public PendingReplicas(EventLoop loop, String workerId) {
    this.loop = loop;
    this.workerId = workerId;
  }

  public BlockPlacement placement() {
    return placement;
  }

  Collection<RepairPeer> peers() {
    return peers.values();
  }

  public @Nullable RepairPeer peer(String id) {
    return peers.get(id);
  }

  boolean is(Standing standing) {
    return ownSeat >= 0 && placement.roster().member(ownSeat).standing() == standing;
  }

  boolean isRetiring() {
    return ownSeat >= 0 && placement.roster().isRetiring(ownSeat);
  }

  void use(BlockPlacement next) {
    placement = next;
    earlierRows = null;
    ownSeat = next.roster().seatOf(workerId);
    peers.values().removeIf(peer -> !next.isSameProcess(peer.seat, peer.member));
    shelves.forEach((number, shelf) -> place(number, shelf, true));
  }

  @Override
  public void gained(IndexRun run, int fromRow) {
    Shelf shelf = shelves.get(run.key.shelf());
    if (shelf == null) {
      shelf = new Shelf(run.key.shelf());
      shelves.put(run.key.shelf(), shelf);
      place(run.key.shelf(), shelf, false);
    }
    shelf.runs.add(run);
    for (Debt debt : shelf.debts) {
      debt.owed.merge(run, fromRow, Math::min);
      if (run.segment.isSealed()) {
        debt.peer.startOver(loop.millis());
      }
    }
  }

  @Override
  public void removed(IndexRun run) {
    Shelf shelf = shelves.get(run.key.shelf());
    if (shelf != null) {
      shelf.runs.remove(run);
      shelf.debts.forEach(debt -> debt.owed.remove(run));
      if (shelf.runs.isEmpty()) {
        shelf.debts.forEach(debt -> debt.peer.debts.remove(debt));
        shelves.remove(run.key.shelf());
      }
    }
  }

  @Override
  public void damaged(IndexRun run) {
    debts(run).forEach(debt -> debt.peer.mustHear = true);
  }

  /**
   * Notes a peer's generation. If that has changed, all that the peer has confirmed is owed again,
   * and this returns false.
   */
  public boolean vouches(RepairPeer peer, long generation) {
    boolean isSame = peer.generation == null || peer.generation == generation;
    peer.generation = generation;
    if (!isSame) {
      peer.debts.forEach(this::oweAll);
      earlierRows = null;
    }
    return isSame;
  }

  boolean isConfirmed(IndexRun run) {
    return debts(run).stream().noneMatch(debt -> debt.owed.containsKey(run));
  }

  /** Whether the run's shelf has its full number of holders without this worker. */
  boolean isSurplus(IndexRun run) {
    return isSurplus(placement.holders(run.key.shelf()));
  }

  boolean holds(int shelf) {
    return Arrays.stream(placement.holders(shelf)).anyMatch(seat -> seat == ownSeat);
  }

  List<IndexRun> surplusRuns() {
    return shelves.values().stream()
        .filter(shelf -> isSurplus(shelf.holders))
        .flatMap(shelf -> shelf.runs.stream())
        .toList();
  }

  public int blocksShort() {
    long blocks = 0;
    for (Shelf shelf : shelves.values()) {
      Map<IndexRun, Integer> owed = new LinkedHashMap<>();
      if (shelf.holders.length == 0) {
        shelf.runs.forEach(run -> owed.put(run, 0));
      }
      shelf.debts.forEach(debt -> debt.owed.forEach((run, row) -> owed.merge(run, row, Math::min)));
      for (Map.Entry<IndexRun, Integer> entry : owed.entrySet()) {
        blocks += entry.getKey().count() - entry.getValue();
      }
    }
    return (int) Math.min(Integer.MAX_VALUE / 2, blocks);
  }

  /**
   * Whether their holders have confirmed all blocks from before the last move. Unlike {@link
   * #blocksShort}, this comes true while new blocks keep arriving.
   */
  public boolean hasPlacedEarlierBlocks() {
    if (earlierRows == null) {
      earlierRows = new LinkedHashMap<>();
      for (Shelf shelf : shelves.values()) {
        for (IndexRun run : shelf.runs) {
          earlierRows.put(run, run.count());
        }
      }
    }
    earlierRows
        .entrySet()
        .removeIf(rows -> debts(rows.getKey()).stream().noneMatch(debt -> debt.owesAnyOf(rows)));
    return earlierRows.isEmpty();
  }

  private boolean isSurplus(int[] holders) {
    return is(Standing.UP)
        && holders.length >= placement.roster().copies()
        && Arrays.stream(holders).noneMatch(seat -> seat == ownSeat);
  }

  private List<Debt> debts(IndexRun run) {
    Shelf shelf = shelves.get(run.key.shelf());
    return shelf == null ? List.of() : shelf.debts;
  }

  private void place(int number, Shelf shelf, boolean isMove) {
    Roster roster = placement.roster();
    int[] before = shelf.holders;
    boolean lostOne =
        Arrays.stream(before)
            .anyMatch(
                seat ->
                    seat < roster.members().size()
                        && roster.member(seat).standing() == Standing.DOWN);
    List<Debt> stale = new ArrayList<>(shelf.debts);
    shelf.holders = placement.holders(number);
    shelf.debts = new ArrayList<>();
    for (int seat : shelf.holders) {
      if (seat == ownSeat) {
        continue;
      }
      Roster.Member member = roster.member(seat);
      RepairPeer peer = peers.computeIfAbsent(member.id(), unused -> new RepairPeer(seat, member));
      Debt debt = stale.stream().filter(old -> old.peer == peer).findAny().orElse(null);
      if (debt == null) {
        boolean standsIn = lostOne && Arrays.stream(before).noneMatch(old -> old == seat);
        debt = new Debt(peer, shelf, loop.millis() + (standsIn ? GRACE_MS : 0));
        peer.debts.add(debt);
        if (isMove) {
          oweAll(debt);
        }
      }
      stale.remove(debt);
      shelf.debts.add(debt);
    }
    for (Debt debt : stale) {
      debt.owed.clear();
      debt.peer.debts.remove(debt);
    }
  }

  private void oweAll(Debt debt) {
    debt.shelf.runs.forEach(run -> debt.owed.put(run, 0));
    debt.peer.startOver(Math.max(loop.millis(), debt.notBeforeMs));
  }
}
