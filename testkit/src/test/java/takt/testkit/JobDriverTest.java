package takt.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.testkit.Jobs.SECOND;
import static takt.testkit.Jobs.at;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.Parameter;
import takt.api.StateSpec;
import takt.api.Windows;
import takt.testkit.Jobs.Count;
import takt.testkit.Jobs.Event;

class JobDriverTest {
  enum Colour {
    RED
  }

  record Rich(
      String text, double number, float small, Colour colour, List<Event> events, Long absent) {}

  @Test
  void valuesComeOutAsTheyWentIn() {
    Rich rich = new Rich("é\"", Double.NaN, 0.1f, Colour.RED, List.of(new Event(1, 2)), null);
    JobDriver<Rich> job =
        JobDriver.start((p, options) -> p.source(Rich.class).output("out"), Rich.class);
    assertThat(job.send(rich).runBatch().take("out", Rich.class)).containsExactly(rich);
    assertThat(job.take("out", Rich.class)).isEmpty();
  }

  @Test
  void aFieldThatChangesIsFoundByDefault() {
    AtomicLong calls = new AtomicLong();
    Job counting = Jobs.job(e -> e.map(Long.class, event -> calls.incrementAndGet()).output("out"));
    assertThatThrownBy(JobDriver.start(counting, Event.class).send(at(1))::runBatch)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Stage 0 (source) is not deterministic: batch 0");
    JobDriver<Event> once = JobDriver.of(counting, Event.class).withoutCrashes().start();
    assertThat(once.send(at(1)).runBatch().take("out", Long.class)).containsExactly(3L);
  }

  @Test
  void optionsParametersStateAndTheClockOutlastCrashes() {
    Job scaled =
        (pipeline, options) -> {
          int step = options.integer("step", 1, 1, 9);
          Parameter<Long> factor = pipeline.parameter("factor", Long.class, 1L);
          pipeline
              .source(Event.class)
              .keyBy(Event::key)
              .map(
                  StateSpec.of("n", Long.class).expiringAfter(Duration.ofMinutes(1)),
                  Long.class,
                  (event, state, context) -> {
                    state.set(state.orElse(0L) + step);
                    return state.orElse(0L) * context.get(factor);
                  })
              .output("out");
        };
    JobDriver<Event> job =
        JobDriver.of(scaled, Event.class).option("step", "2").batchInterval(SECOND).start();
    for (int i = 0; i < 20; i++) {
      job.send(at(0)).runBatch();
    }
    assertThat(job.take("out", Long.class)).hasSize(20).endsWith(40L);
    job.setParameter("factor", "10")
        .send(at(0))
        .advance(Duration.ofSeconds(59))
        .send(at(0))
        .runBatch();
    assertThat(job.take("out", Long.class)).containsExactly(420L, 20L);
    assertThat(job.clockMs()).isEqualTo(81_000);
  }

  @Test
  void mistakesInATestSayWhatThereIs() {
    JobDriver<Event> job = Jobs.start(events -> events.output("out")).send(at(1)).endInput();
    assertThatThrownBy(() -> job.take("ot", Event.class)).hasMessageContaining("[out, rejects]");
    assertThatThrownBy(() -> job.take("out", Count.class))
        .hasMessageContaining("no column 'start_ms'");
    assertThatThrownBy(job::runBatch).hasMessageContaining("has ended");
    assertThatThrownBy(() -> JobDriver.start(Jobs.job(events -> {}), Count.class))
        .hasMessageContaining("reads");
  }

  @Test
  void anUpgradeAddsAFieldToAParameter() {
    record Limits(long most) {}
    record MoreLimits(long most, long least) {}
    Job before = writingItsParameter(Limits.class, new Limits(1));
    JobDriver<Event> job = JobDriver.start(before, Event.class);
    job.setParameter("limits", "{\"most\":7}").runBatch().upgrade(before).send(at(0)).runBatch();
    assertThat(job.take("out", String.class)).containsExactly(new Limits(7).toString());

    job.upgrade(writingItsParameter(MoreLimits.class, new MoreLimits(1, 0))).send(at(0)).runBatch();
    assertThat(job.take("out", String.class)).containsExactly(new MoreLimits(7, 0).toString());
  }

  @Test
  void aParameterGrowsAsAStateDoes() {
    enum Few {
      USD
    }
    enum More {
      EUR,
      USD
    }
    record Before(List<Few> blocked, long most) {}
    record After(List<More> blocked, long most, long least) {}
    record Less(List<More> blocked) {}
    Job before = writingItsParameter(Before.class, new Before(List.of(), 1));
    JobDriver<Event> job = JobDriver.start(before, Event.class);
    String value = "{\"blocked\":[\"USD\"],\"most\":7}";
    job.setParameter("limits", value).runBatch();

    job.upgrade(writingItsParameter(After.class, new After(List.of(), 1, 1)))
        .send(at(0))
        .runBatch();

    assertThat(job.take("out", String.class))
        .containsExactly(new After(List.of(More.USD), 7, 0).toString());
    assertThatThrownBy(() -> job.setParameter("limits", value))
        .hasMessageContaining("least is missing");
    assertThatThrownBy(() -> job.upgrade(before)).hasMessageContaining("lost the constant EUR");
    assertThatThrownBy(() -> job.upgrade(writingItsParameter(Less.class, new Less(List.of()))))
        .hasMessageContaining("--drop limits.most");
  }

  private static <P> Job writingItsParameter(Class<P> type, P fallback) {
    return (pipeline, options) -> {
      Parameter<P> limits = pipeline.parameter("limits", type, fallback);
      pipeline
          .source(Event.class)
          .keyBy(Event::key)
          .map(
              StateSpec.of("none", Long.class),
              String.class,
              (event, state, context) -> String.valueOf(context.get(limits)))
          .output("out");
    };
  }

  @Test
  void aPartitionHoldsTheWatermarkBackBeforeItsFirstRecord() {
    assertThat(countedKeysIfTheSecondPartitionBeginsWith(at(0))).contains(2L);
    assertThat(countedKeysIfTheSecondPartitionBeginsWith())
        .as("with a partition that was silent")
        .contains(2L);
  }

  private static List<Long> countedKeysIfTheSecondPartitionBeginsWith(Event... first) {
    JobDriver<Event> job = JobDriver.start(Jobs.counting(Windows.tumbling(SECOND)), Event.class);
    job.sendTo(1, first).send(at(0, 5_000)).advance(SECOND);
    job.sendTo(1, new Event(2, 2_000)).endInput();
    return job.take("out", Jobs.Count.class).stream().map(Jobs.Count::key).toList();
  }

  @Test
  void anOutageThatThrowsLikeABadValueLeavesItsRecordInTheRejects() {
    Map<Long, Long> ratesInAnOutage = Map.of();
    JobDriver<Event> job =
        Jobs.start(
            events ->
                events
                    .map(Long.class, event -> requireNonNull(ratesInAnOutage.get(event.key())))
                    .output("out"));

    job.send(at(4_711)).runBatch();

    assertThat(job.take("out", Long.class)).isEmpty();
    assertThat(job.takeRejects())
        .singleElement()
        .satisfies(
            its -> {
              assertThat(its.offset()).isZero();
              assertThat(its.reason()).contains("NullPointerException");
              assertThat(its.record()).contains("4711");
            });
  }

  @Test
  void oneThatSaysWhatItIsHoldsTheBatchAndRejectsNothing() {
    Map<Long, Long> rates = new HashMap<>();
    JobDriver<Event> job =
        Jobs.start(
            events ->
                events
                    .map(
                        Long.class,
                        event -> {
                          if (rates.isEmpty()) {
                            throw new IllegalStateException("the rates are away");
                          }
                          return rates.getOrDefault(event.key(), 7L);
                        })
                    .output("out"));

    assertThatThrownBy(job.send(at(0))::runBatch).isInstanceOf(JobDriver.HeldException.class);
    rates.put(-1L, 1L);
    job.runBatch();

    assertThat(job.take("out", Long.class)).containsExactly(7L);
    assertThat(job.takeRejects()).isEmpty();
  }
}
