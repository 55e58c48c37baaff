package takt.engine.shuffle;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.engine.plan.Layout;

/**
 * Who sends to whom, by rank, as one worker sees it.
 *
 * <p>A parcel goes along its sender's row to the <em>relay</em> for its receiver's column, then
 * down that column. Where a row has a hole, another worker of the row relays for that column too.
 * Direct delivery is a grid of one row. The tree follows the same links toward the committer.
 */
public final class Routes {
  private final Layout layout;
  private final int self;
  private final int[] rankOfSeat;
  private final int[][] rows;
  private final int[][] relays;
  private final int[] rowPeers;
  private final int[] columnTargets;
  private final int[] columnSources;
  private final int[] children;

  public Routes(Layout layout, int seat) {
    this.layout = layout;
    rankOfSeat = new int[Arrays.stream(layout.seats()).max().orElseThrow() + 1];
    Arrays.fill(rankOfSeat, -1);
    ranks().forEach(rank -> rankOfSeat[layout.seats()[rank]] = rank);
    self = rankOfSeat[seat];
    rows = new int[ranks().map(this::row).max().orElseThrow() + 1][];
    Arrays.setAll(rows, row -> ranks().filter(rank -> row(rank) == row).toArray());
    relays = Arrays.stream(rows).map(this::relaysOf).toArray(int[][]::new);
    rowPeers = Arrays.stream(rows[row(self)]).filter(rank -> rank != self).toArray();
    columnTargets =
        ranks().filter(rank -> row(rank) != row(self) && relay(self, rank) == self).toArray();
    columnSources =
        IntStream.range(0, rows.length)
            .filter(row -> row != row(self) && rows[row].length > 0)
            .map(row -> relays[row][column(self)])
            .toArray();
    children = ranks().filter(rank -> rank != self && parentOf(rank) == self).toArray();
  }

  public int self() {
    return self;
  }

  public int size() {
    return layout.seats().length;
  }

  public int seat(int rank) {
    return layout.seats()[rank];
  }

  public int rankOfSeat(int seat) {
    return rankOfSeat[seat];
  }

  public boolean isRoot() {
    return self == layout.committer();
  }

  public boolean isRouted() {
    return rows.length > 1;
  }

  /** Every worker that this one exchanges frames with in each batch. */
  public int[] peers() {
    return Stream.of(rowPeers, columnTargets, columnSources)
        .flatMapToInt(Arrays::stream)
        .distinct()
        .toArray();
  }

  /** How many frames this worker sends in one shuffle. */
  public int framesAShuffle() {
    return rowPeers.length + columnTargets.length;
  }

  int rankOfLane(int lane) {
    return rankOfSeat[layout.seatOfLane(lane)];
  }

  /** Both ends of the first hop. */
  int[] rowPeers() {
    return rowPeers;
  }

  int[] columnTargets() {
    return columnTargets;
  }

  int[] columnSources() {
    return columnSources;
  }

  int[] children() {
    return children;
  }

  int parent() {
    return parentOf(self);
  }

  int relay(int from, int to) {
    return relays[row(from)][column(to)];
  }

  /**
   * A third worker, if there is one, on which links to both ends are likely to be open; else -1.
   */
  int detourTo(int peer, int tries, RandomGenerator random) {
    int[] shared =
        ranks()
            .filter(
                rank -> rank != self && rank != peer && aligned(rank, self) && aligned(rank, peer))
            .toArray();
    // Now and then any worker, where so few are shared that they may all be out of reach.
    boolean near = shared.length > 2 || (shared.length > 0 && random.nextInt(4) > 0);
    int[] choice = near ? shared : ranks().filter(rank -> rank != self && rank != peer).toArray();
    if (choice.length == 0) {
      return -1;
    }
    // In turn, so that a try does not take the way on which the last one was lost.
    return choice[near ? (self + peer + tries) % choice.length : random.nextInt(choice.length)];
  }

  private boolean aligned(int a, int b) {
    return row(a) == row(b) || column(a) == column(b);
  }

  private int parentOf(int rank) {
    int relay = relay(rank, layout.committer());
    return relay == rank ? layout.committer() : relay;
  }

  private int[] relaysOf(int[] row) {
    int[] byColumn = new int[layout.columns()];
    Arrays.setAll(byColumn, column -> row.length == 0 ? -1 : row[column % row.length]);
    for (int rank : row) {
      byColumn[column(rank)] = rank;
    }
    return byColumn;
  }

  private IntStream ranks() {
    return IntStream.range(0, size());
  }

  private int row(int rank) {
    return layout.places()[rank] / layout.columns();
  }

  private int column(int rank) {
    return layout.places()[rank] % layout.columns();
  }
}
