package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.api.connector.Semantics;

/** Rows without places, so that they can be alike. {@link PlacesTest} has those with places. */
class RowDifferenceTest {
  record Row(@Nullable String word, @Nullable Long number, double half) {}

  private static final OutputSchema OUT =
      run().program.outputs().stream().filter(o -> o.name().equals("out")).findAny().orElseThrow();

  /** The parts share rows, and the whole takes several blocks. */
  @Test
  void whatIsLeftIsTheOnePartThatWasNotTakenAway() {
    SplittableRandom random = new SplittableRandom(1);
    List<List<String>> parts = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    List<String> all = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      all.add(Integer.toString(random.nextInt(5_000)));
      parts.get(random.nextInt(3)).add(all.get(i));
    }

    byte[] rest =
        RowDifference.of(rows(all), List.of(rows(parts.get(0)), rows(parts.get(2)))).orElseThrow();

    assertThat(read(rest)).isNotEmpty().isEqualTo(read(rows(parts.get(1))));
  }

  @Test
  void aRowThatTheWholeHasLessOftenIsNoticed() {
    byte[] whole = rows(List.of("1", "2"));

    assertThat(RowDifference.of(whole, List.of(rows(List.of("3"))))).isEmpty();
    assertThat(RowDifference.of(whole, List.of(rows(List.of("1")), rows(List.of("1"))))).isEmpty();
  }

  private static Lines.Run run() {
    return new Lines.Run(
        Lines.job(lines -> lines.map(Row.class, (line, at) -> row(line))), 1, Semantics.V3);
  }

  private static Row row(Lines.Line line) {
    long n = Long.parseLong(line.text());
    return new Row(n % 5 == 0 ? null : "w" + n % 700, n % 7 == 0 ? null : n, n % 3 / 2.0);
  }

  private static byte[] rows(List<String> lines) {
    return run().batch(lines.toArray(String[]::new)).rows();
  }

  private static List<String> read(byte[] rows) {
    List<String> all = new ArrayList<>();
    for (RowReader reader = new RowReader(OUT).open(rows); reader.next(); ) {
      all.add(reader.values().toString());
    }
    return all.stream().sorted().toList();
  }
}
