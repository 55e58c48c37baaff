package takt.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.BroadcastTable;
import takt.api.Job;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Windows;

class SeveralSourcesTest {
  public record Event(long timeMs) {}

  public record Rate(String code, long value) {}

  public record Count(long startMs, long count) {}

  private static Stream<Event> timed(Pipeline pipeline, String name) {
    return pipeline.source(name, Event.class).watermarks(Event::timeMs, Duration.ofMillis(100));
  }

  private static void count(Stream<Event> events) {
    events
        .keyBy(event -> 0)
        .window("counted", Windows.tumbling(Duration.ofSeconds(1)), Event::timeMs)
        .aggregate(Aggregator.count(), Count.class, (key, w, n) -> new Count(w.startMs(), n))
        .output("counts");
  }

  private static BroadcastTable<String, Rate> rates(Pipeline pipeline) {
    return pipeline
        .source("rates", Rate.class)
        .broadcast("rates", String.class, Rate::code, rate -> 100 / rate.value() < 0);
  }

  private static JobDriver<Event> start(Job job) {
    return JobDriver.start(job, Event.class);
  }

  @Test
  void theSlowestSourceWithWatermarksHoldsWindowsOpen() {
    JobDriver<Event> job =
        start(
            (pipeline, options) -> {
              pipeline.source("untimed", Event.class).output("others");
              count(timed(pipeline, "fast").union(timed(pipeline, "slow")));
            });
    for (long timeMs = 0; timeMs < 3_000; timeMs += 100) {
      job.send("fast", new Event(timeMs)).send("slow", new Event(timeMs / 10));
      job.send("untimed", new Event(0)).runBatch();
    }
    assertThat(job.take("counts", Count.class)).isEmpty();
    for (long timeMs = 1_000; timeMs < 1_500; timeMs += 100) {
      job.send("slow", new Event(timeMs)).send("untimed", new Event(0)).runBatch();
    }
    job.advance(Duration.ofSeconds(2));
    assertThat(job.take("counts", Count.class)).containsExactly(new Count(0, 40));
  }

  @Test
  void definitionsThatCouldLoseRecordsAreRefused() {
    assertThatThrownBy(
            () -> start((p, options) -> count(timed(p, "a").union(p.source("b", Event.class)))))
        .hasMessageContaining("would not wait for source 'b'");
    assertThatThrownBy(() -> start((p, options) -> timed(p, "a").union(timed(p, "a"))))
        .hasMessageContaining("'a' is used twice");
    JobDriver<Event> job = start((p, options) -> count(timed(p, "a").union(timed(p, "b"))));
    assertThatThrownBy(() -> job.upgrade((p, options) -> count(timed(p, "b").union(timed(p, "a")))))
        .hasMessageContaining("The job reads");
    assertThatThrownBy(() -> job.send("c", new Event(0))).hasMessageContaining("no source 'c'");
    assertThatThrownBy(() -> job.send("a", new Rate("x", 1))).hasMessageContaining("reads");
  }

  @Test
  void everyLookUpSeesTheWholeTableAsOfItsBatch() {
    Job code =
        (pipeline, options) -> {
          Stream<Event> events = pipeline.source(Event.class);
          BroadcastTable<String, Rate> rates = rates(pipeline);
          events.lookUp(rates, Long.class, (event, rows) -> sum(rows.all())).output("early");
          events
              .keyBy(event -> 0)
              .map(StateSpec.of("a", Long.class), Event.class, (event, state, context) -> event)
              .keyBy(event -> 0)
              .map(StateSpec.of("b", Long.class), Event.class, (event, state, context) -> event)
              .lookUp(rates, Boolean.class, (event, rows) -> rows.get("c0") != null)
              .output("late");
        };
    for (JobDriver<Event> job :
        List.of(start(code), JobDriver.of(code, Event.class).withoutCrashes().start())) {
      SplittableRandom random = new SplittableRandom(1);
      Map<String, Rate> table = new TreeMap<>();
      for (int batch = 0; batch < 60; batch++) {
        for (int i = random.nextInt(6); i > 0; i--) {
          Rate rate = new Rate("c" + random.nextInt(8), random.nextLong(-20, 50) | 1);
          table.compute(rate.code(), (key, old) -> rate.value() < 0 ? null : rate);
          job.send("rates", rate);
        }
        job.sendTo(0, new Event(0)).sendTo(1, new Event(0)).runBatch();
        long sum = sum(List.copyOf(table.values()));
        assertThat(job.take("early", Long.class)).containsExactly(sum, sum);
        assertThat(job.take("late", Boolean.class))
            .hasSize(2)
            .containsOnly(table.containsKey("c0"));
        if (batch == 30) {
          job.upgrade(code);
        }
      }
      job.sendTo("rates", 2, new Rate("c0", 0)).runBatch();
      assertThat(job.takeRejects()).extracting(JobDriver.Reject::partition).containsExactly(10_002);
    }
  }

  @Test
  void aTableMayHaveMoreRowsThanStayDecoded() {
    String tail = "x".repeat(50_000);
    JobDriver<Event> job =
        start(
            (p, options) ->
                p.source(Event.class)
                    .lookUp(
                        rates(p),
                        Long.class,
                        (event, rows) ->
                            sum(rows.all())
                                + sum(
                                    LongStream.range(0, 200)
                                        .mapToObj(i -> requireNonNull(rows.get(i + tail)))
                                        .toList()))
                    .output("out"));
    LongStream.range(0, 200).forEach(i -> job.send("rates", new Rate(i + tail, i + 1)));
    job.sendTo(0, new Event(0)).runBatch();
    assertThat(job.take("out", Long.class)).containsExactly(200L * 201);
  }

  private static long sum(List<Rate> rates) {
    return rates.stream().mapToLong(Rate::value).sum();
  }
}
