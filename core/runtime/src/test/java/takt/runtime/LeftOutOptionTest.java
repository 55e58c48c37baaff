package takt.runtime;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LeftOutOptionTest {
  public record Sale(long cents) {}

  @Test
  void itIsRefusedOnlyIfItsValueWouldChange() {
    Program next =
        Programs.compile(
            (pipeline, options) -> {
              long fee = options.integer("fee", 5, 0, 100);
              pipeline.source(Sale.class).map(Long.class, sale -> sale.cents() + fee).output("due");
            },
            Map.of());

    assertThatCode(() -> next.checkOptionsAfter(Map.of("fee", "5"))).doesNotThrowAnyException();
    assertThatThrownBy(() -> next.checkOptionsAfter(Map.of("fee", "6")))
        .hasMessageContaining("a value for fee");
  }
}
