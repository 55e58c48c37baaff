package takt.engine.coordinator.balance;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import takt.base.Roster;
import takt.engine.policy.BalanceTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Heartbeat;

/** The load on each lane of a layout, and moves that even it out. Planned moves count at once. */
final class LaneLoads {

  /** One lane and its key groups. */
  private static final class Share {
    final int lane;
    final boolean leaving;
    final List<Integer> groups = new ArrayList<>();
    long micros;
    long movedBytes;
    long mostBytes = BalanceTuning.MOVED_BYTES;

    Share(int lane, boolean leaving) {
      this.lane = lane;
      this.leaving = leaving;
    }
  }

  private final AttemptLayout layout;
  private final MovePartners pairs;
  private final long[] micros;
  private final long[] stateBytes;
  private final Map<Integer, Share> shares = new TreeMap<>();
  private final List<Share> takers;
  private final long[] movedBytesBySeat;
  private final Map<Integer, Integer> moves = new TreeMap<>();

  /**
   * What every key group weighs beside its measured load, so that idle ones are spread too. It is
   * an eighth of the mean load.
   */
  private final long baseMicros;

  /**
   * @param comers seats that are about to join the layout
   * @param leavers seats that should give up all their key groups
   */
  LaneLoads(
      Roster roster,
      AttemptLayout layout,
      int[] comers,
      IntPredicate leavers,
      IntFunction<Heartbeat.Load> loadOn,
      MovePartners pairs) {
    this.pairs = pairs;
    this.layout = layout;
    micros = new long[layout.laneOfGroup().length];
    stateBytes = new long[micros.length];
    movedBytesBySeat = new long[roster.members().size()];
    for (int seat :
        IntStream.concat(Arrays.stream(layout.places()), Arrays.stream(comers)).toArray()) {
      Roster.Member member = roster.member(seat);
      IntStream.range(0, Math.min(member.lanes(), layout.laneStride()))
          .map(i -> seat * layout.laneStride() + i)
          .forEach(lane -> shares.put(lane, new Share(lane, leavers.test(seat))));
      Heartbeat.Load load = loadOn.apply(seat);
      for (int i = 0; i < load.groups().length; i++) {
        int group = load.groups()[i];
        micros[group] = Math.max(micros[group], load.microsPerSecond()[i]);
        stateBytes[group] = Math.max(stateBytes[group], load.stateBytes()[i]);
      }
    }
    for (int group = 0; group < micros.length; group++) {
      Share share = requireNonNull(shares.get(layout.laneOfGroup()[group]));
      share.groups.add(group);
      share.micros += micros[group];
    }
    takers = shares.values().stream().filter(share -> !share.leaving).toList();
    baseMicros = 1 + Arrays.stream(micros).sum() / micros.length / 8;
  }

  /** The partners, including those of the planned moves. */
  MovePartners pairs() {
    return pairs;
  }

  long[] weights() {
    return IntStream.range(0, micros.length).mapToLong(this::weight).toArray();
  }

  int takers() {
    return takers.size();
  }

  long meanMicrosASecond() {
    return Arrays.stream(micros).sum() / takers.size();
  }

  int busiestLane() {
    return Collections.max(shares.values(), Comparator.comparingLong(share -> share.micros)).lane;
  }

  long busiestMicrosASecond() {
    return microsASecond(busiestLane());
  }

  long microsASecond(int lane) {
    Share share = shares.get(lane);
    return share == null ? 0 : share.micros;
  }

  /** The lane that each key group of the planned moves goes to. */
  Map<Integer, Integer> moves() {
    return moves;
  }

  boolean hasMoves() {
    return !moves.isEmpty();
  }

  /** The most state that one lane gives or takes in the planned moves. */
  long movedBytes() {
    return shares.values().stream().mapToLong(share -> share.movedBytes).max().orElse(0);
  }

  /**
   * The share of all key groups that underused lanes lack. A lane is underused if it has less than
   * {@code part} of the mean, both in key groups and in weight.
   */
  double idleShare(double part) {
    return lanesBelow(part).stream()
        .mapToDouble(share -> 1.0 / takers.size() - (double) share.groups.size() / micros.length)
        .sum();
  }

  /**
   * Has each underused lane take key groups from the fullest lane that it may trade with, until the
   * two have about as many. It prefers those whose checkpoint its worker holds.
   *
   * @param reading the key groups that read the source. They are evened out by worker, since much
   *     of their cost is not on the lanes.
   */
  void fillLanesBelow(double part, BitSet reading, IntFunction<int[]> holdersOf) {

    List<Share> idle = lanesBelow(part);
    takers.forEach(share -> share.mostBytes = BalanceTuning.MOVED_BYTES_AT_NEED);
    evenReaders(idle, reading);
    for (Share to : idle) {
      int seat = layout.placeOfLane(to.lane);
      IntPredicate near =
          group -> Arrays.stream(holdersOf.apply(group)).anyMatch(holder -> holder == seat);
      takers.stream()
          .filter(from -> mayTrade(from, to))
          .max(
              Comparator.<Share>comparingInt(from -> from.groups.size())
                  .thenComparingLong(from -> from.groups.stream().filter(near::test).count()))
          .ifPresent(from -> fill(to, from, near, reading));
    }
  }

  /**
   * Gives these lanes, in turn, key groups that read the source. They come from the workers that
   * have most of those for each lane.
   */
  private void evenReaders(List<Share> idle, BitSet reading) {
    int[] lanes = new int[movedBytesBySeat.length];
    int[] readers = new int[lanes.length];
    for (Share share : takers) {
      lanes[seatOf(share)]++;
      readers[seatOf(share)] += (int) share.groups.stream().filter(reading::get).count();
    }
    IntPredicate movable = group -> reading.get(group) && !moves.containsKey(group);
    Deque<Share> open = new ArrayDeque<>(idle);
    while (!open.isEmpty()) {
      Share to = open.remove();
      double after = (readers[seatOf(to)] + 1.0) / lanes[seatOf(to)];
      ToDoubleFunction<Share> left = from -> (readers[seatOf(from)] - 1.0) / lanes[seatOf(from)];
      Optional<Share> giver =
          takers.stream()
              .filter(from -> left.applyAsDouble(from) >= after && mayTrade(from, to))
              .filter(from -> hasRoom(from) && from.groups.stream().anyMatch(movable::test))
              .max(Comparator.comparingDouble(left).thenComparingLong(this::weight));
      if (giver.isPresent() && hasRoom(to)) {
        Share from = giver.get();
        move(from.groups.stream().filter(movable::test).findFirst().orElseThrow(), from, to);
        readers[seatOf(from)]--;
        readers[seatOf(to)]++;
        open.add(to);
      }
    }
  }

  private int seatOf(Share share) {
    return layout.placeOfLane(share.lane);
  }

  private void fill(Share to, Share from, IntPredicate near, BitSet reading) {
    List<Integer> offered =
        from.groups.stream()
            .filter(group -> !moves.containsKey(group) && !reading.get(group))
            .sorted(Comparator.comparing(group -> !near.test(group)))
            .toList();
    for (int group : offered) {
      if (from.groups.size() > to.groups.size() + 1
          && to.movedBytes < to.mostBytes
          && hasRoom(from)) {
        move(group, from, to);
      }
    }
  }

  private List<Share> lanesBelow(double part) {
    double meanGroups = (double) micros.length / takers.size();
    double meanWeight = takers.stream().mapToLong(this::weight).average().orElse(0);
    return takers.stream()
        .filter(
            share ->
                share.groups.size() + 1 <= part * meanGroups && weight(share) < part * meanWeight)
        .toList();
  }

  Map<Integer, Integer> emptyLeavers() {
    for (Share share : shares.values()) {
      share.mostBytes = BalanceTuning.MOVED_BYTES_A_WORKER;
      while (share.leaving && !share.groups.isEmpty() && hasRoom(share)) {
        move(
            share.groups.get(0),
            share,
            Collections.min(takers, Comparator.comparingLong(this::weight)));
      }
    }
    return moves;
  }

  /**
   * Moves key groups from the heaviest lanes to the lightest while that narrows the gap. A hot key
   * group ends up alone on its lane.
   *
   * @param calmMicros a lane that weighs no more than this is left alone, even above the mean
   */
  Map<Integer, Integer> even(long calmMicros) {
    List<Share> open = new ArrayList<>(takers);
    long mean = takers.stream().mapToLong(this::weight).sum() / takers.size();
    if (busiestMicrosASecond() >= BalanceTuning.SATURATED_MICROS_A_SECOND) {
      requireNonNull(shares.get(busiestLane())).mostBytes = BalanceTuning.MOVED_BYTES_AT_NEED;
    }
    long enough = Math.max(calmMicros, mean * 33 / 32);
    while (open.size() > 1) {
      Share from = Collections.max(open, Comparator.comparingLong(this::weight));
      Share to =
          open.stream()
              .filter(share -> mayTrade(from, share))
              .min(Comparator.comparingLong(this::weight))
              .orElseThrow();
      long gap = weight(from) - weight(to);
      if (weight(from) <= enough) {
        break;
      }
      Optional<Integer> best =
          from.groups.stream()
              .filter(group -> weight(group) <= gap * 2 / 3 && !moves.containsKey(group))
              .min(Comparator.comparingLong(group -> Math.abs(gap - 2 * weight(group))));
      if (best.isEmpty()) {
        open.remove(from);
      } else {
        move(best.get(), from, to);
        open.removeIf(share -> !hasRoom(share));
      }
    }
    return moves;
  }

  private boolean mayTrade(Share one, Share other) {
    return pairs.allow(layout.placeOfLane(one.lane), layout.placeOfLane(other.lane));
  }

  private boolean hasRoom(Share share) {
    return share.movedBytes < share.mostBytes
        && movedBytesBySeat[layout.placeOfLane(share.lane)] < BalanceTuning.MOVED_BYTES_A_WORKER;
  }

  private void move(int group, Share from, Share to) {
    from.groups.remove(Integer.valueOf(group));
    to.groups.add(group);
    from.micros -= micros[group];
    to.micros += micros[group];
    from.movedBytes += stateBytes[group];
    to.movedBytes += stateBytes[group];
    movedBytesBySeat[layout.placeOfLane(from.lane)] += stateBytes[group];
    moves.put(group, to.lane);
    pairs.add(layout.placeOfLane(from.lane), layout.placeOfLane(to.lane));
  }

  private long weight(int group) {
    return micros[group] + baseMicros;
  }

  private long weight(Share share) {
    return share.micros + baseMicros * share.groups.size();
  }
}
