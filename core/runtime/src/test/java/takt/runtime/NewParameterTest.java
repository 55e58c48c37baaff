package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.Job;
import takt.api.connector.Semantics;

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

  /** The double that is nearest to these digits lies halfway between two floats. */
  @ParameterizedTest
  @CsvSource({
    "V5, 7.038531E-26, 15ae43fd",
    "V4, 7.038531E-26, 15ae43fe",
    "V5, 1.0000000596046448, 3f800001",
    "V4, 1.0000000596046448, 3f800000",
    "V5, -0.0, 80000000"
  })
  void aFloatIsRoundedOnceExceptWhereOldBatchesAreReplayed(
      Semantics semantics, String digits, String bits) {
    List<Limits> seen = new ArrayList<>();
    Job job =
        (pipeline, options) -> {
          pipeline.parameter("limits", Limits.class, new Limits(0, List.of(), Map.of()), seen::add);
          pipeline.source(Lines.Line.class).output("out");
        };

    Programs.compile(job, Map.of(), semantics, System::nanoTime)
        .checkParameter("limits", json(digits, digits, ""));

    Limits read = seen.get(seen.size() - 1);
    assertThat(Integer.toHexString(Float.floatToIntBits(read.share()))).isEqualTo(bits);
    assertThat(read.steps()).containsExactly(Double.valueOf(digits));
  }
}
