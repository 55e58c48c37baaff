package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.testkit.Jobs.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Windows;
import takt.runtime.OutputSchema;
import takt.runtime.Programs;
import takt.testkit.Jobs.Count;
import takt.testkit.Jobs.Event;

class ReleasesTest {
  record Narrow(long count) {}

  record Wide(long count, @Nullable String note) {}

  record Swapped(@Nullable String note, long count) {}

  private static Job first(Duration expiry) {
    return Jobs.job(
        events ->
            events
                .keyBy(Event::key)
                .map(
                    StateSpec.of("s", Narrow.class).expiringAfter(expiry),
                    Narrow.class,
                    (event, state, context) -> {
                      state.set(new Narrow(state.orElse(new Narrow(0)).count + 1));
                      return state.orElse(new Narrow(0));
                    })
                .output("out"));
  }

  /** It has a field, a column and a window more. */
  private static final Job SECOND_RELEASE =
      Jobs.job(
          all -> {
            Stream<Event> events = all.watermarks(Event::timeMs, SECOND);
            events
                .keyBy(Event::key)
                .map(
                    StateSpec.of("s", Wide.class),
                    Wide.class,
                    (event, state, context) -> {
                      Wide before = state.orElse(new Wide(0, null));
                      state.set(new Wide(before.count + 1, "set"));
                      return new Wide(before.count + 1, before.note);
                    })
                .output("out");
            Jobs.count(
                    events.keyBy(Event::key).window("w", Windows.tumbling(SECOND), Event::timeMs))
                .output("windows");
          });

  @Test
  void aReleaseAddsAFieldAColumnAndAFirstWindowAndCanBeRolledBack() {
    Job first = first(Duration.ofDays(1));
    JobDriver<Event> job = JobDriver.of(first, Event.class).option("takt.drop", "*").start();
    job.send(Jobs.at(1)).runBatch().take("out", Narrow.class);
    job.upgrade(SECOND_RELEASE).send(Jobs.at(10, 20)).runBatch();
    assertThat(job.take("out", Wide.class)).containsExactly(new Wide(2, null), new Wide(3, "set"));
    job.upgrade(first).send(Jobs.at(30)).runBatch();
    assertThat(job.take("out", Narrow.class)).containsExactly(new Narrow(4));
    job.upgrade(SECOND_RELEASE).send(Jobs.at(40)).endInput();
    assertThat(job.take("out", Wide.class)).containsExactly(new Wide(5, null));
    assertThat(job.take("windows", Count.class)).containsExactly(new Count(1, 0, 1000, 1));
  }

  @Test
  void nothingIsDroppedUnlessItIsNamed() {
    String shape = Programs.compile(SECOND_RELEASE, Map.of()).shape();
    String drops = "";
    for (String next : List.of("s.note", "w", "source", "out", "windows", "w-late")) {
      var program = Programs.compile(first(SECOND), Map.of("takt.drop", drops));
      assertThatThrownBy(() -> program.checkUpgrade(shape)).hasMessageContaining("--drop ");
      drops += "," + next;
    }
    Programs.compile(first(SECOND), Map.of("takt.drop", drops)).checkUpgrade(shape);
  }

  @Test
  void aLongerExpiryKeepsLiveKeysAndBringsNoExpiredOneBack() {
    JobDriver<Event> job = JobDriver.of(first(SECOND), Event.class).withoutCrashes().start();
    job.send(new Event(1, 0))
        .advance(Duration.ofMillis(500))
        .send(new Event(2, 0))
        .advance(Duration.ofMillis(500))
        .take("out", Narrow.class);
    job.upgrade(first(Duration.ofHours(1))).advance(Duration.ofMinutes(1));
    assertThat(
            job.send(new Event(1, 0))
                .runBatch()
                .send(new Event(2, 0))
                .runBatch()
                .take("out", Narrow.class))
        .containsExactly(new Narrow(1), new Narrow(2));
  }

  @Test
  void readersKeepEveryColumnThatTheJobHasHad() {
    List<OutputSchema> wide = Programs.compile(SECOND_RELEASE, Map.of()).outputs();
    assertThat(OutputSchema.afterUpgrade(wide, Programs.compile(first(SECOND), Map.of()).outputs()))
        .isEqualTo(wide);
    Job swapped =
        Jobs.job(events -> events.map(Swapped.class, event -> new Swapped(null, 0)).output("out"));
    assertThatThrownBy(
            () -> OutputSchema.afterUpgrade(wide, Programs.compile(swapped, Map.of()).outputs()))
        .hasMessageContaining("only gain others after those");
  }
}
