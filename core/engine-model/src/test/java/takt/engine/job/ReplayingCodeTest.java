package takt.engine.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.api.connector.Semantics;

/** Which code takes an accepted replay of an iterative job that an earlier release began. */
class ReplayingCodeTest {
  private static final Code BROKEN = code("broken", "load");

  @Test
  void newCodeWithTheCommittedNumberOfStages() {
    Code mended = code("mended", "load", "each iteration: a", "each iteration: b");

    assertThat(mended.canReplay(BROKEN, 2)).isTrue();
    assertThat(mended.canReplay(BROKEN, 3)).isFalse();
  }

  @Test
  void anUpgradeThatAnEarlierReleaseTookMustBeRepeated() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> code("mended", "load").canReplay(BROKEN, 2))
        .withMessageContaining("takt upgrade");
    assertThat(BROKEN.canReplay(BROKEN, 2)).isTrue();
  }

  private static Code code(String name, String... stages) {
    return new Code(
        name,
        null,
        Map.of(),
        0,
        "",
        List.of(stages),
        Semantics.V2,
        List.of(),
        false,
        List.of(),
        List.of());
  }
}
