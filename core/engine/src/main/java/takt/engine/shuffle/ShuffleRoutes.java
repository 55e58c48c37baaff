package takt.engine.shuffle;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Pairing;

/**
 * Who sends to whom, by rank, as one worker sees it. Shuffle buffers cross the {@link ShuffleGrid},
 * and the tree follows the same links toward the committer.
 */
public final class ShuffleRoutes {
  private final AttemptLayout layout;
  private final ShuffleGrid shuffleGrid;
  private final int self;
  private final int lanes;
  private final int[] rankOfPlace;
  private final int[][] targets;
  private final int[][] sources;
  private final int[] peers;
  private final int[] children;
  private final int framesAShuffle;

  public ShuffleRoutes(AttemptLayout layout, int place) {
    this.layout = layout;
    shuffleGrid = ShuffleGrid.of(layout);
    lanes = layout.routing().lanes();
    rankOfPlace = ShuffleGrid.indexesOf(layout.places());
    self = rankOfPlace[place];
    targets = new int[shuffleGrid.hops()][];
    sources = new int[shuffleGrid.hops()][];
    Arrays.setAll(
        targets,
        hop ->
            inStep(hop)
                .map(to -> shuffleGrid.next(hop, self, to))
                .filter(to -> to != self)
                .distinct()
                .boxed()
                .sorted(Comparator.comparing(to -> Math.floorMod(to - self, size())))
                .mapToInt(to -> to)
                .toArray());
    Arrays.setAll(
        sources,
        hop -> inStep(hop).filter(from -> shuffleGrid.next(hop, from, self) == self).toArray());
    peers =
        Stream.concat(Arrays.stream(targets), Arrays.stream(sources))
            .flatMapToInt(Arrays::stream)
            .distinct()
            .toArray();
    framesAShuffle = Arrays.stream(targets).mapToInt(some -> some.length).sum();
    children = others().filter(rank -> parentOf(rank) == self).toArray();
  }

  public int self() {
    return self;
  }

  public int size() {
    return layout.places().length;
  }

  /** Only for a layout without pairs. */
  public int seat(int rank) {
    return layout.places()[rank];
  }

  public int rankOfPlace(int place) {
    return rankOfPlace[place];
  }

  public boolean isRoot() {
    return self == layout.committer();
  }

  /** Every worker that this one exchanges frames with in each batch. */
  public int[] peers() {
    return peers;
  }

  /** How many frames this worker sends in one shuffle. */
  public int framesAShuffle() {
    return framesAShuffle;
  }

  @Nullable Pairing pairing() {
    return layout.pairing();
  }

  int hops() {
    return shuffleGrid.hops();
  }

  /** Each worker begins with the next after itself, so that none gets all of its frames last. */
  int[] targets(int hop) {
    return targets[hop];
  }

  int[] sources(int hop) {
    return sources[hop];
  }

  /** The hop in which a place is this one's {@linkplain takt.runtime.Teams neighbour}, or -1. */
  int hopTo(int rank) {
    return shuffleGrid.hopBetween(self, rank);
  }

  /** A lane's number may be raised by this, to set a shuffle buffer apart on the same way. */
  public int lanes() {
    return lanes;
  }

  public int rankOfLane(int lane) {
    return rankOfPlace[layout.placeOfLane(lane % lanes)];
  }

  /** Where a shuffle buffer for a lane goes from here, which may be this worker. */
  int nextToLane(int hop, int lane) {
    return shuffleGrid.next(hop, self, rankOfLane(lane));
  }

  public int[] children() {
    return children;
  }

  public int parent() {
    return parentOf(self);
  }

  /** The third workers whose links to both this one and a peer belong to the grid. */
  int[] between(int peer) {
    return others()
        .filter(
            rank ->
                rank != peer
                    && shuffleGrid.areLinked(rank, self)
                    && shuffleGrid.areLinked(rank, peer))
        .toArray();
  }

  private int parentOf(int rank) {
    int parent = rank;
    for (int hop = 0; hop < shuffleGrid.hops() && parent == rank; hop++) {
      parent = shuffleGrid.next(hop, rank, layout.committer());
    }
    return parent;
  }

  /** The others that, before a hop, hold shuffle buffers for the same workers as this one. */
  private IntStream inStep(int hop) {
    return others().filter(rank -> shuffleGrid.agreeBefore(hop, rank, self));
  }

  private IntStream others() {
    return IntStream.range(0, size()).filter(rank -> rank != self);
  }
}
