package takt.runtime;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.Job;

class NewParameterTest {
  record Limits(float share, List<Double> steps, Map<Integer, Long> byShop) {}

  private static final Job JOB =
      (pipeline, options) -> {
        var limits = pipeline.parameter("limits", Limits.class, new Limits(0, List.of(), Map.of()));
        pipeline
            .source(Lines.Line.class)
            .map(Limits.class, (line, context) -> context.get(limits))
            .output("out");
      };

  private final Program program = Programs.compile(JOB, Map.of());

  private static String json(String share, String step, String shops) {
    return "{'share': %s, 'steps': [%s], 'by_shop': {%s}}"
        .formatted(share, step, shops)
        .replace('\'', '"');
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "1e39 | 1 | '7': 1 | limits.share is too large for a float",
        "1 | -1e999 | '7': 1 | limits.steps[0] is too large for a double",
        "1, 'share': 2 | 1 | '7': 1 | Duplicate field 'share'",
        "1 | 1 | '7': 1, '7': 2 | Duplicate field '7'",
        "1 | 1 | '7': 1, ' 7': 2 | has the key ' 7' twice",
        "1 | 1 | 'null': 1 | has a key that is null"
      })
  void aValueThatWouldBeChangedIsRefusedUnlessItIsStoredAlready(
      String share, String step, String shops, String why) {
    String json = json(share, step, shops);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> program.checkNewParameter("limits", json))
        .withMessageContaining(why);
    assertThatCode(() -> program.checkParameter("limits", json)).doesNotThrowAnyException();
  }

  @Test
  void anInfinityThatIsSpelledOutIsTaken() {
    String json = json("'Infinity'", "1e39, null", "'7': 1, '-7': 2");

    assertThatCode(() -> program.checkNewParameter("limits", json)).doesNotThrowAnyException();
  }
}
