package takt.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.api.connector.LogException;
import takt.base.Wire;
import takt.engine.job.Excerpt;

class WaitReasonTest {
  static Stream<String> remedies() {
    return Stream.of(null, "!".repeat(20 << 20));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("remedies")
  void anyRemedyOfASinkFitsInAHeartbeat(String remedy) {
    LogException refusal = new LogException(LogException.Kind.REFUSED, "room", remedy);

    WaitReason reason = new WaitReason(1, refusal.getMessage(), refusal.remedy(), 0, false);

    assertThat(Wire.encode(reason)).hasSizeLessThan(2 * Excerpt.MAX_CHARS);
  }
}
