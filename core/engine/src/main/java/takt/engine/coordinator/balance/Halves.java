package takt.engine.coordinator.balance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import takt.api.migrations.Rule;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.Settings;
import takt.engine.meta.Protection;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.ProtectionTuning;
import takt.engine.policy.SpreadTuning;
import takt.engine.protocol.Heartbeat;

/** Decides whether a job should run in pairs, and fits on half of the workers. */
public final class Halves {
  private final LeaderTerm term;
  private final Supplier<JobRecord> job;
  private final Spread spread;
  private final Lag lag;
  private long rosterVersion = -1;
  private BitSet odd = new BitSet();
  private final RoomForTwo room;

  public Halves(LeaderTerm term, Supplier<JobRecord> job, Spread spread, Lag lag) {
    this.term = term;
    this.job = job;
    this.spread = spread;
    this.lag = lag;
    room = new RoomForTwo(term.scope().millis(), lag);
  }

  /**
   * Why it should have none, if so.
   *
   * @param holders the seats that have one copy's key groups
   */
  public Optional<Protection> obstacle(BitSet candidates, BitSet holders) {
    return ruledOut()
        .or(() -> lackOfWorkers(candidates))
        .or(() -> lackOfRoom(holders).map(Protection::missing));
  }

  /**
   * Likewise for a job that has its pairs and the workers for them, whichever half those are in.
   */
  Optional<Protection> obstacleToKeepingPairs() {
    return ruledOut().or(() -> lackOfRoom(new BitSet()).map(Protection::missing));
  }

  /** What no change of the workers or of the load would mend. */
  Optional<Protection> ruledOut() {
    JobRecord record = job.get();
    Settings settings = record.spec().settings();
    String why = null;
    if (!record.mode().onSchedule()) {
      why = "it does not run by the clock";
    } else if (settings.twin() == Settings.Twin.OFF) {
      why = record.spec().isShadow() ? "it is a shadow" : "it was submitted with --twin off";
    } else if (!record.traits().allowsPairs()) {
      why = "its source may cut the same batch differently each time";
    } else if (!hasRecentCode(record.spec())) {
      why = "its code was submitted with a release before 0.4.0; run takt upgrade";
    } else if (!isAskedFor() && isSpreadGiven()) {
      why = "it was submitted with --spread, and without --twin on";
    } else if (!isAskedFor() && !spread.hasFewJobs()) {
      why =
          "the cluster runs over %d jobs, and it lacks --twin on".formatted(SpreadTuning.FEW_JOBS);
    }
    return Optional.ofNullable(why).map(Protection::off);
  }

  /** Before V4 a batch's first stage waits for the carry of the one before. */
  private static boolean hasRecentCode(JobSpec spec) {
    return Stream.concat(
            Stream.of(spec.code()), spec.predecessors().stream().map(JobSpec.Predecessor::code))
        .allMatch(code -> Rule.STAGE_ZERO_NEEDS_NO_WATERMARK.holdsIn(code.semantics()));
  }

  /** Protection is only missing if the workers that are away would allow it. */
  private Optional<Protection> lackOfWorkers(BitSet candidates) {
    Optional<String> why = faultOf(candidates);
    if (why.isEmpty()) {
      return Optional.empty();
    }
    BitSet all = new BitSet();
    Arrays.stream(term.roster().seats(standing -> standing != Roster.Standing.GONE))
        .forEach(all::set);
    Optional<String> ofAll = faultOf(all);
    return ofAll.isPresent() && !isAskedFor()
        ? ofAll.map(Protection::off)
        : why.map(Protection::missing);
  }

  private Optional<String> faultOf(BitSet workers) {
    if (!isAskedFor() && spread.room().machinesOf(workers) < ProtectionTuning.AUTOMATIC_MACHINES) {
      return Optional.of(
          "fewer than "
              + ProtectionTuning.AUTOMATIC_MACHINES
              + " machines can run it, and it lacks --twin on");
    }
    int one = half(workers, false).cardinality();
    int other = workers.cardinality() - one;
    return Math.min(one, other) == 0
            || Math.max(one, other) > ProtectionTuning.MOST_UNEVEN * Math.min(one, other)
        ? Optional.of("its workers' hosts divide into halves of " + one + " and " + other)
        : Optional.empty();
  }

  private Optional<String> lackOfRoom(BitSet holders) {
    if (room.isBehind() || spread.isReplayingLong()) {
      return Optional.of("it needs all workers to catch up");
    }
    return room.isGivenUp() || !(room.fits() || isInOneHalf(holders))
        ? Optional.of("half of the workers are too few for its load or its state")
        : Optional.empty();
  }

  boolean isSpreadGiven() {
    return job.get().spec().settings().spread() != Settings.AUTOMATIC;
  }

  private boolean isAskedFor() {
    return job.get().spec().settings().twin() == Settings.Twin.ON;
  }

  /** The candidates that should compute in either half. Those that already do stay if they can. */
  BitSet both(BitSet candidates, BitSet computing) {
    BitSet both = new BitSet();
    for (boolean isOdd : new boolean[] {false, true}) {
      if (!half(candidates, isOdd).isEmpty()) {
        both.or(choose(candidates, isOdd, half(computing, isOdd)));
      }
    }
    return both;
  }

  /** Takes a sample of the job's attempt. */
  void review(BitSet holders, Need.Sample sample) {
    long heardMs = Heartbeat.intervalMs(term.roster().members().size());
    room.review(
        term.scope().millis(),
        new RoomForTwo.Look(
            sample,
            spread.room().busiest(job.get().id(), holders),
            isInOneHalf(holders),
            lag.steadyMs() >= BalanceTuning.MEASURED_MS + heardMs,
            isAskedFor(),
            new ColdWorkers(term, job, lag).hasMostOf(holders)));
  }

  private BitSet choose(BitSet candidates, boolean isOdd, BitSet holders) {
    return spread.choose(half(candidates, isOdd), holders, half(candidates, !isOdd));
  }

  private boolean isInOneHalf(BitSet holders) {
    return half(holders, !isOdd(holders)).isEmpty();
  }

  private boolean isOdd(BitSet holders) {
    return 2 * half(holders, true).cardinality() > holders.cardinality();
  }

  private BitSet half(BitSet seats, boolean isOdd) {
    split();
    BitSet half = (BitSet) seats.clone();
    if (isOdd) {
      half.and(odd);
    } else {
      half.andNot(odd);
    }
    return half;
  }

  /**
   * A host belongs to one half, unless it is the only one. In a grid the halves take rows in turn,
   * so that each is a grid too, whose links are open. Hosts that are longer than a row, such as
   * zones, are taken in turn themselves.
   */
  private void split() {
    Roster roster = term.roster();
    if (roster.version() == rosterVersion) {
      return;
    }
    rosterVersion = roster.version();
    Grid grid = Grid.of(roster);
    boolean oneHost =
        Arrays.stream(roster.seats(standing -> standing != Roster.Standing.GONE))
                .mapToObj(seat -> roster.member(seat).host())
                .distinct()
                .count()
            == 1;
    Map<String, Integer> sizes = new HashMap<>();
    Arrays.stream(roster.placed())
        .forEach(seat -> sizes.merge(roster.member(seat).host(), 1, Integer::sum));
    boolean byRows =
        grid.rows() > 1
            && (oneHost || sizes.values().stream().allMatch(size -> size <= grid.columns()));
    Map<String, Integer> turns = new HashMap<>();
    odd = new BitSet();
    // By seat, so that no host changes its half when a spare takes a lost worker's place.
    for (int seat : roster.seats(standing -> standing != Roster.Standing.GONE)) {
      String host = roster.member(seat).host();
      int turn = byRows ? grid.row(seat) : oneHost ? seat : turns.size();
      odd.set(seat, (oneHost ? turn : turns.computeIfAbsent(host, first -> turn)) % 2 == 1);
    }
  }
}
