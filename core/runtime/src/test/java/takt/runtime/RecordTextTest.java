package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.api.Job;
import takt.runtime.exec.RecordText;
import takt.runtime.exec.UserCode;

class RecordTextTest {
  private static final String CARD = "4111111111111111";

  static Stream<RuntimeException> throwsThatHoldOrFail() {
    return Stream.of(
        new RuntimeException("no answer for " + CARD),
        new RuntimeException(new NoClassDefFoundError(CARD)));
  }

  @ParameterizedTest
  @MethodSource("throwsThatHoldOrFail")
  void onlyARecordsPlaceAndTheExceptionsClassAreLeft(RuntimeException thrown) {
    String message = catchThrowable(() -> runThrowing(thrown)).getMessage();

    assertThat(message).contains(CARD);
    assertThat(RecordText.removedFrom(message))
        .doesNotContain(CARD)
        .contains("Stage 0", "partition 0, offset 0", "java.lang.RuntimeException");
  }

  @Test
  void theSameHoldsForTheExampleOfAnErrorBudget() {
    String example = runThrowing(new NumberFormatException(CARD)).errors().example();

    assertThat(example).contains(CARD);
    assertThat(RecordText.removedFrom(example)).doesNotContain(CARD).contains("offset 0");
  }

  @Test
  void andForCodeThatMergesRecords() {
    String message =
        UserCode.failed("The job's reduce", new IllegalStateException(CARD)).getMessage();

    assertThat(RecordText.removedFrom(message)).doesNotContain(CARD).contains("IllegalState");
  }

  @Test
  void otherMessagesStayWhole() {
    String message = "Opening the resource 'db' failed: java.io.IOException: refused";

    assertThat(RecordText.removedFrom(message)).isEqualTo(message);
  }

  private static LocalRun.Batch runThrowing(RuntimeException thrown) {
    Job job =
        Lines.job(
            lines ->
                lines.map(
                    String.class,
                    line -> {
                      throw thrown;
                    }));
    return new Lines.Run(job, 1).batch(CARD);
  }
}
