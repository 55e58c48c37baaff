package takt.tools.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.client.DecideException;
import takt.client.Decision;
import takt.client.Gateway;
import takt.client.Json;
import takt.connectors.format.Format;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.reference.Txn;
import takt.tools.bench.BenchCluster;
import takt.tools.load.CallsReport.Second;

/**
 * Makes a call for each of a profile's transactions when it is due, however many are unanswered. A
 * call's latency runs from then, so a stall of this process counts too.
 */
final class CallLoad {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final long PROGRESS_MICROS = 5_000_000;
  private static final long TICK_NANOS = 500_000;

  /** About so many calls, from all of the run, are repeated after it. */
  private static final int REPEATS = 1_000;

  private static final int MAX_PROBLEMS = 10;

  private record Sent(String key, long txnId, String json) {}

  private final Gateway gateway;
  private final String job;
  private final SyntheticLog log;
  private final long warmUpMicros;
  private final String run = UUID.randomUUID().toString();
  private final Latencies latencies = new Latencies();
  private final Map<Long, Latencies> eachTenSeconds = new TreeMap<>();
  private final Map<Long, Second> seconds = new TreeMap<>();
  private final Map<Sent, Decision> sample = new HashMap<>();
  private final List<String> problems = new ArrayList<>();
  private final AtomicLong unanswered = new AtomicLong();
  private long late;
  private long refused;
  private long open;
  private long worstMs;

  CallLoad(Gateway gateway, String job, Profile profile, long warmUpMs) throws IOException {
    this.gateway = gateway;
    this.job = job;
    ObjectNode single = (ObjectNode) Json.MAPPER.readTree(profile.json());
    log = new SyntheticLog(Profile.parse(single.put("partitions", 1).toString()));
    warmUpMicros = 1000 * warmUpMs;
  }

  /** Only calls of the last half of the retention are repeated, since older rows may be gone. */
  CallsReport run(Consumer<String> tell, long retainMs) {
    TxnText text = new TxnText(Format.JSON);
    byte[] binary = new byte[SyntheticLog.RECORD_BYTES];
    long calls = log.endOffset(0);
    long startNanos = System.nanoTime();
    long toldMicros = 0;
    for (long index = 0; index < calls && hasFewProblems(); index++) {
      long dueMicros = log.logTimeMicros(0, index);
      log.read(0, index, 1, binary, 0);
      Sent sent =
          new Sent(
              run + "-" + index,
              Txn.at(binary, 0).txnId(),
              new String(text.encode(binary, 0), US_ASCII));
      long dueNanos = startNanos + 1000 * dueMicros;
      while (System.nanoTime() - dueNanos < 0) {
        LockSupport.parkNanos(Math.max(TICK_NANOS, dueNanos - System.nanoTime()));
      }
      boolean isSampled =
          index % (1 + calls / REPEATS) == 0
              && dueMicros / 1000 > log.profile().durationMs() - retainMs / 2;
      send(
          sent,
          (decision, failure) ->
              note(
                  sent,
                  decision,
                  failure,
                  dueMicros,
                  (System.nanoTime() - dueNanos) / 1000,
                  isSampled));
      if (dueMicros - toldMicros >= PROGRESS_MICROS) {
        toldMicros = dueMicros;
        tell.accept(
            String.format(
                Locale.ROOT,
                "%4d s  %,d calls, worst %d ms",
                dueMicros / 1_000_000,
                index,
                takeWorstMs()));
      }
    }
    awaitAnswers();
    Map.copyOf(sample)
        .forEach((sent, first) -> send(sent, (again, failure) -> compare(first, again, failure)));
    awaitAnswers();
    return report();
  }

  private void send(Sent sent, BiConsumer<@Nullable Decision, @Nullable Throwable> outcome) {
    unanswered.incrementAndGet();
    var unused =
        gateway
            .decideAsync(job, "", sent.key, sent.json, PATIENCE)
            .whenComplete(outcome)
            .whenComplete((decision, failure) -> unanswered.decrementAndGet());
  }

  private void awaitAnswers() {
    while (unanswered.get() > 0) {
      BenchCluster.sleep(10);
    }
  }

  private void note(
      Sent sent,
      @Nullable Decision decision,
      @Nullable Throwable failure,
      long dueMicros,
      long tookMicros,
      boolean isSampled) {
    int status = decision != null ? 200 : failure instanceof DecideException e ? e.status() : 0;
    if (decision != null ? !isOf(sent, decision) : status != 429 && status != 504) {
      wrong("transaction " + sent.txnId + " got " + (decision != null ? decision : failure));
    }
    synchronized (this) {
      if (isSampled && decision != null) {
        sample.put(sent, decision);
      }
      worstMs = Math.max(worstMs, tookMicros / 1000);
      if (dueMicros >= warmUpMicros) {
        count(status, dueMicros / 1_000_000, tookMicros);
      }
    }
  }

  private void count(int status, long second, long tookMicros) {
    boolean isLate = status == 200 && tookMicros > 1000 * CallsReport.GOAL_MS;
    long countedMicros = status == 200 ? tookMicros : PATIENCE.toNanos() / 1000;
    latencies.record(countedMicros);
    eachTenSeconds.computeIfAbsent(second / 10, first -> new Latencies()).record(countedMicros);
    late += isLate ? 1 : 0;
    refused += status == 429 ? 1 : 0;
    open += status == 504 ? 1 : 0;
    seconds.merge(
        second,
        new Second(second, 1, isLate || status != 200 ? 1 : 0, tookMicros / 1000),
        (sum, one) ->
            new Second(
                second,
                sum.calls() + 1,
                sum.misses() + one.misses(),
                Math.max(sum.worstMs(), one.worstMs())));
  }

  private static boolean isOf(Sent sent, Decision decision) {
    try {
      JsonNode all = Json.MAPPER.readTree(decision.json());
      JsonNode rows = all.path("decisions");
      return rows.size() + all.path("rejects").size() == 1
          && (rows.isEmpty() || rows.get(0).path("txn_id").asLong() == sent.txnId);
    } catch (IOException notJson) {
      return false;
    }
  }

  private void compare(Decision first, @Nullable Decision again, @Nullable Throwable failure) {
    if (!first.equals(again)) {
      wrong("a call got " + first + ", and its repeat " + (again != null ? again : failure));
    }
  }

  private synchronized void wrong(String problem) {
    if (hasFewProblems()) {
      problems.add(problem);
    }
  }

  private synchronized boolean hasFewProblems() {
    return problems.size() < MAX_PROBLEMS;
  }

  private synchronized long takeWorstMs() {
    long worst = worstMs;
    worstMs = 0;
    return worst;
  }

  private synchronized CallsReport report() {
    return new CallsReport(
        seconds.values().stream().mapToLong(Second::calls).sum(),
        late,
        refused,
        open,
        latencies.summary(),
        eachTenSeconds.values().stream().map(Latencies::summary).toList(),
        seconds.values().stream().filter(second -> 100 * second.misses() > second.calls()).toList(),
        sample.size(),
        List.copyOf(problems));
  }
}
