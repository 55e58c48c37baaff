package takt.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.kafka.ingest.KeyedRequest;
import takt.server.http.HttpError;

class DecideRequestsTest {
  private static KeyedRequest of(Map<String, String> headers, byte[] body) {
    return DecideRequests.of(name -> Optional.ofNullable(headers.get(name)), body);
  }

  @Test
  void theRecordIsTheObjectAsItWasSent() {
    byte[] body = "\uFEFF {\"name\":\n \"Zoë\", \"n\": 1.10}\r\n".getBytes(UTF_8);

    assertThat(of(Map.of("Idempotency-Key", "a"), body).content())
        .containsExactly("{\"name\":\n \"Zoë\", \"n\": 1.10}".getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                | UTF-8      | empty
          [{"a": 1}]        | UTF-8      | not a JSON object
          4111              | UTF-8      | not a JSON object
          {"a": 1} {"a": 2} | UTF-8      | more than one
          {"a": 4111        | UTF-8      | line 1
          {"a": x4111}      | UTF-8      | line 1
          {"a": "\\q"}      | UTF-8      | line 1
          {"a": 1},         | UTF-8      | line 1
          a=4111            | UTF-8      | line 1
          {"a": "ë"}        | ISO-8859-1 | not UTF-8
          {"a": 1}          | UTF-16     | not UTF-8
          {"a": 1}          | UTF-16LE   | line 1
          """)
  void anyOtherBodyIsRefusedAndNotQuoted(String body, String charset, String why) {
    assertThatThrownBy(() -> of(Map.of("Idempotency-Key", "a"), body.getBytes(charset)))
        .isInstanceOf(HttpError.class)
        .hasMessageContainingAll(why, "Nothing was stored")
        .hasMessageNotContaining("4111");
  }

  @Test
  void aCallNeedsAKey() {
    byte[] body = "{}".getBytes(UTF_8);
    assertThatThrownBy(() -> of(Map.of(), body)).hasMessageContaining("has no Idempotency-Key");
    assertThatThrownBy(() -> of(Map.of("Idempotency-Key", "k".repeat(256)), body))
        .hasMessageContaining("1 to 255");
  }
}
