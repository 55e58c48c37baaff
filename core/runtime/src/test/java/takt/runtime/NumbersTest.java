package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.KeyedStream;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Windows;
import takt.api.connector.Semantics;
import takt.runtime.Lines.Line;
import takt.runtime.exec.Addition;

class NumbersTest {
  private static final StateSpec<Long> TOTALS = StateSpec.of("totals", Long.class);

  private record Price(float plain, Float boxed, List<Float> nested) {}

  private record Place(
      String name, @Nullable Double none, int i, float f, float[] all, List<Double> more) {}

  private static List<List<@Nullable Object>> rows(
      Semantics semantics, Function<Stream<Line>, Stream<?>> steps, String... lines) {
    Lines.Run run = new Lines.Run(Lines.job(steps), 2, semantics);
    return run.read(run.batch(lines), "out");
  }

  @Test
  void aFloatIsWrittenWithTheDigitsThatItWasReadWith() {
    Function<Stream<Line>, Stream<?>> steps =
        lines ->
            lines
                .map(Float.class, line -> Float.valueOf(line.text()))
                .map(Price.class, f -> new Price(f, f, List.of(f)));
    assertThat(rows(Semantics.LATEST, steps, "19.99", "NaN"))
        .containsExactly(
            List.of(19.99, 19.99, "[19.99]"), List.of(Double.NaN, Double.NaN, "[\"NaN\"]"));
    assertThat(rows(Semantics.V1, steps, "19.99"))
        .containsExactly(List.of(19.989999771118164, 19.989999771118164, "[19.989999771118164]"));
  }

  @Test
  void bothZerosAreOneKeyAtAnyDepth() {
    Function<Stream<Line>, Stream<?>> steps =
        lines ->
            lines
                .map(Float.class, line -> Float.valueOf(line.text()))
                .keyBy(
                    Place.class,
                    f -> new Place("a", null, -1, f, new float[] {-1, f, f}, List.of((double) f)))
                .aggregate(TOTALS, Aggregator.count(), Long.class, (key, count) -> count);
    assertThat(rows(Semantics.LATEST, steps, "0", "-0", "1", "-1", "0"))
        .containsExactlyInAnyOrder(List.of(3L), List.of(1L), List.of(1L));
    assertThat(rows(Semantics.V1, steps, "0", "-0")).hasSize(2);
  }

  @Test
  void aSumThatOverflowsFailsTheJob() {
    Function<Stream<Line>, Stream<?>> steps =
        lines ->
            lines
                .keyBy(line -> 0)
                .aggregate(
                    TOTALS,
                    Aggregator.sum(line -> Long.parseLong(line.text())),
                    Long.class,
                    (key, sum) -> sum);
    String most = Long.toString(Long.MAX_VALUE);
    assertThatThrownBy(() -> rows(Semantics.LATEST, steps, most, "1"))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContainingAll("totals", "overflows 64 bits");
    assertThat(rows(Semantics.V1, steps, most, "1")).containsExactly(List.of(Long.MIN_VALUE));
  }

  @Test
  void aSumFailsOnlyIfTheWholeIsTooLargeOnAnyPlacement() {
    long most = Long.MAX_VALUE;
    Aggregator<Long, Long> sum = Aggregator.sum(amount -> amount);
    List<Function<KeyedStream<Long, Long>, Stream<Long>>> kinds =
        List.of(
            keyed -> keyed.aggregate(TOTALS, sum, Long.class, (key, total) -> total),
            keyed ->
                keyed
                    .windowOnClock("w", Windows.tumbling(Duration.ofSeconds(1)))
                    .aggregate(sum, Long.class, (key, window, total) -> total),
            keyed ->
                keyed
                    .windowOnClock("w", Windows.sessions(Duration.ofSeconds(1)))
                    .aggregate(sum, Long.class, (key, window, total) -> total));
    for (var kind : kinds) {
      for (int lanes = 1; lanes <= 5; lanes++) {
        int count = lanes;
        assertThat(sumOn(lanes, kind, most, most, most, 7, -most, -most, -most))
            .containsExactly(List.of(7L));
        assertThatThrownBy(() -> sumOn(count, kind, most, most, -most, 1))
            .hasMessageContaining("overflows 64 bits");
      }
    }
  }

  /** A first shuffle spreads the amounts over the lanes. */
  private static List<List<@Nullable Object>> sumOn(
      int lanes, Function<KeyedStream<Long, Long>, Stream<Long>> kind, long... amounts) {
    Function<Stream<Line>, Stream<?>> steps =
        lines ->
            kind.apply(
                lines
                    .map(Long.class, (line, context) -> context.offset())
                    .keyBy(offset -> offset)
                    .map(
                        StateSpec.of("none", Long.class),
                        Long.class,
                        (offset, state, context) -> amounts[offset.intValue()])
                    .keyBy(amount -> 0));
    Lines.Run run = new Lines.Run(Lines.job(steps), lanes);
    var rows =
        new ArrayList<>(
            run.read(
                run.batch(Collections.nCopies(amounts.length, "x").toArray(String[]::new)), "out"));
    for (int batch = 0; batch < 12; batch++) {
      rows.addAll(run.read(run.batch(), "out"));
    }
    return rows;
  }

  @Test
  void anIterationsTotalsMayWrapOnTheWay() {
    long[] high = Addition.addAll(new long[] {Long.MAX_VALUE, 1}, new long[] {9, 1}, 2);
    assertThatThrownBy(() -> Addition.whole(high, 2, Semantics.LATEST))
        .hasMessageContaining("Total 0");
    assertThat(Addition.whole(high, 2, Semantics.V1)).containsExactly(Long.MIN_VALUE + 8, 2);
    long[] back = Addition.addAll(new long[] {-10, 1}, high, 2);
    assertThat(Addition.whole(back, 2, Semantics.LATEST)).containsExactly(Long.MAX_VALUE - 1, 3);
  }

  @Test
  void aJobThatMayHoldBothZerosIsFoundAndKeepsThemApart() {
    Function<Stream<Line>, Stream<?>> steps =
        lines ->
            lines
                .keyBy(Double.class, line -> Double.valueOf(line.text()))
                .aggregate(TOTALS, Aggregator.count(), Long.class, (key, count) -> count);
    assertThat(rows(Semantics.V2_SIGNED_ZERO, steps, "0", "-0")).hasSize(2);
    for (Semantics semantics : Semantics.values()) {
      assertThat(
              Programs.signedZeroStates(
                  new Lines.Run(Lines.job(steps), 1, semantics).program.shape()))
          .isEqualTo(
              List.of(
                          Semantics.V2,
                          Semantics.V3,
                          Semantics.V4,
                          Semantics.V5,
                          Semantics.V5_TOLERANT,
                          Semantics.V6)
                      .contains(semantics)
                  ? List.of()
                  : List.of("totals"));
    }
    Job whole =
        Lines.job(
            lines ->
                lines
                    .keyBy(line -> 1)
                    .aggregate(
                        StateSpec.of("d", Double.class),
                        Aggregator.of(Double.class, line -> 1.0, Double::sum),
                        Double.class,
                        (key, sum) -> sum));
    assertThat(Programs.signedZeroStates(new Lines.Run(whole, 1, Semantics.V1).program.shape()))
        .isEmpty();
  }
}
