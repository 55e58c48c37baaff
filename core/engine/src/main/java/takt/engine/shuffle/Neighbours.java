package takt.engine.shuffle;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.meta.Scope;
import takt.engine.policy.ShuffleTuning;

/**
 * Opens a worker's links along its row and column before a job needs them, one at a time. When a
 * large cluster opens them all at once, many take seconds, and so do the detours around them.
 */
public final class Neighbours {
  private final Scope scope;
  private final String id;
  private final Supplier<Roster> roster;
  private final Deque<String> toOpen = new ArrayDeque<>();
  private long version;
  private long settledAtMs = Long.MAX_VALUE;

  public Neighbours(Scope scope, String id, Supplier<Roster> roster) {
    this.scope = scope;
    this.id = id;
    this.roster = roster;
  }

  public void start() {
    scope.every(ShuffleTuning.LINK_PAUSE_MS, this::openNext);
  }

  private void openNext() {
    Roster now = roster.get();
    if (now.version() != version) {
      version = now.version();
      settledAtMs = scope.millis() + ShuffleTuning.ROSTER_SETTLED_MS;
      toOpen.clear();
    } else if (scope.millis() >= settledAtMs) {
      settledAtMs = Long.MAX_VALUE;
      list(now);
    } else if (!toOpen.isEmpty()) {
      scope.world().network().connect(toOpen.remove());
    }
  }

  /**
   * Lists the links to open. Only one end opens a link, and the rule gives each worker about half
   * of its own.
   */
  private void list(Roster now) {
    int self = now.seatOf(id);
    Grid grid = Grid.of(now);
    if (self < 0 || grid.rows() < 2) {
      return;
    }
    for (int seat : grid.neighbours(self)) {
      if (now.member(seat).standing().answers() && (self < seat) == ((self + seat) % 2 == 0)) {
        toOpen.add(now.member(seat).address());
      }
    }
  }
}
