package takt.engine.coordinator.balance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.LedJob;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.policy.SpreadTuning;
import takt.engine.protocol.Heartbeat;

/**
 * Chooses the workers that compute a job. Every hop of a batch waits for each of them, and each
 * costs messages and wake-ups before it has done any work, so more are not always quicker. The
 * others only store blocks.
 */
public final class Spread {
  private static final int ALL = Integer.MAX_VALUE;

  private final LeaderTerm term;
  private final Supplier<JobRecord> job;
  private boolean measured;
  private boolean heavy;
  private boolean needsMemory;
  private boolean needsCores;
  private boolean replaysLong;
  private long longReplaySinceMs;
  private int iteratingWorkers = ALL;
  private long wideningMs = SpreadTuning.FIRST_WIDENING_MS;

  public Spread(LeaderTerm term, Supplier<JobRecord> job) {
    this.term = term;
    this.job = job;
  }

  /**
   * Those of the candidates that should compute.
   *
   * @param holders the seats that have key groups, which stay if they can
   */
  public BitSet choose(BitSet candidates, BitSet holders) {
    return choose(candidates, holders, 1, 1);
  }

  /**
   * Like {@link #choose(BitSet, BitSet)}, for one of two twins.
   *
   * @param sharesHost whether the other twin needs half of the same host's cores
   */
  BitSet chooseHalf(BitSet candidates, BitSet holders, boolean sharesHost) {
    return choose(candidates, holders, 2, sharesHost ? 2 : 1);
  }

  /**
   * Those of the workers that should load the job. One without a core of its own waits until a core
   * comes free, since loading would take time from the others. Among many jobs, only the workers
   * that compute it load it.
   *
   * @param loaded those that have it, and keep it
   */
  BitSet loaders(BitSet workers, BitSet loaded) {
    Settings settings = job.get().spec().settings();
    if (settings.spread() != Settings.AUTOMATIC
        || settings.twin() == Settings.Twin.ON
        || needsMemory) {
      return workers;
    }
    int count = hasFewJobs() ? ALL : automaticCount(loaded);
    BitSet loaders =
        first(count, withOwnCores(inOrder(withoutSpares(workers), loaded, 0), loaded, 1));
    loaders.or(loaded);
    return loaders;
  }

  /** Has an iterative job begin on workers with about this many lanes. */
  public void startWith(int lanes) {
    int lanesEach = term.roster().members().stream().mapToInt(Roster.Member::lanes).min().orElse(1);
    iteratingWorkers = Math.max(SpreadTuning.FEWEST_AT_FIRST, (lanes + lanesEach - 1) / lanesEach);
  }

  /** Says that the job has a long replay to do, and returns how long that has been known. */
  long replaysLong() {
    long nowMs = term.scope().millis();
    longReplaySinceMs = replaysLong ? longReplaySinceMs : nowMs;
    replaysLong = true;
    return nowMs - longReplaySinceMs;
  }

  public void replayIsOver() {
    replaysLong = false;
  }

  boolean isReplayingLong() {
    return replaysLong;
  }

  boolean hasFewJobs() {
    return fairShare() == ALL;
  }

  /** The largest share of a heap that state takes on these workers. */
  double heapShare(BitSet seats) {
    return seats.stream().mapToDouble(seat -> heapShare(seat, 1)).max().orElse(0);
  }

  private BitSet choose(BitSet candidates, BitSet holders, int twins, int twinsAHost) {
    int wanted = job.get().spec().settings().spread();
    if (wanted == Settings.ALL_WORKERS || (wanted == Settings.AUTOMATIC && needsMemory)) {
      return candidates;
    }
    if (wanted == Settings.AUTOMATIC) {
      return first(
          automaticCount(holders),
          withOwnCores(inOrder(withoutSpares(candidates), holders, 0), holders, twinsAHost));
    }
    int count = Math.max(1, wanted / twins);
    return first(count, inOrder(candidates, holders, count));
  }

  /** Whether the job has more workers than their cores call for, because its state needs them. */
  boolean needsMemory() {
    return needsMemory;
  }

  /**
   * Takes a running attempt's load.
   *
   * @param busyLanes the lanes' time, in cores
   * @param calmMs how long the attempt has run since that load could first be measured
   */
  void review(BitSet holders, double busyLanes, long calmMs) {
    Roster roster = term.roster();
    int workers = holders.cardinality();
    double lanesEach =
        holders.stream().map(seat -> roster.member(seat).lanes()).average().orElse(1);
    measured = true;
    double busy = busyLanes / (workers * lanesEach);
    needsCores =
        needsCores
            ? busy > SpreadTuning.LIGHT
            : busy > SpreadTuning.SHORT_OF_CORES && calmMs >= SpreadTuning.COMPILED_MS;
    // A job that has all workers keeps them until it is known to be light.
    heavy =
        hasFewJobs()
            || busyLanes / (fairShare() * lanesEach)
                > (heavy ? SpreadTuning.LIGHT : SpreadTuning.HEAVY);
    if (job.get().mode().iterates()) {
      reviewIterations(workers, busy, calmMs);
    }
    reviewMemory(holders);
  }

  /**
   * Finds the best number of workers for an iterative job. On n workers an iteration takes W / n +
   * c × n, for work W and a cost c for each worker. If the lanes are busy for the part b of that
   * time, the minimum is at n × sqrt(b / (1 - b)) workers. The wait doubles with each widening, so
   * that a wrong c cannot keep the job moving.
   */
  private void reviewIterations(int workers, double busy, long calmMs) {
    double factor = Math.sqrt(busy / Math.max(1e-9, 1 - busy));
    int best = (int) Math.ceil(workers * Math.min(SpreadTuning.MOST_WIDENING, factor));
    if (busy < SpreadTuning.MOSTLY_WAITING) {
      iteratingWorkers = Math.min(iteratingWorkers, Math.max(1, best));
    } else if (busy > SpreadTuning.MOSTLY_WORKING
        && iteratingWorkers <= workers
        && calmMs >= wideningMs) {
      iteratingWorkers = best;
      wideningMs *= 2;
    }
  }

  private void reviewMemory(BitSet holders) {
    Roster roster = term.roster();
    needsMemory = false;
    BitSet up = new BitSet();
    Arrays.stream(roster.seats(standing -> standing == Roster.Standing.UP)).forEach(up::set);
    int fewer = Math.max(1, choose(up, holders).cardinality());
    double growth = Math.max(1, (double) holders.cardinality() / fewer);
    double limit = growth > 1 ? SpreadTuning.HEAP_ROOMY : SpreadTuning.HEAP_TIGHT;
    needsMemory =
        fewer < up.cardinality()
            && holders.stream().anyMatch(seat -> heapShare(seat, growth) > limit);
  }

  /** What all jobs' state would take of a worker's heap, if this job's grew by a factor. */
  private double heapShare(int seat, double growth) {
    Heartbeat heartbeat = term.context().heartbeatTable().of(term.roster().member(seat));
    if (heartbeat == null) {
      return 0;
    }
    double sizeBytes = 0;
    for (Heartbeat.Job each : heartbeat.jobs()) {
      sizeBytes +=
          Arrays.stream(each.load().stateBytes()).sum()
              * (each.id() == job.get().id() ? growth : 1);
    }
    return sizeBytes / heartbeat.machine().heapBytes();
  }

  private int automaticCount(BitSet holders) {
    JobRecord.Traits traits = job.get().traits();
    if (traits.mode().iterates()) {
      return iteratingWorkers;
    }
    int share = fairShare();
    int held = holders.cardinality();
    if (!traits.mode().paced() || heavy || replaysLong || share == ALL) {
      return ALL;
    }
    // A job is not moved for a small change in the number of jobs, or before its load is known.
    return held < 2 * share || !measured ? Math.max(share, held) : share;
  }

  private int fairShare() {
    int jobs = activeJobs(term).size();
    int workers = term.roster().seats(standing -> standing == Roster.Standing.UP).length;
    return jobs <= SpreadTuning.FEW_JOBS
        ? ALL
        : Math.max(1, SpreadTuning.JOBS_A_WORKER * workers / jobs);
  }

  public static List<JobRecord> activeJobs(LeaderTerm term) {
    return term.jobs().stream().map(LedJob::record).filter(j -> j.state().isActive()).toList();
  }

  /** Drops the workers whose machine has no core left. Holders claim theirs first. */
  private int[] withOwnCores(int[] seats, BitSet holders, int sharers) {
    Roster roster = term.roster();
    Map<String, BitSet> cores = new HashMap<>();
    for (int seat : seats) {
      cores
          .computeIfAbsent(roster.member(seat).machine(), unused -> new BitSet())
          .or(term.context().heartbeatTable().machineOf(roster.member(seat)).cores());
    }
    Map<String, Integer> taken = new HashMap<>();
    BitSet kept = new BitSet();
    for (int seat : seats) {
      Roster.Member member = roster.member(seat);
      int lanesBefore =
          taken.merge(member.machine(), member.lanes(), Integer::sum) - member.lanes();
      int all = cores.getOrDefault(member.machine(), new BitSet()).cardinality();
      kept.set(seat, all == 0 || lanesBefore * sharers < all);
    }
    return inOrder(kept, holders, automaticCount(holders));
  }

  /** Drops the roster's spares, unless the job has work for every core or nobody else. */
  private BitSet withoutSpares(BitSet seats) {
    JobRecord record = job.get();
    BitSet placed = (BitSet) seats.clone();
    placed.andNot(term.roster().spares());
    boolean wantsAllCores =
        needsCores
            || !record.mode().onSchedule()
            || record.spec().settings().twin() == Settings.Twin.ON;
    return wantsAllCores || placed.isEmpty() ? seats : placed;
  }

  /**
   * Orders seats by preference: holders first, and then the others in the grid's order, so that the
   * chosen ones already have links to each other. Jobs that take only a few workers each begin at
   * different places.
   */
  private int[] inOrder(BitSet seats, BitSet holders, int count) {
    Roster roster = term.roster();
    Grid grid = Grid.of(roster);
    List<Integer> placed =
        seats.stream()
            .boxed()
            .sorted(
                Comparator.comparing(roster::isSpare)
                    .thenComparingInt(grid::row)
                    .thenComparingInt(grid::column))
            .toList();
    long submittedAtMs = job.get().traits().submittedAtMs();
    long earlier =
        activeJobs(term).stream().filter(j -> j.traits().submittedAtMs() < submittedAtMs).count();
    long first = count < placed.size() ? earlier * count : 0;
    return IntStream.range(0, placed.size())
        .mapToObj(i -> placed.get((int) ((first + i) % placed.size())))
        .sorted(Comparator.comparing(seat -> !holders.get(seat)))
        .mapToInt(seat -> seat)
        .toArray();
  }

  private static BitSet first(int count, int[] seats) {
    BitSet chosen = new BitSet();
    Arrays.stream(seats).limit(count).forEach(chosen::set);
    return chosen;
  }
}
