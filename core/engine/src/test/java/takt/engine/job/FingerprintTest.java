package takt.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FingerprintTest {
  /** Archives hold it, so it must never change. */
  private static final String OF_FEE = "e9421384";

  @Test
  void itDependsOnEachValueAndOnTheJob() {
    assertThat(Fingerprint.of(7, Map.of("fee", "5"))).isEqualTo(OF_FEE);
    assertThat(Fingerprint.of(7, Map.of("fee", "50"))).isNotEqualTo(OF_FEE);
    assertThat(Fingerprint.of(8, Map.of("fee", "5"))).isNotEqualTo(OF_FEE);
  }

  @ParameterizedTest
  @CsvSource({
    "db_password, x",
    "apiKey, x",
    "secret.rate, x",
    "db, jdbc:postgresql://h/d?password=x",
    "url, https://me:x@h/"
  })
  void itHasNoTraceOfALogin(String name, String value) {
    assertThat(Fingerprint.of(7, Map.of("fee", "5", name, value))).isEqualTo(OF_FEE);
  }

  @Test
  void itDependsOnAValueThatIsNoLogin() {
    assertThat(Fingerprint.of(7, Map.of("fee", "5", "plain.group_key", "1")))
        .as("an option that is only named like a login")
        .isNotEqualTo(Fingerprint.of(7, Map.of("fee", "5", "plain.group_key", "2")));
  }
}
