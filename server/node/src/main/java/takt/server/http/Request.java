package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.Base64Variant;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.commons.io.output.ProxyOutputStream;
import org.apache.commons.io.output.ThresholdingOutputStream;
import takt.client.Json;
import takt.client.NoRoomException;
import takt.client.Room;

/** One request, and its answer. Bad input throws {@link HttpError}. */
public final class Request {
  /** For a route that ignores its query, since links to a page pick up parameters on their way. */
  static final String ANY_QUERY = "*";

  static final String JSON = "application/json";

  /** What a body takes as its parts and their sum, or as the bytes of its Base64. */
  private static final int BYTES_A_PLAIN_BYTE = 2;

  /** What JSON takes at worst, as a map of short strings. */
  private static final int BYTES_A_PARSED_BYTE = 24;

  private static final int WHOLE_ANSWER_BYTES = 256 << 10;

  private final BlockingExchange exchange;
  private final ByteBudget.Share.Lease room;
  private final Map<String, String> variables;
  private final Query query;

  /** What is reserved for each byte of the body that is read now. */
  private int bytesAByte = BYTES_A_PLAIN_BYTE;

  Request(
      BlockingExchange exchange,
      ByteBudget.Share.Lease room,
      Map<String, String> variables,
      Collection<String> knownQuery) {
    this.exchange = exchange;
    this.room = room;
    this.variables = variables;
    String raw = knownQuery.contains(ANY_QUERY) ? null : exchange.getRequestURI().getRawQuery();
    query = new Query(raw, knownQuery);
  }

  /** All that it reserves is given back when the handler ends. */
  public Room room() {
    return room;
  }

  long mostRoomBytes() {
    return room.mostBytes();
  }

  /** What stands in the path for the route's {@code {name}}. */
  public String path(String name) {
    return Objects.requireNonNull(variables.get(name), name);
  }

  public Optional<String> query(String name) {
    return query.text(name);
  }

  /** A query parameter that is a whole number from 0 to {@code max}. */
  public long number(String name, long fallback, long max) {
    return query.number(name, fallback, max);
  }

  public Optional<String> header(String name) {
    return Optional.ofNullable(exchange.getRequestHeaders().getFirst(name));
  }

  /** Refuses a larger body, without reading it if the request states its length. */
  public byte[] body(int maxBytes) throws IOException {
    return bounded(maxBytes).readAllBytes();
  }

  /** Whether the body is over this size. It reads that much ahead, unless the length is stated. */
  boolean isLargerThan(int sizeBytes) throws IOException {
    if (statedLength().isPresent()) {
      return statedLength().get() > sizeBytes;
    }
    byte[] start = exchange.getRequestBody().readNBytes(sizeBytes + 1);
    exchange.unread(start);
    return start.length > sizeBytes;
  }

  /** Reads past a body, so that a client which is still sending it gets the answer. */
  private void discardBody(int maxBytes) throws IOException {
    byte[] part = new byte[8 << 10];
    int left = maxBytes;
    while (left > 0 && exchange.getRequestBody().readNBytes(part, 0, part.length) > 0) {
      left -= part.length;
    }
  }

  /** The body as JSON. Errors do not quote it, since it may hold passwords. */
  public <T> T json(Class<T> type, int maxBytes) throws IOException {
    InputStream body = bounded(maxBytes);
    try (JsonParser parser = parserOf(body)) {
      return Optional.ofNullable(Json.MAPPER.readValue(parser, type))
          .orElseThrow(() -> new HttpError(400, "the body is null; send a JSON object"));
    } catch (UnrecognizedPropertyException e) {
      throw new HttpError(
          400,
          "unknown key '" + e.getPropertyName() + "'; the keys are " + e.getKnownPropertyIds());
    } catch (JsonProcessingException e) {
      if (e.getCause() instanceof HttpError tooLong) {
        throw tooLong;
      } else if (e.getCause() instanceof NoRoomException noRoom) {
        throw noRoom;
      }
      throw new HttpError(400, describe(e) + "; see docs/http-api.md");
    } finally {
      if (!exchange.getResponseHeaders().containsKey("Connection")) {
        discardBody(maxBytes);
      }
    }
  }

  private JsonParser parserOf(InputStream body) throws IOException {
    bytesAByte = BYTES_A_PARSED_BYTE;
    return new JsonParserDelegate(
        Json.MAPPER.createParser(body).disable(JsonParser.Feature.AUTO_CLOSE_SOURCE)) {
      @Override
      public byte[] getBinaryValue(Base64Variant variant) throws IOException {
        bytesAByte = BYTES_A_PLAIN_BYTE;
        byte[] bytes = super.getBinaryValue(variant);
        bytesAByte = BYTES_A_PARSED_BYTE;
        return bytes;
      }
    };
  }

  public void setHeader(String name, String value) {
    exchange.getResponseHeaders().set(name, value);
  }

  /** Answers with a value as JSON. */
  public void reply(int status, Object value) throws IOException {
    reply(exchange, status, value);
  }

  /**
   * Answers with a value whose JSON may be of any size. A long one is sent as a {@link #stream}.
   * HTTP/1.0 needs the length first, so for that the JSON is made twice.
   */
  void replyAtLength(Object value, Turns.Turn turn) throws IOException {
    if (!hasChunks()) {
      CountingOutputStream counted = new CountingOutputStream(OutputStream.nullOutputStream());
      Json.writeLine(value, counted);
      setHeader("Content-Type", JSON);
      exchange.sendResponseHeaders(200, counted.getByteCount());
      Json.writeLine(value, turn.watch(exchange.getResponseBody()));
      return;
    }
    ByteArrayOutputStream start = new ByteArrayOutputStream();
    OutputStream out =
        new ThresholdingOutputStream(WHOLE_ANSWER_BYTES) {
          private OutputStream to = start;

          @Override
          protected OutputStream getOutputStream() {
            return to;
          }

          @Override
          protected void thresholdReached() throws IOException {
            to = turn.watch(stream(JSON));
            start.writeTo(to);
          }
        };
    Json.writeLine(value, out);
    if (exchange.getResponseCode() == -1) {
      reply(200, JSON, start.toByteArray());
    }
  }

  public void reply(int status, String contentType, byte[] body) throws IOException {
    reply(exchange, status, contentType, body);
  }

  /**
   * A successful answer of unknown length, which starts with the first write or flush. If the
   * handler throws after that, the connection is cut before the body's end, so that the client
   * cannot take a part for the whole. HTTP/1.0 is refused, since every answer ends that way there.
   */
  public OutputStream stream(String contentType) {
    if (!hasChunks()) {
      throw new HttpError(
          505,
          "in HTTP/1.0 an answer that breaks off looks whole; use HTTP/1.1, also from a proxy");
    }
    setHeader("Content-Type", contentType);
    return new ProxyOutputStream(exchange.getResponseBody()) {
      @Override
      protected void beforeWrite(int count) throws IOException {
        if (exchange.getResponseCode() == -1) {
          exchange.sendResponseHeaders(200, 0);
        }
      }

      @Override
      public void flush() throws IOException {
        beforeWrite(0);
        super.flush();
      }
    };
  }

  static void reply(BlockingExchange exchange, int status, Object value) throws IOException {
    reply(exchange, status, JSON, (Json.text(value) + "\n").getBytes(UTF_8));
  }

  private static void reply(BlockingExchange exchange, int status, String contentType, byte[] body)
      throws IOException {
    boolean head = exchange.getRequestMethod().equals("HEAD");
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(status, head ? -1 : body.length);
    if (!head) {
      exchange.getResponseBody().write(body);
      exchange.getResponseBody().flush();
    }
  }

  private boolean hasChunks() {
    return !exchange.getProtocol().equalsIgnoreCase("HTTP/1.0");
  }

  private Optional<Long> statedLength() {
    return header("Content-Length").map(Long::parseLong);
  }

  private InputStream bounded(int maxBytes) {
    if (statedLength().orElse(0L) > maxBytes) {
      throw refuseBody(maxBytes);
    }
    return new ProxyInputStream(exchange.getRequestBody()) {
      private long sizeBytes;

      @Override
      protected void afterRead(int count) {
        sizeBytes += Math.max(0, count);
        if (sizeBytes > maxBytes) {
          throw refuseBody(maxBytes);
        }
        room.reserve((long) bytesAByte * Math.max(0, count));
      }
    };
  }

  private HttpError refuseBody(int maxBytes) {
    setHeader("Connection", "close");
    return tooLong(maxBytes);
  }

  static HttpError tooLong(int maxBytes) {
    return new HttpError(
        413, "the request's body is over this path's limit of " + maxBytes + " bytes");
  }

  private static String describe(JsonProcessingException e) {
    if (e instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
      return "the value of '"
          + mapping.getPath().stream()
              .map(JsonMappingException.Reference::getFieldName)
              .collect(Collectors.joining("."))
          + "' is not one that it can have";
    }
    if (e instanceof MismatchedInputException || e.getLocation() == null) {
      return "the body is not one JSON object";
    }
    return "the body is not valid JSON at line %d, column %d"
        .formatted(e.getLocation().getLineNr(), e.getLocation().getColumnNr());
  }
}
