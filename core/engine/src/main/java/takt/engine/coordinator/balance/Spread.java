package takt.engine.coordinator.balance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import takt.base.Grid;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.membership.HeartbeatTable;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.policy.SpreadTuning;

/**
 * Chooses the workers that compute a job: its share of the cluster or its {@link Need} for CPU
 * time, whichever is more, as far as there is {@link Room}, and in any case as many as its state
 * needs. Every hop of a batch waits for each of them, and each costs messages and a compiler's time
 * before it has done any work, so more are not always quicker.
 */
public final class Spread {
  private final LeaderTerm term;
  private final Supplier<JobRecord> job;
  private final Lag lag;
  private final Need need = new Need();
  private final IterationPace pace = new IterationPace();

  /** The workers in reserve that the job needs, and that had room when it first did. */
  private final BitSet invited = new BitSet();

  private boolean needsMemory;
  private boolean replaysLong;
  private long longReplaySinceMs;

  /** Until the job is measured, these two stand for its need. */
  private int estimatedWorkers = Need.ALL;

  private long storedBytes;

  public Spread(LeaderTerm term, Supplier<JobRecord> job, Lag lag) {
    this.term = term;
    this.job = job;
    this.lag = lag;
  }

  /**
   * Those of the candidates that should compute.
   *
   * @param holders the seats that have key groups, which stay if they can
   */
  public BitSet choose(BitSet candidates, BitSet holders) {
    return choose(candidates, holders, new BitSet());
  }

  /**
   * The same for one of two halves.
   *
   * @param rivals the other half's candidates
   */
  BitSet choose(BitSet candidates, BitSet holders, BitSet rivals) {
    int asked = job.get().spec().settings().spread();
    if (asked == Settings.ALL_WORKERS) {
      return candidates;
    }
    if (asked != Settings.AUTOMATIC) {
      return rivals.isEmpty()
          ? first(Math.max(1, asked), candidates, holders)
          : quickest(Math.max(1, asked / 2), candidates, holders);
    }
    Room room = room();
    BitSet able = room.withOwnCores(inOrder(open(candidates, holders), holders, 0), rivals);
    int forCpu = Math.min(able.cardinality(), forCpu(candidates, holders));
    int forMemory =
        need.isMeasured()
            ? need.forMemory()
            : Math.max(holders.cardinality(), room.workersFor(storedBytes, candidates));
    return forMemory > forCpu
        ? first(forMemory, candidates, holders)
        : first(forCpu, able, holders);
  }

  /**
   * Those of the workers that should load the job. The others wait until it needs them, since
   * loading takes time from those that compute.
   *
   * @param loaded those that have it, and keep it
   */
  BitSet loaders(BitSet workers, BitSet loaded) {
    Settings settings = job.get().spec().settings();
    if (settings.spread() != Settings.AUTOMATIC || settings.twin() == Settings.Twin.ON) {
      return workers;
    }
    BitSet loaders = choose(workers, loaded);
    loaders.or(loaded);
    return loaders;
  }

  /** Has an iterative job begin on workers with about this many lanes. */
  public void startWith(int lanes) {
    int lanesEach = term.roster().members().stream().mapToInt(Roster.Member::lanes).min().orElse(1);
    estimatedWorkers = (lanes + lanesEach - 1) / lanesEach;
  }

  /** Has the job begin on enough workers for a checkpoint of this size. */
  public void startWithState(long sizeBytes) {
    storedBytes = sizeBytes;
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

  /** Whether the job's share is the whole cluster. */
  boolean hasFewJobs() {
    return term.activeJobs().count() <= SpreadTuning.FEW_JOBS;
  }

  /** Whether the job's state is too large for the workers that have it. */
  boolean needsMemory() {
    return needsMemory;
  }

  /**
   * Measures a running attempt.
   *
   * @param calmMs how long it has run since it could first be measured
   */
  Need.Sample review(BitSet holders, long calmMs) {
    Need.Sample sample = room().sample(job.get().id(), holders);
    if (job.get().mode().iterates()) {
      long committed = room().committed(job.get().id());
      need.reviewIterations(sample, calmMs, pace.iterationMs(job.get().fence(), committed, calmMs));
    } else {
      need.review(sample);
    }
    needsMemory = Need.isShort(sample.memoryFactor());
    invite(holders);
    return sample;
  }

  Room room() {
    return new Room(term.roster(), term.context().heartbeatTable());
  }

  /**
   * A worker in reserve has cold code, so it first takes more time than it gives. It is not asked
   * while the lanes are busy only with their own cold code, or with a backlog that shrinks.
   */
  private void invite(BitSet holders) {
    BitSet up = new BitSet();
    Arrays.stream(term.roster().seats(s -> s == Roster.Standing.UP)).forEach(up::set);
    BitSet others = reserve(up, holders);
    others.andNot(holders);
    int lacking = Math.max(0, need.forCpu() - (up.cardinality() - others.cardinality()));
    invited.and(others);
    BitSet fitting = (BitSet) invited.clone();
    if (lag.allows(Remedy.INVITE_SPARES)) {
      fitting.or(room().withTimeLeft(inOrder(others, invited, 0), holders));
    }
    BitSet next = first(lacking, fitting, invited);
    invited.clear();
    invited.or(next);
  }

  private int forCpu(BitSet candidates, BitSet holders) {
    if (job.get().mode().iterates()) {
      return need.isMeasured() ? need.forCpu() : estimatedWorkers;
    }
    return job.get().mode().paced() && !replaysLong
        ? Math.max(share(candidates, holders), need.forCpu())
        : Need.ALL;
  }

  /**
   * What a paced job has however light it is. No measurement foretells a surge, and workers that
   * come only then are cold and cost a pause.
   */
  private int share(BitSet candidates, BitSet holders) {
    int workers = term.roster().seats(standing -> standing == Roster.Standing.UP).length;
    return hasFewJobs()
        ? Math.max(1, candidates.cardinality() - reserve(candidates, holders).cardinality())
        : Math.max(1, SpreadTuning.JOBS_A_WORKER * workers / term.activeJobs().count());
  }

  /** Drops the workers in reserve that are not asked, unless the job has nobody else. */
  private BitSet open(BitSet seats, BitSet holders) {
    BitSet unasked = reserve(seats, holders);
    unasked.andNot(invited);
    unasked.andNot(holders);
    BitSet open = (BitSet) seats.clone();
    open.andNot(unasked);
    return open.isEmpty() ? seats : open;
  }

  /**
   * Those of the workers that the job gets only by its need, since they share cores with others.
   * None if it has work for every core.
   */
  private BitSet reserve(BitSet seats, BitSet holders) {
    JobRecord record = job.get();
    if (!record.mode().onSchedule() || record.spec().settings().twin() == Settings.Twin.ON) {
      return new BitSet();
    }
    BitSet reserve = (BitSet) term.roster().spares().clone();
    if (!reserve.isEmpty() && hasFewJobs()) {
      reserve.or(room().crowding(inOrder(seats, holders, 0)));
    }
    reserve.and(seats);
    return reserve;
  }

  /** Like {@link #first}, but by their speed where the job may have any of them. */
  private BitSet quickest(int count, BitSet seats, BitSet holders) {
    Roster roster = term.roster();
    HeartbeatTable heartbeats = term.context().heartbeatTable();
    BitSet chosen = new BitSet();
    Arrays.stream(inOrder(seats, holders, count))
        .boxed()
        .sorted(
            Comparator.<Integer, Boolean>comparing(seat -> !holders.get(seat))
                .thenComparing(roster::isSpare)
                .thenComparingInt(
                    seat -> hasFewJobs() ? heartbeats.stolenPercent(roster.member(seat)) : 0))
        .limit(count)
        .forEach(chosen::set);
    return chosen;
  }

  private BitSet first(int count, BitSet seats, BitSet holders) {
    BitSet chosen = new BitSet();
    Arrays.stream(inOrder(seats, holders, count)).limit(count).forEach(chosen::set);
    return chosen;
  }

  /**
   * Orders seats by preference: holders first, spares last, and otherwise in the grid's order, so
   * that the chosen ones already have links to each other. Jobs that take only a few workers each
   * begin at different places.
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
    long earlier = term.activeJobs().submittedBefore(submittedAtMs);
    long turning = placed.stream().filter(seat -> !roster.isSpare(seat)).count();
    long first = count < turning ? earlier * count : 0;
    return IntStream.range(0, placed.size())
        .mapToObj(i -> placed.get(i < turning ? (int) ((first + i) % turning) : i))
        .sorted(Comparator.comparing(seat -> !holders.get(seat)))
        .mapToInt(seat -> seat)
        .toArray();
  }
}
