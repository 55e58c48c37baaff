package takt.sim.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.api.connector.Logs.Append;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Logs.Listed;
import takt.api.connector.Logs.Loose;
import takt.api.connector.Logs.Tip;
import takt.api.connector.WholeBatch;
import takt.engine.job.SinkRoute;
import takt.engine.log.Published;
import takt.runtime.OutputSchema;
import takt.sim.check.CommitJudge;
import takt.sim.check.Violation;
import takt.sim.check.Writes;
import takt.simworld.Simulation;

/**
 * The brokers of one of a job's sinks. While they are in trouble, requests and answers are lost or
 * come seconds late, leaders change and drop what was not replicated, and a deposed one tells an
 * old end.
 */
public final class SimSink {
  private static final long TIMEOUT_MS = 1_000;
  private static final int ENTRIES_A_READ = 7;

  /**
   * How a sink is laid out and filled.
   *
   * @param partitions of each output
   * @param keyed whether each row chooses its own partition
   * @param entriesAWrite the most that fit one
   * @param memoryBytes a small value makes publishers sort a batch on their disks
   */
  public record Layout(
      int partitions, boolean keyed, int entriesAWrite, int threads, long memoryBytes) {}

  private final SimGaps gaps = new SimGaps();
  private final Simulation sim;
  private final RandomGenerator random;
  private final Layout layout;
  private final SinkRoute route;
  private final CommitJudge ledger;
  private final List<SimPartition> logs = new ArrayList<>();
  private final Set<String> cutOff = new HashSet<>();
  private final Set<String> unheard = new HashSet<>();
  private final List<CommitJudge.Commit> fresh = new ArrayList<>();
  private final Set<Integer> stalled = new HashSet<>();
  private final SinkCheck check;
  private final Map<Integer, Integer> served = new HashMap<>();
  private boolean hasGate;
  private int mostHeld;
  private int width;
  private long appendMs;
  private long troubleUntilMs;
  private long lossAcceptedBefore;
  private boolean acceptsRepeats;
  private long opensAt;
  private long firstUnwritten;
  private boolean hasRival;
  private boolean isJudged = true;
  private int generation;
  private long lingerMs;
  private boolean holdsBackListing;
  private boolean delaysListing;
  private @Nullable Runnable delayed;
  private boolean hasDetour;
  private final Map<String, Long> reachMs = new HashMap<>();
  private final Map<String, Long> hangMs = new HashMap<>();
  private final Map<String, Long> sifted = new TreeMap<>();
  private final Map<Integer, String> lastWriters = new TreeMap<>();
  private int mostPacked;
  private long encoded;
  private long encodedEarly;

  /** Call it before the job's first commit. */
  public SimSink(
      Simulation sim, RandomGenerator random, Layout layout, SinkRoute route, CommitJudge ledger) {
    this.route = route;
    this.sim = sim;
    this.random = random;
    this.layout = layout;
    width = layout.partitions();
    this.ledger = ledger;
    while (logs.size() <= route.outputs().size() * layout.partitions()) {
      logs.add(new SimPartition());
    }
    check =
        new SinkCheck(
            ledger.job().name(),
            route.outputs().stream().map(OutputSchema::name).toList(),
            logs.size());
    sim.metastore().observe((writer, changes) -> noteWrite(Writes.dataByPath(changes)));
    ledger.onCommit(fresh::add);
  }

  /** Has it say that so many publishers can share its work, in place of one for each partition. */
  public void setWidth(int publishers) {
    width = publishers;
  }

  /** Has it ask for order only within each log. */
  public void orderByLog() {
    check.ordersAcrossLogs = false;
  }

  /** Lets publishers write ahead, and holds those rows back until they are opened. */
  public void addGate() {
    hasGate = true;
  }

  boolean hasGate() {
    return hasGate;
  }

  /** Whether some log would hold rows back under a new leader. */
  public boolean holdsAny() {
    return logs.stream().anyMatch(SimPartition::holds);
  }

  /** The most durable rows that a log has held back at once. */
  public int mostHeld() {
    return mostHeld;
  }

  /** How many of a log's entries a consumer gets now. */
  public int served(int log) {
    return logs.get(log).served();
  }

  void open(String from, int log, long entries) {
    send(
        from,
        () -> {
          logs.get(log).open(entries);
          serve(log);
        });
  }

  CompletableFuture<Boolean> askIfHeld(String from) {
    return call(from, 0, new Tip(0, 0, 0), answer -> answer.accept(holdsAny() ? 1 : 0))
        .thenApply(tip -> tip.entries() > 0);
  }

  private void serve(int log) {
    SimPartition partition = logs.get(log);
    mostHeld = Math.max(mostHeld, partition.highWatermark() - partition.served());
    for (int next = served.getOrDefault(log, 0); next < partition.served(); next++) {
      if (isJudged) {
        check.served(partition.entry(next));
      }
    }
    served.merge(log, partition.served(), Math::max);
  }

  boolean ordersAcrossLogs() {
    return check.ordersAcrossLogs;
  }

  int width() {
    return width;
  }

  /** Has only these logs refuse all writes. */
  public void stall(Integer... stalledLogs) {
    stalled.clear();
    stalled.addAll(List.of(stalledLogs));
  }

  /** Has the brokers take this much longer to replicate each append. */
  public void setAppendTime(long millis) {
    appendMs = millis;
  }

  /** Makes trouble for a while, in which logs also lose their ends. */
  public void trouble(long durationMs) {
    troubleUntilMs = sim.millis() + durationMs;
    for (long atMs = random.nextLong(1_000); atMs < durationMs; atMs += random.nextLong(1_000)) {
      sim.after(
          atMs,
          () -> {
            int log = random.nextInt(logs.size());
            elect(log, random.nextInt(4) == 0 ? random.nextInt(100) : 0);
          });
    }
  }

  /** Gives a log another leader, which lacks what was not replicated and this many entries more. */
  public void elect(int log, int lost) {
    SimPartition partition = logs.get(log);
    sim.log(
        "log "
            + log
            + " of the sink gets a leader that lacks "
            + lost
            + " of "
            + partition.highWatermark());
    partition.elect(Math.max(0, partition.highWatermark() - lost));
  }

  /** As an operator would, lets logs go on without lost rows of the batches before this one. */
  public void acceptLossBefore(long batch) {
    lossAcceptedBefore = batch;
  }

  public void acceptRepeats() {
    acceptsRepeats = true;
  }

  /** A log gets records of others, removes all that it has, and forgets whose they were. */
  public void purge(int log, int foreign) {
    logs.get(log).purge(foreign);
  }

  /** Gives a log an entry that the job wrote after the backup from which it has been restored. */
  public void addForgotten(int log, String value) {
    SimPartition partition = logs.get(log);
    int end = partition.highWatermark();
    partition.append(end, List.of(new Entry(null, value.getBytes(UTF_8), -1)));
    partition.replicateUpTo(end + 1);
  }

  /** Has the sink say at its opening that it has all batches before this one. */
  public void openAt(long batch) {
    opensAt = batch;
  }

  /** Has it say that it has some rows of the batches before this one. */
  public void openWithRowsBefore(long batch) {
    firstUnwritten = batch;
  }

  long firstUnwritten() {
    return Math.max(opensAt, firstUnwritten);
  }

  long opensAt() {
    return opensAt;
  }

  /**
   * Lets a job of another cluster write here too. Its test must then judge the {@link #entries}.
   */
  public void share() {
    isJudged = false;
  }

  /** Drops the calls that its own cluster makes for the last log. */
  public void holdBackListing(boolean held) {
    holdsBackListing = held;
  }

  /**
   * Has its own cluster's next write to the last log arrive just before another cluster's first.
   */
  public void delayListing() {
    delaysListing = true;
  }

  /** All that a log holds, as text. */
  public List<String> entries(int log) {
    return logs.get(log).after(0, Integer.MAX_VALUE).entries().stream()
        .map(entry -> new String(entry.value(), UTF_8))
        .toList();
  }

  /** From now on, another job from the same export has made every claim first. */
  public void addRival() {
    hasRival = true;
  }

  public void setCutOff(String address, boolean isCutOff) {
    if (isCutOff) {
      cutOff.add(address);
    } else {
      cutOff.remove(address);
    }
  }

  /** Lets those who are cut off use it all the same, as by way of a coordinator. */
  public void addDetour() {
    hasDetour = true;
  }

  /** The first batch, as users count them, that is not listed as whole. */
  public long nextListed() {
    return check.nextListed();
  }

  public List<WholeBatch> listed() {
    return entries(logCount() - 1).stream().map(SimLogs::parse).toList();
  }

  /** Whether every log serves all that was ever durable in it. */
  public boolean lacksNothing() {
    return IntStream.range(0, logs.size())
        .allMatch(log -> logs.get(log).served() == check.seen(log));
  }

  /** How many entries a consumer has ever seen in a log. */
  public int seen(int log) {
    return check.seen(log);
  }

  /** How many of a log's entries were left out, as their loss was accepted. */
  public int skipped(int log) {
    return logs.get(log).skipped();
  }

  /** How many rows all publishers have encoded. */
  public long encoded() {
    return encoded;
  }

  /** How many of those were encoded before their batch's commit. */
  public long encodedEarly() {
    return encodedEarly;
  }

  /** The most entries that a publisher has had packed at once. */
  public int mostPacked() {
    return mostPacked;
  }

  /** For how many rows each worker has asked for the log. */
  public Map<String, Long> sifted() {
    return new TreeMap<>(sifted);
  }

  /** Who has last sent each log an append. */
  public Map<Integer, String> lastWriters() {
    return new TreeMap<>(lastWriters);
  }

  /** Has a worker's next task that asks for a row's log take this long. */
  public void hangOnce(String address, long millis) {
    hangMs.put(address, millis);
  }

  void noteSifted(String address) {
    sifted.merge(address, 1L, Long::sum);
    Long millis = hangMs.remove(address);
    if (millis != null) {
      Simulation.spend(millis * 1_000_000);
    }
  }

  void notePacked(int entries) {
    mostPacked = Math.max(mostPacked, entries);
  }

  void noteEncoded(long batch) {
    encoded++;
    encodedEarly += batch > ledger.head().committed() ? 1 : 0;
  }

  public SinkRoute route() {
    return route;
  }

  Layout layout() {
    return layout;
  }

  /** Has publishers go on for this long after their job has left, as if they had not heard. */
  public void setLingerMs(long millis) {
    lingerMs = millis;
  }

  long lingerMs() {
    return lingerMs;
  }

  public SimGaps gaps() {
    return gaps;
  }

  public int logCount() {
    return logs.size();
  }

  /** Has each of a worker's tries to reach it take this long, as on a starved machine. */
  public void setReachTime(String address, long millis) {
    reachMs.put(address, millis);
  }

  /** Drops a worker's looks and writes from now on, though its tries to reach it succeed. */
  public void dropCallsOf(String address) {
    unheard.add(address);
  }

  public void hearCallsOf(String address) {
    unheard.remove(address);
  }

  long reachMs(String address) {
    return reachMs.getOrDefault(address, 0L);
  }

  boolean reaches(String address) {
    return hasDetour || reachesDirectly(address);
  }

  boolean reachesDirectly(String address) {
    return !cutOff.contains(address);
  }

  CompletableFuture<Tip> find(String from, int log, Tip known) {
    long removed = logs.get(log).removedBefore();
    return call(
            from,
            log,
            known,
            answer ->
                answer.accept(
                    Math.max(
                        0, logs.get(log).highWatermark() - (strikes(10) ? random.nextInt(20) : 0))))
        .thenCompose(
            tip ->
                known.offset() < removed && tip.offset() == removed
                    ? CompletableFuture.failedFuture(
                        LogException.unsure(
                            "the simulated sink, which has removed unchecked records",
                            "Accept repeats.",
                            new Tip(known.entries(), removed, 0, known.entries(), 0, known.era())))
                    : CompletableFuture.completedFuture(tip));
  }

  CompletableFuture<Listed> listedAfter(String from, Tip known) {
    int log = logs.size() - 1;
    return call(from, log, known, answer -> answer.accept(0))
        .thenApply(tip -> logs.get(log).after(known.entries(), ENTRIES_A_READ));
  }

  /** False while no operator has accepted the loss. */
  boolean skip(int log, long entries, long batch) {
    if (batch <= lossAcceptedBefore) {
      logs.get(log).skipTo(entries, new Entry(null, new byte[0], -1));
    }
    return batch <= lossAcceptedBefore;
  }

  boolean acceptsRepeats() {
    return acceptsRepeats;
  }

  CompletableFuture<Void> claim(String from) {
    return call(from, 0, new Tip(0, 0, 0), answer -> answer.accept(0))
        .thenCompose(
            tip ->
                hasRival
                    ? CompletableFuture.failedFuture(
                        new LogException(LogException.Kind.LOST, "A rival came first.", "Yield."))
                    : CompletableFuture.completedFuture(null));
  }

  /** Raises it to this one, if it is lower. */
  CompletableFuture<Long> latestGeneration(String from, int least) {
    return call(
            from,
            0,
            new Tip(0, 0, 0),
            answer -> {
              generation = Math.max(generation, least);
              answer.accept(generation);
            })
        .thenApply(Tip::entries);
  }

  CompletableFuture<Tip> append(String from, Append append, long open) {
    lastWriters.put(append.log(), from);
    List<Entry> entries =
        append.chunks().stream()
            .flatMap(chunk -> ((Loose) chunk).entries().stream())
            .skip(append.skip())
            .limit(1 + random.nextInt(layout.entriesAWrite()))
            .toList();
    SimPartition partition = logs.get(append.log());
    int end = (int) append.at().entries() + entries.size();
    if (delaysListing && append.log() == logs.size() - 1) {
      if (sim.currentMachine() != null) {
        delayed =
            () ->
                replicate(append.log(), partition.append(append.at().entries(), entries) ? end : 0);
        return new CompletableFuture<>();
      }
      delaysListing = false;
      requireNonNull(delayed).run();
    }
    return call(
        from,
        append.log(),
        append.at(),
        answer -> {
          int epoch = partition.leaderEpoch();
          if (stalled.contains(append.log())
              || !partition.append(append.at().entries(), entries, open)) {
            answer.accept(-1);
            return;
          }
          serve(append.log());
          travel(
              appendMs,
              () -> {
                if (partition.leaderEpoch() == epoch) {
                  replicate(append.log(), end);
                }
                answer.accept(partition.leaderEpoch() == epoch ? end : -1);
              });
        });
  }

  private void replicate(int log, int end) {
    int offset = logs.get(log).highWatermark();
    for (Entry entry : logs.get(log).replicateUpTo(end)) {
      if (isJudged) {
        check.saw(log, offset++, entry);
      }
    }
    serve(log);
  }

  /** The broker answers with a number of entries, or with -1 to refuse. */
  private CompletableFuture<Tip> call(
      String from, int log, Tip known, Consumer<Consumer<Integer>> broker) {
    CompletableFuture<Tip> answer = new CompletableFuture<>();
    sim.after(TIMEOUT_MS, () -> fail(answer, LogException.Kind.UNREACHABLE));
    Consumer<Integer> reply =
        entries -> {
          if (entries < 0) {
            fail(answer, LogException.Kind.REFUSED);
          } else {
            answer.complete(
                new Tip(entries, logs.get(log).offsetAfter(entries), 0, 0, 0, known.era()));
          }
        };
    if (!holdsBackListing || log < logs.size() - 1 || sim.currentMachine() == null) {
      send(from, () -> broker.accept(offset -> send(from, () -> reply.accept(offset))));
    }
    return answer;
  }

  private void send(String worker, Runnable arrive) {
    if (reaches(worker) && !unheard.contains(worker) && !strikes(100)) {
      travel(0, arrive);
    }
  }

  private void travel(long extraMs, Runnable arrive) {
    sim.afterMicros(
        1000 * extraMs + random.nextLong(50, strikes(100) ? 4_000_000 : strikes(5) ? 30_000 : 500),
        arrive);
  }

  private boolean strikes(int oneIn) {
    return sim.millis() < troubleUntilMs && random.nextInt(oneIn) == 0;
  }

  private static void fail(CompletableFuture<Tip> answer, LogException.Kind kind) {
    if (!answer.isDone()) {
      answer.completeExceptionally(new LogException(kind, "the simulated sink", "Wait."));
    }
  }

  /** The ledger has seen the write already, so its head is the one that names the fresh commits. */
  private void noteWrite(Map<String, byte[]> written) {
    var record = ledger.record();
    if (record == null || !isJudged) {
      return;
    }
    long firstIteration = ledger.head().firstIteration();
    long zero =
        !record.mode().iterates() ? 0 : firstIteration < 0 ? Long.MAX_VALUE : firstIteration;
    fresh.forEach(commit -> check.committed(commit, zero));
    fresh.clear();
    byte[] stored = written.get(route.publishedPath(record.id()));
    if (stored != null) {
      long through = Published.FORMAT.decode(stored).throughBatch();
      Violation.unless(
          through < 0 || through - zero < nextListed(),
          () ->
              "batch "
                  + through
                  + " of "
                  + ledger.job().name()
                  + " counts as published, and is not");
    }
  }
}
