package takt.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.server.http.Bearers.Verdict.ALLOWED;
import static takt.server.http.Bearers.Verdict.UNKNOWN;
import static takt.server.http.Bearers.Verdict.UNSURE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.client.TokenStore;
import takt.client.TokenText;
import takt.engine.meta.Tokens;
import takt.platform.Secret;

class BearersTest {
  private final Secret secret = Secret.generate();
  private final Tokens tokens =
      new Tokens(
          List.of(
              new Tokens.Entry("a", "", TokenStore.digest(secret, "takt_reader")),
              new Tokens.Entry("b", "pay", TokenStore.digest(secret, "takt_sender"))));
  private long nanos;
  private final Bearers bearers = new Bearers(secret, () -> nanos);

  @ParameterizedTest
  @CsvSource({
    "takt_reader, GET, /v1/jobs/pay/outputs/decisions, ALLOWED",
    "takt_reader, POST, /v1/jobs, FORBIDDEN",
    "takt_reader, DELETE, /v1/jobs/pay, FORBIDDEN",
    "takt_reader, POST, /v1/ingest/, FORBIDDEN",
    "takt_sender, POST, /v1/ingest/pay, ALLOWED",
    "takt_sender, POST, /v1/decide/pay, ALLOWED",
    "takt_sender, POST, /v1/decide/pay2, FORBIDDEN",
    "takt_sender, POST, /v1/ingest/pay/../../jobs, FORBIDDEN",
    "takt_sender, GET, /metrics, FORBIDDEN",
    "takt_other, GET, /metrics, UNKNOWN",
    "'', GET, /metrics, UNKNOWN"
  })
  void aTokenHasOnlyItsOwnPower(String text, String method, String path, Bearers.Verdict verdict) {
    bearers.use(new TokenStore.Listing(tokens, 1, 0));
    assertThat(bearers.check(text, method, path)).isEqualTo(verdict);
  }

  @Test
  void aNodeThatMayHaveMissedARevocationServesTokensOnlyItsMetrics() {
    assertThat(bearers.check("takt_sender", "POST", "/v1/decide/pay")).isEqualTo(UNSURE);
    bearers.use(new TokenStore.Listing(tokens, 1, 0));
    nanos = Bearers.LIST_LASTS.toNanos();
    assertThat(bearers.check("takt_sender", "POST", "/v1/decide/pay")).isEqualTo(ALLOWED);
    nanos++;
    assertThat(bearers.check("takt_sender", "POST", "/v1/decide/pay")).isEqualTo(UNSURE);
    assertThat(bearers.check("takt_reader", "GET", "/v1/status")).isEqualTo(UNSURE);
    assertThat(bearers.check("takt_reader", "GET", "/metrics")).isEqualTo(ALLOWED);
    assertThat(bearers.check(secret.token(), "POST", "/v1/jobs")).isEqualTo(ALLOWED);
  }

  @Test
  void neitherAStoredDigestNorAFormerSecretsTokenCounts() {
    bearers.use(new TokenStore.Listing(tokens, 1, 0));
    assertThat(bearers.check(tokens.all().get(0).digest(), "GET", "/")).isEqualTo(UNKNOWN);
    Bearers renewed = new Bearers(Secret.generate(), () -> 0);
    renewed.use(new TokenStore.Listing(tokens, 1, 0));
    assertThat(renewed.check("takt_reader", "GET", "/")).isEqualTo(UNKNOWN);
  }

  @Test
  void aNodeThatMayHaveMissedANewTokenDoesNotRefuseItForGood() {
    String random = Secret.generate().token();
    bearers.use(new TokenStore.Listing(tokens, 1, 0));
    nanos = Bearers.LIST_LASTS.toNanos();

    assertThat(bearers.check("takt_sender", "POST", "/v1/decide/pay")).isEqualTo(ALLOWED);
    assertThat(bearers.check(TokenText.of(secret, random, 2), "POST", "/v1/decide/pay"))
        .as("a token that may be newer than the list")
        .isEqualTo(UNSURE);
    assertThat(bearers.check(TokenText.of(secret, random, 1), "POST", "/v1/decide/pay"))
        .as("a revoked one")
        .isEqualTo(UNKNOWN);
    assertThat(bearers.check(TokenText.of(Secret.generate(), random, 2), "POST", "/v1/decide/pay"))
        .as("another cluster's")
        .isEqualTo(UNKNOWN);
  }
}
