package takt.engine.coordinator.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.RestartRequest;
import takt.engine.job.JobRecord;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.RecoveryTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.Control;
import takt.engine.protocol.CopyAhead;
import takt.engine.protocol.Members;
import takt.engine.protocol.RoutePlaces;
import takt.runtime.input.PartitionSet;
import takt.store.Blocks;
import takt.store.placement.Shelves;

/**
 * Makes an attempt's layout. A key group stays where it is unless it is to be moved. Those that
 * nobody holds are spread over all lanes by their load, where possible on workers that have a copy
 * of their checkpoint, or a link to one. So are those that are rebuilt although they are held, if
 * they are few: their place would load and replay them all by itself, while all others wait.
 */
final class KeyGroupPlacement {
  private final Roster roster;
  private final Grid links;
  private final int laneStride;
  private final int[] laneOfGroup;
  private final List<AttemptStart.Move> moves = new ArrayList<>();
  private final Placement placement;

  /**
   * @param roster see {@link takt.engine.coordinator.balance.PairTeam#roster}
   * @param sidelined the seats that should take no key groups
   * @param weights what each key group lately cost, and at least 1
   */
  KeyGroupPlacement(
      LeaderTerm term,
      Roster roster,
      FencedJob fenced,
      RebuildPlanner rebuildPlanner,
      BitSet sidelined,
      long[] weights,
      RestartRequest request,
      @Nullable AttemptLayout earlier) {
    JobRecord job = fenced.job();
    this.roster = roster;
    links = Grid.of(roster);
    laneStride =
        term.roster().members().stream().mapToInt(Roster.Member::lanes).max().orElseThrow();
    laneOfGroup = new int[job.spec().settings().keyGroups()];
    int[] answering = rebuildPlanner.answers().stream().mapToInt(Control.Stopped::seat).toArray();
    int[] takers =
        orElse(
            Arrays.stream(answering).filter(seat -> isUp(seat) && !sidelined.get(seat)).toArray(),
            answering);
    List<Integer> homeless = new ArrayList<>();
    BitSet rebuilt = rebuildPlanner.rebuilt();
    boolean areFew = rebuilt.cardinality() <= RecoveryTuning.SPREAD_SHARE * laneOfGroup.length;
    for (int group = 0; group < laneOfGroup.length; group++) {
      RebuildPlanner.Holder holder = rebuildPlanner.holderOf(group);
      if (holder == null || (areFew && rebuilt.get(group))) {
        homeless.add(group);
      } else {
        laneOfGroup[group] = holder.seat() * laneStride + holder.lane();
      }
    }
    Blocks blocks = term.context().blocks();
    spread(
        homeless,
        weights,
        takers,
        group -> blocks.holders(Shelves.ofGroup(group, fenced.base().side())),
        job.partitionSet());
    if (rebuildPlanner.rebuilt().isEmpty()
        && earlier != null
        && earlier.laneStride() == laneStride) {
      Map<Integer, Long> copied = usableCopies(rebuildPlanner, request, fenced);
      request
          .moves()
          .forEach((group, lane) -> move(group, lane, takers, copied.getOrDefault(group, -1L)));
    }
    int[] seats =
        rebuildPlanner.answers().stream()
            .filter(
                answer ->
                    Arrays.binarySearch(takers, answer.seat()) >= 0
                        || answer.groups().length > 0
                        || rebuildPlanner.keptRunsOf(answer.seat()).length > 0)
            .mapToInt(Control.Stopped::seat)
            .toArray();
    RoutePlaces places = RoutePlaces.of(roster, seats, job.spec().settings().shuffling());
    int committer =
        Arrays.binarySearch(
            seats,
            committerSeat(
                takers,
                seat -> term.context().heartbeatTable().stolenPercent(roster.member(seat)),
                job.id(),
                request.avoidSeat(),
                earlier));
    AttemptLayout layout =
        new AttemptLayout(
            seats,
            places.places(),
            places.columns(),
            committer,
            laneStride,
            laneOfGroup,
            rebuildPlanner.rebuilt());
    placement = new Placement(layout, Members.single(seats), moves, rebuildPlanner::keptRunsOf);
  }

  Placement placement() {
    return placement;
  }

  /**
   * Places the key groups that nobody holds. Those with source partitions are the heavier ones, so
   * they are spread first, by themselves.
   */
  private void spread(
      List<Integer> groups,
      long[] weights,
      int[] takers,
      IntFunction<int[]> holdersOf,
      PartitionSet partitions) {
    int[] everyLane = Arrays.stream(takers).flatMap(this::lanesOf).toArray();
    long[] taken = new long[roster.members().size() * laneStride];
    long hot =
        Math.max(1, BalanceTuning.HOT_GROUP * Arrays.stream(weights).sum() / everyLane.length);
    BitSet reading = partitions.groups(laneOfGroup.length);
    for (boolean reads : new boolean[] {true, false}) {
      List<Integer> some = new ArrayList<>(groups);
      some.removeIf(group -> reading.get(group) != reads);
      long total = Arrays.stream(taken).sum() + some.stream().mapToLong(g -> weights[g]).sum();
      long share = (total + everyLane.length - 1) / everyLane.length;
      some.sort(Comparator.comparingLong(group -> -weights[group]));
      for (int group : some) {
        IntPredicate hasRoom =
            lane ->
                (taken[lane] == 0 || taken[lane] + weights[group] <= share)
                    && (!reads || isBelowShare(lane / laneStride, taken, total, everyLane.length));
        int[] lanes =
            weights[group] > hot
                ? fastestFirst(everyLane, groups, weights)
                : nearest(holdersOf.apply(group), takers, hasRoom);
        if (lanes.length == 0) {
          lanes = reads ? orElse(lanesOf(takers, hasRoom), everyLane) : everyLane;
        }
        int lane = emptiest(lanes, taken);
        taken[lane] += weights[group];
        laneOfGroup[group] = lane;
      }
    }
  }

  /**
   * Whether a worker has less than its share of the load. With fewer partitions than lanes, evening
   * out only the lanes could still let one worker read them all.
   */
  private boolean isBelowShare(int seat, long[] taken, long total, int allLanes) {
    long own = Arrays.stream(taken, seat * laneStride, (seat + 1) * laneStride).sum();
    return own * allLanes < total * roster.member(seat).lanes();
  }

  /** The holders' lanes that have room, or else those that have a link to the first holder. */
  private int[] nearest(int[] holders, int[] takers, IntPredicate hasRoom) {
    int[] near = among(holders, takers);
    int[] own = lanesOf(near, hasRoom);
    return own.length > 0 || near.length == 0
        ? own
        : lanesOf(among(links.neighbours(near[0]), takers), hasRoom);
  }

  private int[] lanesOf(int[] seats, IntPredicate test) {
    return Arrays.stream(seats).flatMap(this::lanesOf).filter(test).toArray();
  }

  private static int[] among(int[] seats, int[] takers) {
    return Arrays.stream(seats).filter(seat -> Arrays.binarySearch(takers, seat) >= 0).toArray();
  }

  /**
   * Orders lanes by the mean cost of their key groups, which is the best guide to their speed. A
   * hot key group's replay is one lane's work, so it should get a fast one.
   */
  private int[] fastestFirst(int[] lanes, List<Integer> homeless, long[] weights) {
    Set<Integer> unplaced = Set.copyOf(homeless);
    Map<Integer, Double> meanWeights =
        IntStream.range(0, laneOfGroup.length)
            .boxed()
            .filter(group -> !unplaced.contains(group))
            .collect(
                Collectors.groupingBy(
                    g -> laneOfGroup[g], Collectors.averagingLong(g -> weights[g])));
    return Arrays.stream(lanes)
        .boxed()
        .sorted(Comparator.comparing(lane -> meanWeights.getOrDefault(lane, Double.MAX_VALUE)))
        .mapToInt(lane -> lane)
        .toArray();
  }

  private static int emptiest(int[] lanes, long[] taken) {
    int best = lanes[0];
    for (int lane : lanes) {
      best = taken[lane] < taken[best] ? lane : best;
    }
    return best;
  }

  /**
   * By key group, how far its copy on its next lane has come. One that is older than the checkpoint
   * is of no use, since the giver may have forgotten which keys were cleared since.
   */
  private Map<Integer, Long> usableCopies(
      RebuildPlanner planner, RestartRequest request, FencedJob fenced) {
    Map<Integer, Long> copied = new HashMap<>();
    for (Control.Stopped answer : planner.answers()) {
      for (CopyAhead.Copy copy : answer.copies()) {
        if (request.moves().getOrDefault(copy.group(), -1)
                == answer.seat() * laneStride + copy.lane()
            && isUsable(copy, fenced)) {
          copied.put(copy.group(), copy.throughBatch());
        }
      }
    }
    return copied;
  }

  static boolean isUsable(CopyAhead.Copy copy, FencedJob fenced) {
    return copy.throughBatch() >= fenced.head().checkpoint().batch()
        && copy.throughBatch() <= fenced.head().committed();
  }

  private void move(int group, int lane, int[] takers, long sinceBatch) {
    int seat = lane / laneStride;
    if (laneOfGroup[group] != lane
        && Arrays.binarySearch(takers, seat) >= 0
        && lane % laneStride < roster.member(seat).lanes()) {
      moves.add(new AttemptStart.Move(group, laneOfGroup[group] / laneStride, seat, sinceBatch));
      laneOfGroup[group] = lane;
    }
  }

  /**
   * Chooses the committer, at first among the quickest quarter. It stays where it was if it can,
   * since its code is warm there.
   */
  private static int committerSeat(
      int[] takers,
      IntUnaryOperator stolenPercent,
      long job,
      int avoidSeat,
      @Nullable AttemptLayout earlier) {
    int[] fit = orElse(Arrays.stream(takers).filter(seat -> seat != avoidSeat).toArray(), takers);
    int before = earlier == null ? -1 : earlier.places()[earlier.committer()];
    if (Arrays.binarySearch(fit, before) >= 0) {
      return before;
    }
    if (before >= 0) {
      return Arrays.stream(fit).filter(seat -> seat > before).findFirst().orElse(fit[0]);
    }
    int most = Arrays.stream(fit).map(stolenPercent).sorted().toArray()[fit.length / 4];
    int[] quick =
        Arrays.stream(fit).filter(seat -> stolenPercent.applyAsInt(seat) <= most).toArray();
    return quick[Math.floorMod(job, quick.length)];
  }

  private IntStream lanesOf(int seat) {
    return IntStream.range(0, roster.member(seat).lanes()).map(lane -> seat * laneStride + lane);
  }

  private boolean isUp(int seat) {
    return roster.member(seat).standing() == Roster.Standing.UP;
  }

  private static int[] orElse(int[] first, int[] second) {
    return first.length > 0 ? first : second;
  }
}
