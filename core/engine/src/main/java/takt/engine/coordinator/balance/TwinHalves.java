package takt.engine.coordinator.balance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.policy.BalanceTuning;
import takt.engine.policy.TwinTuning;
import takt.engine.protocol.Heartbeat;

/** Splits the workers in two for a job's twins, and decides whether the job has room for twins. */
public final class TwinHalves {
  private final LeaderTerm term;
  private final Supplier<JobRecord> job;
  private final Spread spread;
  private final Lag lag;
  private long rosterVersion = -1;
  private BitSet odd = new BitSet();
  private boolean roomy;
  private long retryAtMs = Long.MIN_VALUE;

  /** This holds even for twins that the user has asked for, or the overload would come back. */
  private long overloadedUntilMs = Long.MIN_VALUE;

  public TwinHalves(LeaderTerm term, Supplier<JobRecord> job, Spread spread, Lag lag) {
    this.term = term;
    this.job = job;
    this.spread = spread;
    this.lag = lag;
  }

  /**
   * Whether the job should run as twins.
   *
   * @param holders the seats that have one attempt's key groups
   */
  public boolean isWanted(BitSet candidates, BitSet holders) {
    JobRecord record = job.get();
    Settings.Twin request = record.spec().settings().twin();
    if (request == Settings.Twin.OFF
        || !record.traits().allowsTwins()
        || !lag.allows(Remedy.RESERVE_HALF)
        || term.scope().millis() < overloadedUntilMs
        || spread.isReplayingLong()) {
      return false;
    }
    int one = half(candidates, false).cardinality();
    int other = candidates.cardinality() - one;
    if (Math.min(one, other) == 0
        || Math.max(one, other) > TwinTuning.MOST_UNEVEN * Math.min(one, other)) {
      return false;
    }
    return request == Settings.Twin.ON
        || (record.spec().settings().spread() == Settings.AUTOMATIC
            && spread.hasFewJobs()
            && term.scope().millis() >= retryAtMs
            && (roomy || isInOneHalf(holders))
            && spread.room().machinesOf(candidates) >= TwinTuning.AUTOMATIC_MACHINES);
  }

  /** The candidates that should compute the twin which these holders belong to. */
  public BitSet own(BitSet candidates, BitSet holders) {
    return choose(candidates, isOdd(holders), holders);
  }

  /** The candidates that should compute the other twin, whose own holders stay if they can. */
  public BitSet other(BitSet candidates, BitSet holders, BitSet itsHolders) {
    return choose(candidates, !isOdd(holders), itsHolders);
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

  /** Whether none of these seats shares a half with those. */
  public boolean areApart(BitSet these, BitSet those) {
    return half(these, isOdd(those)).isEmpty();
  }

  /**
   * Takes a sample of the job's first attempt. Twins are given up once the job needs twice the
   * workers of one, and tried again once half of all would do.
   */
  void review(BitSet holders, Need.Sample sample) {
    roomy =
        !isInOneHalf(holders)
            && Need.fitsInHalf(sample.cpuFactor())
            && Need.fitsInHalf(sample.memoryFactor())
            && lag.allows(Remedy.START_TWIN);
    long heardMs = Heartbeat.intervalMs(term.roster().members().size());
    boolean isUsual = lag.steadyMs() >= BalanceTuning.MEASURED_MS + heardMs;
    if (lag.allows(Remedy.GIVE_TWINS_UP)) {
      overloadedUntilMs = term.scope().millis() + TwinTuning.RETRY_MS;
    }
    if ((isUsual && Need.isShort(sample.cpuFactor())) || Need.isShort(sample.memoryFactor())) {
      retryAtMs = term.scope().millis() + TwinTuning.RETRY_MS;
    }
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
