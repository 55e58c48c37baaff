package takt.testsupport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void theDescribedFailureCountsAsSkipped() {
    assertThatThrownBy(() -> failWith(new IllegalStateException(new Exception("2 rows are lost"))))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("X1 is still open");
  }

  @Test
  void anotherFailureFailsTheBuild() {
    assertThatThrownBy(() -> failWith(new AssertionError("no broker started")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("not with 'rows are lost'", "no broker started");
  }

  @Test
  void aPassFailsTheBuild() {
    assertThatThrownBy(() -> ExpectedFailure.run(() -> null, "X1", "rows are lost"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("X1 passes");
  }

  private static void failWith(Throwable failure) {
    ExpectedFailure.run(
        () -> {
          throw failure;
        },
        "X1",
        "rows are lost");
  }
}
