package takt.sim.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import takt.api.connector.AuditedLogs;
import takt.api.connector.GatedLogs;
import takt.api.connector.LogException;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.RestorableLogs;
import takt.api.connector.Rows;
import takt.api.connector.ShardProgress;
import takt.api.connector.WholeBatch;
import takt.simworld.Costs;
import takt.simworld.Simulation;
import takt.simworld.Work;

/** One worker's connection to a {@link SimSink}. */
final class SimLogs implements LogSink, RestorableLogs, AuditedLogs, GatedLogs {
  private final SimSink sink;
  private final String address;

  /** Negative unless the job has an archive. */
  private int generation = -1;

  /** From each of these batches on, a row goes to the next partition. */
  private final long[] shifts;

  SimLogs(SimSink sink, String address, String pinned) {
    shifts = Arrays.stream(pinned.split("@", -1)).skip(1).mapToLong(Long::parseLong).toArray();
    this.sink = sink;
    this.address = address;
  }

  @Override
  public LogSink.Opening begin() throws IOException {
    require(sink.reaches(address));
    return new LogSink.Opening(
        "made by " + address,
        sink.opensAt(),
        Collections.nCopies(sink.logCount(), new Tip(0, 0, 0)),
        sink.firstUnwritten());
  }

  @Override
  public Logs open(String plan) {
    return this;
  }

  @Override
  public void reach() throws IOException {
    if (sink.reachMs(address) > 0) {
      Simulation.spend(sink.reachMs(address) * 1_000_000);
    }
    require(sink.reachesDirectly(address));
  }

  private static void require(boolean isInReach) throws LogException {
    if (!isInReach) {
      throw new LogException(LogException.Kind.UNREACHABLE, "the simulated sink", "Wait.");
    }
  }

  @Override
  public ShardProgress filled() {
    return new ShardProgress(sink.nextListed(), sink.nextListed());
  }

  @Override
  public boolean ordersAcrossLogs() {
    return sink.ordersAcrossLogs();
  }

  @Override
  public int width() {
    return sink.width();
  }

  @Override
  public int logOf(int output, Rows row, Spread spread, long hash) {
    Simulation.chargeRecord(Work.SIFTING, Costs::siftedRowNanos);
    sink.noteSifted(address);
    int partitions = sink.layout().partitions();
    int partition =
        sink.layout().keyed()
            ? Math.floorMod(Arrays.hashCode(row.json()), partitions)
            : spread.choose(partitions, hash);
    return output * partitions + partition;
  }

  @Override
  public int logOf(long batch, int output, Rows row, Spread spread, long hash) {
    int partitions = sink.layout().partitions();
    int log = logOf(output, row, spread, hash);
    for (long from : shifts) {
      log += batch >= from ? 1 : 0;
    }
    return output * partitions + log % partitions;
  }

  @Override
  public Entry encode(long batch, int output, Rows row) {
    Simulation.chargeRecord(Work.PUBLISHING, Costs::encodedRowNanos);
    sink.noteEncoded(batch);
    return new Entry(null, row.json(), batch);
  }

  @Override
  public Entry encode(WholeBatch batch) {
    return new Entry(null, batch.toString().getBytes(UTF_8), -1);
  }

  @Override
  public List<Chunk> pack(int log, List<Entry> entries) {
    sink.notePacked(entries.size());
    return RestorableLogs.super.pack(log, entries);
  }

  @Override
  public CompletableFuture<Tip> find(int log, Tip known) {
    return unlessTakenOver(log, sink.find(address, log, known));
  }

  @Override
  public CompletableFuture<Listed> listedAfter(Tip known) {
    return sink.listedAfter(address, known);
  }

  @Override
  public List<CompletableFuture<Tip>> append(List<Append> appends, long timeMs) {
    return write(appends.stream().map(each -> new Write(each, Long.MAX_VALUE)).toList(), timeMs);
  }

  @Override
  public List<CompletableFuture<Tip>> write(List<Write> writes, long timeMs) {
    // A request and its answer for each log, as if each had a broker of its own.
    Simulation.charge(Work.PUBLISHING, costs -> 2 * costs.packetNanos() * writes.size());
    return writes.stream()
        .map(
            write ->
                unlessTakenOver(
                    write.append().log(),
                    sink.append(
                        address, write.append(), sink.hasGate() ? write.open() : Long.MAX_VALUE)))
        .toList();
  }

  @Override
  public Gate gate() {
    return sink.hasGate() ? Gate.PRESENT : Gate.ABSENT;
  }

  @Override
  public void open(List<GatedLogs.Opening> openings) {
    openings.forEach(each -> sink.open(address, each.log(), each.entries()));
  }

  @Override
  public CompletableFuture<Boolean> holdsAny() {
    return sink.askIfHeld(address);
  }

  @Override
  public Tip skip(int log, Tip at, long entries, long batch) throws LogException {
    return sink.skip(log, entries, batch)
        ? new Tip(entries, entries, 0, entries, 0, at.era() + 1)
        : RestorableLogs.super.skip(log, at, entries, batch);
  }

  @Override
  public void allowRepeats(long batch, LogException unsure) throws LogException {
    if (!sink.acceptsRepeats()) {
      throw unsure;
    }
  }

  @Override
  public CompletableFuture<Void> claimFrom(long batch) {
    return sink.claim(address);
  }

  @Override
  public Term soundTerm(int log) {
    return new Term(0, 1);
  }

  @Override
  public void recall(int log, Term sound) {
    sink.gaps().recalled.add(log);
  }

  @Override
  public void requireSound(int log) throws LogException {
    sink.gaps().requireNoneIn(log);
  }

  @Override
  public void writeAs(int its) {
    generation = its;
  }

  @Override
  public CompletableFuture<Void> takeOver(int its) {
    return sink.latestGeneration(address, its).thenAccept(latest -> {});
  }

  @Override
  public WholeBatch decode(Entry listed) {
    return parse(new String(listed.value(), UTF_8));
  }

  static WholeBatch parse(String listed) {
    long[] parts =
        Pattern.compile("-?[0-9]+")
            .matcher(listed)
            .results()
            .mapToLong(part -> Long.parseLong(part.group()))
            .toArray();
    return new WholeBatch(parts[0], parts[1], parts[2], parts[3]);
  }

  private CompletableFuture<Tip> unlessTakenOver(int log, CompletableFuture<Tip> answer) {
    if (generation < 0 || log < sink.logCount() - 1) {
      return answer;
    }
    LogException lost =
        new LogException(LogException.Kind.LOST, "Another job has taken over.", "Yield.");
    return answer
        .thenCompose(tip -> sink.latestGeneration(address, 0))
        .thenCompose(latest -> latest > generation ? CompletableFuture.failedFuture(lost) : answer);
  }

  @Override
  public void close() {}
}
