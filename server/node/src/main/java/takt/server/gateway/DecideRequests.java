package takt.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import takt.kafka.ingest.KeyedRequest;
import takt.server.http.HttpError;
import takt.server.ingest.Bodies;
import takt.server.ingest.InputRules;

/**
 * Checks that a call has a key, and one JSON object as its body. It does not judge the values: the
 * job rejects a bad record, as it would had it come through Kafka.
 */
final class DecideRequests {
  private static final JsonFactory JSON = new JsonFactory();
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private DecideRequests() {}

  /** Throws {@link HttpError}. Spaces around the object are no part of the record. */
  static KeyedRequest of(Function<String, Optional<String>> headers, byte[] body) {
    InputRules.requireUncompressed(headers);
    String key =
        InputRules.keyOf(headers)
            .orElseThrow(
                () ->
                    refusal(
                        "the call has no %1$s. Give each call its own, such as '%1$s: UUID', and the same one when you send it again"
                            .formatted(InputRules.KEY_HEADER)));
    requireOneObject(textOf(body));
    return new KeyedRequest(key, List.of(Bodies.asOneRecord(body)))
        .orAs(() -> Bodies.asOneLine(body).stream());
  }

  private static String textOf(byte[] body) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw refusal("the body is not UTF-8 text; it may be UTF-16, Latin-1 or compressed");
    }
  }

  /** Errors do not quote the body, which may hold a card's number. */
  private static void requireOneObject(String text) {
    try (JsonParser parser = JSON.createParser(text)) {
      JsonToken first = parser.nextToken();
      if (first != JsonToken.START_OBJECT) {
        throw refusal(
            "the body is "
                + (first == null ? "empty" : "not a JSON object")
                + "; send one record, such as {\"id\": 1}");
      }
      if (parser.skipChildren().nextToken() != null) {
        throw refusal(
            "the body has more than one record; send each in a call of its own, or all to /v1/ingest");
      }
    } catch (IOException e) {
      JsonLocation at = e instanceof JsonProcessingException bad ? bad.getLocation() : null;
      throw refusal(
          at == null
              ? "the body is nested too deeply, or has too long a number or name"
              : "the body is not valid JSON at line %d, column %d"
                  .formatted(at.getLineNr(), at.getColumnNr()));
    }
  }

  private static HttpError refusal(String why) {
    return new HttpError(400, why + ". Nothing was stored");
  }
}
