package takt.sim.input;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Metadata;
import takt.api.connector.Source;
import takt.runtime.input.CombinedSource;
import takt.simworld.SimMachine;
import takt.simworld.Simulation;

/**
 * An input log outside the cluster. A record is 64 bits that follow from its partition and offset;
 * a workload makes its input value of them.
 */
public final class SimLog {
  /** How records are released and cut into batches. */
  public enum Kind {
    /** All there at once, and each in the batch in which it is due. */
    UNPACED,
    /** The same cuts, released in real time. */
    PACED,
    /**
     * Like a broker's topic: it never ends, records surface late, bursts are capped, reads fail and
     * partitions are added. So two attempts may cut the same batch differently.
     */
    LIVE
  }

  /** Gives a record's bits. */
  public interface Records {
    long at(int partition, long offset);
  }

  /** A cost that is chosen for the average record must not make one burst last for minutes. */
  private static final long LONGEST_CALM_READ_NANOS = 2_000_000_000;

  final Simulation sim;
  final Traffic traffic;
  final long intervalMs;
  private final Kind kind;
  private final long seed;
  private final List<SimMachine> cutOff = new ArrayList<>();
  private final List<SimMachine> wrongGuessers = new ArrayList<>();
  private final List<SimMachine> failing = new ArrayList<>();
  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private final List<SimMachine> misled = new ArrayList<>();
  private Records records = this::randomRecord;
  private int partitions;
  private long answersForMs = 1;
  private long answersEveryMs = 1;
  private long countingNanos;
  private long costNanos = 2_000;
  private long overloadNanos;
  private long overloadUntilNanos;
  private long backlog;
  private long changes;
  private OptionalLong estimate = OptionalLong.empty();
  private boolean refusesCuts;
  private boolean knowsOnlyThePast;
  private boolean flaky;
  private int wrongCutOneIn;
  private int timeOutEvery;
  private boolean offersDryRun;
  private boolean patient;
  private @Nullable SimCuts cuts;
  private @Nullable Consumer<SimMachine> wrongGuess;
  private LongFunction<@Nullable Metadata> metadata = bits -> null;

  /** A live log starts with about half of its partitions. */
  public SimLog(Simulation sim, Kind kind, Traffic traffic, long intervalMs, long seed) {
    this.sim = sim;
    this.kind = kind;
    this.traffic = traffic;
    this.intervalMs = intervalMs;
    this.seed = seed;
    partitions = kind == Kind.LIVE ? (traffic.partitions() + 1) / 2 : traffic.partitions();
  }

  /** The same records for another simulation, with all partitions and no fault. */
  public SimLog calmIn(Simulation other) {
    SimLog same = new SimLog(other, kind, traffic, intervalMs, seed);
    same.partitions = traffic.partitions();
    same.backlog = backlog;
    return same;
  }

  /** Has a paced log tell its first rate, and let its first batches be read for a dry run. */
  public void offerDryRun() {
    offersDryRun = true;
  }

  /**
   * Has its readers confirm their cuts only later, and one in so many turn out to lack a record.
   */
  public void setEarlyCuts(int wrongOneIn) {
    wrongCutOneIn = wrongOneIn;
  }

  /**
   * Has the next cut with any records lack one, and never be settled.
   *
   * @param then gets the machine that has guessed so
   */
  public void guessWrongOnce(Consumer<SimMachine> then) {
    wrongGuess = then;
  }

  /** Likewise for all cuts that a machine makes from now on. */
  public void guessWrongOn(SimMachine machine) {
    wrongGuessers.add(machine);
  }

  /** Whether the cut that is being made is such a one. */
  boolean takeWrongGuess() {
    if (wrongGuessers.contains(sim.currentMachine())) {
      return true;
    }
    Consumer<SimMachine> then = wrongGuess;
    wrongGuess = null;
    if (then != null) {
      then.accept(requireNonNull(sim.currentMachine()));
    }
    return then != null;
  }

  /** Has a machine's next read fail. */
  public void failOnceOn(SimMachine machine) {
    failing.add(machine);
  }

  boolean takeFailure() {
    return failing.remove(sim.currentMachine());
  }

  /** From now on, its readers give batches whose cuts are never confirmed. */
  public void refuseCuts() {
    refusesCuts = true;
  }

  /** Has its readers promise empty batches only up to the present, as those of a topic do. */
  public void knowOnlyThePast() {
    knowsOnlyThePast = true;
  }

  boolean knowsOnlyThePast() {
    return knowsOnlyThePast || kind() == Kind.LIVE;
  }

  boolean refusesCuts() {
    return refusesCuts;
  }

  /** 0 if cuts are final at once. */
  int wrongCutOneIn() {
    return wrongCutOneIn;
  }

  /** Has the readers of a paced log store their cuts there. */
  public void setCuts(SimCuts shared) {
    cuts = shared;
  }

  public @Nullable SimCuts cuts() {
    return cuts;
  }

  /** Has its sources tell this as their number of records. */
  public void setEstimate(long records) {
    estimate = OptionalLong.of(records);
  }

  OptionalLong estimate() {
    return estimate;
  }

  boolean offersDryRun() {
    return offersDryRun;
  }

  /** Records a second in the first batch. */
  long firstRate() {
    long records = 0;
    for (int partition = 0; partition < partitions(); partition++) {
      for (long offset = 0; traffic.batchOf(partition, offset) == 0; offset++) {
        records++;
      }
    }
    return records * 1000 / intervalMs;
  }

  public Kind kind() {
    return kind;
  }

  public Traffic traffic() {
    return traffic;
  }

  public long intervalMs() {
    return intervalMs;
  }

  public int partitions() {
    return partitions;
  }

  /** Sets how long a source takes to say how many partitions there are. */
  public void setCountingNanos(long nanos) {
    countingNanos = nanos;
  }

  long countingNanos() {
    return countingNanos;
  }

  /** Adds up to this many of the partitions that a live log still lacks. */
  public void addPartitions(int count) {
    partitions = Math.min(traffic.partitions(), partitions + count);
  }

  /** Replaces the random records, and with them all tampering. */
  public void setRecords(Records chosen) {
    records = chosen;
  }

  public long record(int partition, long offset) {
    return records.at(partition, offset);
  }

  private long randomRecord(int partition, long offset) {
    return new SplittableRandom(
            seed
                + changes
                + (misled.contains(sim.currentMachine()) && Simulation.strandNanos() > 0 ? 1 : 0)
                + ((long) partition << 40)
                + offset)
        .nextLong();
  }

  /** Has a paced log open this many batches before its job is submitted. */
  public void setBacklog(long batches) {
    backlog = batches;
  }

  /** Sets how long a lane takes for each record that it reads. */
  public void setCost(long nanos) {
    costNanos = nanos;
  }

  /** Adds to that for a while. */
  public void setOverload(long nanos) {
    setOverload(nanos, Long.MAX_VALUE / 1_000_000);
  }

  /** A read is priced when it begins, so the end of the overload must be known by then. */
  public void setOverload(long nanos, long untilMs) {
    overloadNanos = nanos;
    overloadUntilNanos = untilMs * 1_000_000;
  }

  /** Has the log fail to open, and a live log's reads fail or hang, now and then. */
  public void setFlaky(boolean flaky) {
    this.flaky = flaky;
  }

  /** Has each reader's n-th read of a past cut hand over half of it, and fail a second later. */
  public void setTimeOutEvery(int rereads) {
    timeOutEvery = rereads;
  }

  /** Has every read of a past cut time out in that way, but for a while in each period. */
  public void answerRereadsOnly(long forMs, long everyMs) {
    answersForMs = forMs;
    answersEveryMs = everyMs;
  }

  boolean timesOut(int reread) {
    return reread == timeOutEvery
        || Simulation.strandNanos() / 1_000_000 % answersEveryMs >= answersForMs;
  }

  /**
   * Has one machine's readers wait or fail, while all others read on.
   *
   * @return what ends that
   */
  public Runnable cutOff(SimMachine machine) {
    cutOff.add(machine);
    return () -> {
      cutOff.remove(machine);
      List<Runnable> wakes = List.copyOf(waiting);
      waiting.clear();
      wakes.forEach(Runnable::run);
    };
  }

  /** Rewrites every record, which no log may do. */
  public void tamper() {
    changes++;
  }

  /** Undoes one {@link #tamper}. */
  public void untamper() {
    changes--;
  }

  /** The same for one machine's lanes alone. */
  public void tamperOn(SimMachine machine) {
    misled.add(machine);
  }

  /**
   * What one process reads the log with.
   *
   * @param decoders one for each of the job's sources; it throws for a record it cannot decode
   */
  public Source open(long job, List<LongFunction<Record>> decoders) throws IOException {
    if (flaky && sim.newRandom().nextBoolean()) {
      throw new IOException("the log is out of reach");
    }
    List<CombinedSource.Member> members = new ArrayList<>();
    for (LongFunction<Record> decode : decoders) {
      Source source =
          new SimSource(this, job, decode, metadata, new Dealing(decoders.size()), members.size());
      members.add(new CombinedSource.Member("s" + members.size(), source));
    }
    return CombinedSource.of(members);
  }

  /** Gives each record a key, headers and a timestamp, made of its bits. */
  public void setMetadata(LongFunction<@Nullable Metadata> ofBits) {
    metadata = ofBits;
  }

  /** Has the readers that are cut off say, or no longer say, that they wait by choice. */
  public void setPatient(boolean byChoice) {
    patient = byChoice;
  }

  boolean isPatient() {
    return patient;
  }

  /** Whether the running task's machine is cut off. */
  boolean isOutOfReach() {
    return cutOff.contains(sim.currentMachine());
  }

  void whenMended(Runnable wake) {
    waiting.add(wake);
  }

  long backlogMs() {
    return backlog * intervalMs;
  }

  /** What the running task takes to read this many records. */
  long costNanos(long records) {
    long leftNanos = Math.max(0, overloadUntilNanos - Simulation.strandNanos());
    return Math.min(LONGEST_CALM_READ_NANOS, records * costNanos)
        + Math.min(leftNanos, records * overloadNanos);
  }

  boolean isFlaky() {
    return flaky;
  }
}
