package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.api.KeyedStream;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Timer;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.time.EventTime;

/** "While other sources replay history, the watermark waits for a silent one." */
class SilentSourceTest {
  record Event(long id, long timeMs) {}

  record Label(long id, boolean fraud) {}

  private static final long START_MS = 1_700_000_000_000L;
  private static final Duration LAG = Duration.ofSeconds(5);
  private static final int[] PARTITIONS = {0, 1, 10_000};

  private Program program = Programs.compile(job(false), Map.of());
  private SentInputs sent = new SentInputs(program.inputs());
  private LocalRun run = newRun();
  private final List<List<@Nullable Object>> labels = new ArrayList<>();
  private long behind;

  private static KeyedStream<Long, Event> events(Pipeline pipeline, String name, boolean ownIdle) {
    Stream<Event> events = pipeline.source(name, Event.class);
    return (ownIdle
            ? events.watermarks(Event::timeMs, LAG, Duration.ofSeconds(10))
            : events.watermarks(Event::timeMs, LAG))
        .keyBy(Long.class, Event::id);
  }

  /** Labels a decision as fraud if a chargeback comes within 10 s. */
  private static Job job(boolean ownIdle) {
    return (pipeline, options) ->
        events(pipeline, "decisions", ownIdle)
            .connect(events(pipeline, "chargebacks", ownIdle))
            .<Boolean, Label>process(
                StateSpec.of("charged", Boolean.class),
                Label.class,
                (decision, charged, key) -> key.set(Timer.atEventTime(decision.timeMs() + 10_000)),
                (chargeback, charged, key) -> charged.set(true),
                (timer, charged, key) -> key.emit(new Label(key.key(), charged.orElse(false))))
            .output("labels");
  }

  private LocalRun newRun() {
    sent.named("decisions").add(1, new Event(0, 0)); // Makes the second partition.
    sent.clear();
    LocalRun fresh = new LocalRun(program, sent.source(), 1000, 16, 3);
    fresh.setOrigin(START_MS);
    return fresh;
  }

  @AfterEach
  void close() {
    run.close();
  }

  private void runBatches(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      LocalRun.Batch batch = run.run(PARTITIONS, sent, false);
      labels.addAll(batch.read(program.outputs().get(0)));
      behind += batch.late();
      sent.clear();
    }
  }

  /** Sends 200 s of events, one a second, in ten batches. */
  private void load(String source, int partition, long fromMs, long everyNth) throws IOException {
    for (long piece = 0; piece < 10; piece++) {
      LongStream.range(20 * piece, 20 * piece + 20)
          .filter(id -> id % everyNth == 0)
          .forEach(id -> sent.named(source).add(partition, new Event(id, fromMs + 1000 * id)));
      runBatches(1);
    }
  }

  private void sendLiveDecisions(int batches) throws IOException {
    for (int i = 0; i < batches; i++) {
      long batch = run.nextBatch();
      sent.named("decisions").add(0, new Event(1000 + batch, START_MS + 1000 * batch));
      runBatches(1);
    }
  }

  /** The second age is of history that reaches up to the present. */
  @ParameterizedTest
  @ValueSource(longs = {3_600_000, 190_000})
  void historyThatComesLateGivesRightLabels(long ageMs) throws IOException {
    load("decisions", 0, START_MS - ageMs, 1);
    runBatches(60);
    assertThat(labels).isEmpty();
    assertThat(EventTime.awaitedSource(run.carry())).isEqualTo(1);

    load("chargebacks", 0, START_MS - ageMs + 2000, 2);
    runBatches(60);

    assertThat(labels)
        .hasSizeGreaterThan(180)
        .allSatisfy(
            row -> assertThat(row.get(1)).isEqualTo(row.get(0) instanceof Long id && id % 2 == 0));
    assertThat(behind).isZero();
  }

  @Test
  void theOtherPartitionsOfASourceThatBeginsGetTheirIdleTime() throws IOException {
    long fromMs = START_MS - 3_600_000;
    load("chargebacks", 0, fromMs + 2000, 2);
    runBatches(60);
    for (int partition = 0; partition < 2; partition++) {
      for (long id = partition; id < 200; id += 2) {
        sent.named("decisions").add(partition, new Event(id, fromMs + 1000 * id));
      }
      runBatches(5);
    }
    runBatches(60);

    assertThat(behind).isZero();
    assertThat(labels).hasSizeGreaterThan(180);
  }

  @Test
  void besideLiveInputASilentSourceIsPassed() throws IOException {
    sendLiveDecisions(30);

    assertThat(labels).isNotEmpty();
    assertThat(EventTime.awaitedSource(run.carry())).isEqualTo(-1);
  }

  @Test
  void theWaitEndsOnceLiveInputFollowsTheHistory() throws IOException {
    load("decisions", 0, START_MS - 3_600_000, 1);
    sendLiveDecisions(130); // The leap to the present needs 100 records.

    assertThat(labels).hasSizeGreaterThan(200);
  }

  @Test
  void anIdleTimeOfTheJobsOwnHoldsInHistoryTooAndRecordsBehindAreCounted() throws IOException {
    run.close();
    program = Programs.compile(job(true), Map.of());
    sent = new SentInputs(program.inputs());
    run = newRun();
    load("decisions", 0, START_MS - 3_600_000, 1);
    runBatches(60);
    load("chargebacks", 0, START_MS - 3_600_000, 2);

    assertThat(labels).isNotEmpty();
    assertThat(behind).as("those before the watermark of 194 s").isEqualTo(97);
  }
}
