package takt.kafka.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.ProducerRecord;
import takt.api.connector.LogException;
import takt.api.connector.LogSink;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Tip;
import takt.api.connector.SinkContext;
import takt.api.connector.TendedSinks;
import takt.api.connector.WholeBatch;
import takt.kafka.SharedBroker;

/** A job's sink of {@link Word}s, as one publisher has it open. */
record OpenSink(String address, String pinned, LogSink.Opening opening, Logs logs)
    implements AutoCloseable {
  static final SinkContext JOB = new SinkContext("job", 7, Word.OUTPUTS);
  static final long NEXT_BATCH = 100;
  static final long SUBMITTED_MS = 1_000_000;

  /** Submits a job to the shared broker, and begins its publishing. */
  static OpenSink begin(String topic, String options) throws IOException {
    return begin(SharedBroker.address(topic, options));
  }

  static OpenSink begin(String address) throws IOException {
    String pinned = new KafkaSinkProvider().pin(address, JOB);
    String plain = address.replaceFirst("\\?.*", "");
    return open(plain, pinned, new KafkaSinkProvider().open(pinned, JOB).begin());
  }

  private static OpenSink open(String address, String pinned, LogSink.Opening opening)
      throws IOException {
    Logs logs = PatientLogs.of(new KafkaSinkProvider().open(pinned, JOB).open(opening.plan()));
    return new OpenSink(address, pinned, opening, logs);
  }

  /** Closes this, and opens the same job's sink after a {@code takt reconnect}. */
  OpenSink reconnect(String options) throws IOException {
    var standing = new TendedSinks.Standing(opening, NEXT_BATCH, SUBMITTED_MS);
    return with(new KafkaSinkProvider().repin(pinned, address + "?" + options, JOB, standing));
  }

  /** What the leader would change in the pinned sink. */
  Optional<TendedSinks.Amendment> review() throws IOException {
    return patiently(() -> new KafkaSinkProvider().review(pinned, JOB, opening));
  }

  /** Waits until the leader would store other limits, and opens the sink with those. */
  OpenSink withOtherLimitsFrom(long batch) throws IOException {
    var change = patiently(() -> review().filter(TendedSinks.Amendment::movesRows).orElseThrow());
    return with(change.dating().pinnedFrom(batch));
  }

  /** Closes this, and opens the same job's sink with another pin. */
  OpenSink with(String next) throws IOException {
    close();
    return open(address, next, opening);
  }

  /** Opens the same job's sink anew, as after a restore that has forgotten this opening. */
  OpenSink forgotten() throws IOException {
    return open(address, pinned, patiently(new KafkaSinkProvider().open(pinned, JOB)::begin));
  }

  /** Tries until the claim is won or lost, as a publisher does. */
  void claimFrom(long batch) throws IOException {
    Optional<LogException> lost =
        patiently(
            () -> {
              try {
                logs.claimFrom(batch).get();
                return Optional.empty();
              } catch (ExecutionException e) {
                if (e.getCause() instanceof LogException its
                    && its.kind() == LogException.Kind.LOST) {
                  return Optional.of(its);
                }
                throw e;
              }
            });
    if (lost.isPresent()) {
      throw lost.get();
    }
  }

  /** Lists a batch, closes this, and begins the publishing of a job from an export after it. */
  OpenSink succeed() throws IOException {
    list(start(listLog()), 0);
    close();
    return restoredJob();
  }

  /** Begins the publishing of a job from an export that does not say what was written. */
  OpenSink restoredJob() throws IOException {
    return restoredJob(new KafkaSinkProvider().facts(pinned, JOB), "?accept=unchecked_export");
  }

  /** Begins the publishing of a job from an export, for which the first log had this tip. */
  OpenSink restoredJob(Tip last) throws IOException {
    List<Tip> tips = new ArrayList<>(opening.tips());
    tips.set(0, last);
    var reached = new LogSink.Opening(opening.plan(), 1, tips);
    return restoredJob(new KafkaSinkProvider().facts(pinned, JOB, reached));
  }

  OpenSink restoredJob(String facts) throws IOException {
    return restoredJob(facts, "");
  }

  private OpenSink restoredJob(String facts, String options) throws IOException {
    KafkaSinkProvider provider = new KafkaSinkProvider();
    String next = provider.pinFrom(address + options, facts, JOB);
    return open(address, next, patiently(provider.open(next, JOB)::begin));
  }

  /** Adds records of other jobs to the list of batches of a sink on the shared broker. */
  static void listForOthers(String topic, int markers) {
    try (var others = SharedBroker.producer(Map.of())) {
      for (int marker = 0; marker < markers; marker++) {
        var unused = others.send(new ProducerRecord<>(topic + "._batches", new byte[1]));
      }
    }
  }

  /** Tries again, as a publisher does. */
  static <T> T patiently(Callable<T> call) throws IOException {
    for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(20_000_000)) {
      try {
        return call.call();
      } catch (Exception e) {
        if (System.nanoTime() - startNanos > Duration.ofMinutes(2).toNanos()) {
          throw new IOException("the tries have failed for two minutes", e);
        }
      }
    }
  }

  /** Tries again only after a timeout, since any call can time out on a crowded machine. */
  static void assertFailsWith(String text, Callable<?> call) throws IOException {
    patiently(
        () -> {
          try {
            throw new AssertionError("no failure with '" + text + "', but " + call.call());
          } catch (Exception e) {
            String message = String.valueOf(e.getMessage());
            if (message.contains(text)) {
              return e;
            }
            if (message.matches("(?is).*(timeout|timed out).*")) {
              throw e;
            }
            throw new AssertionError("a failure without '" + text + "'", e);
          }
        });
  }

  /** Looks at the first log, and again once the reading for gaps that this starts has ended. */
  CompletableFuture<Tip> findAfterReading(Tip known) throws InterruptedException {
    for (var look = logs.find(0, known); ; look = logs.find(0, known)) {
      Throwable failure = look.handle((tip, thrown) -> thrown).join();
      if (failure == null
          || (failure instanceof LogException e && e.kind() == LogException.Kind.LOST)) {
        awaitGapsRead();
        return logs.find(0, known);
      }
      Thread.sleep(20);
    }
  }

  void awaitGapsRead() throws InterruptedException {
    String name = "kafka-gaps-" + address.substring(address.lastIndexOf('/') + 1);
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().equals(name)) {
        thread.join();
      }
    }
  }

  int listLog() {
    return opening.tips().size() - 1;
  }

  /** Looks at a log from its opening. */
  Tip start(int log) {
    return logs.find(log, opening.tips().get(log)).join();
  }

  /** Looks at a log until it answers, as a publisher does. */
  Tip find(int log, Tip known) throws InterruptedException {
    for (; ; Thread.sleep(20)) {
      Tip found = logs.find(log, known).exceptionally(e -> null).join();
      if (found != null) {
        return found;
      }
    }
  }

  CompletableFuture<Tip> append(int log, Tip at, List<String> words, long timeMs) {
    var entries = words.stream().map(word -> logs.encode(0, 0, new Word(word))).toList();
    return logs.append(List.of(new Logs.Append(log, at, logs.pack(log, entries), 0)), timeMs)
        .get(0);
  }

  /** One write to the first log. */
  Tip append(Tip at, String... words) {
    return append(0, at, List.of(words), System.currentTimeMillis()).join();
  }

  Tip list(Tip at, long batch) {
    var marker = new Logs.Loose(List.of(logs.encode(new WholeBatch(batch, batch, 1, 255))));
    var append = new Logs.Append(listLog(), at, List.of(marker), 0);
    return logs.append(List.of(append), System.currentTimeMillis()).get(0).join();
  }

  @Override
  public void close() {
    logs.close();
  }
}
