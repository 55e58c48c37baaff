package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.api.Aggregator;
import takt.api.StateSpec;
import takt.api.Stream;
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
    assertThatThrownBy(() -> Addition.ofTotals(Semantics.LATEST).applyAsLong(Long.MAX_VALUE, 1))
        .isInstanceOf(JobFailedException.class);
  }
}
