package takt.connectors.registry;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** As much of a schema registry as Takt uses, on loopback. */
final class MockRegistry implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  final AtomicInteger requests = new AtomicInteger();

  /** If set, every answer has this status and a proxy's page. */
  volatile int brokenStatus;

  volatile @Nullable String login;
  private final Map<String, Object> byPath = new ConcurrentHashMap<>();
  private final AtomicInteger ids = new AtomicInteger();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  MockRegistry() throws IOException {
    server.createContext("/", this::answer);
    server.start();
  }

  Registry client(@Nullable String authorization) {
    return new Registry(
        List.of(URI.create("http://localhost:" + server.getAddress().getPort())),
        authorization,
        null);
  }

  /**
   * @param references subjects, which are also their names
   */
  int add(String subject, String type, String text, String... references) {
    int id = ids.incrementAndGet();
    var schema =
        Map.of(
            "schemaType",
            type,
            "schema",
            text,
            "references",
            List.of(references).stream()
                .map(name -> Map.of("name", name, "subject", name, "version", 1))
                .toList());
    byPath.put("/schemas/ids/" + id, schema);
    byPath.put("/subjects/" + subject + "/versions/latest", schema);
    byPath.putIfAbsent("/subjects/" + subject + "/versions/1", schema);
    return id;
  }

  /** Sets the answer for a path. One with a query goes before one without. */
  void put(String path, Map<String, Object> answer) {
    byPath.put(path, answer);
  }

  private void answer(HttpExchange exchange) throws IOException {
    requests.incrementAndGet();
    URI asked = exchange.getRequestURI();
    String path = byPath.containsKey(asked.toString()) ? asked.toString() : asked.getPath();
    String wanted = login;
    if (brokenStatus != 0) {
      send(exchange, brokenStatus, new byte[] {'<', 'p', '>'});
    } else if (wanted != null
        && !wanted.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      send(exchange, 401, JSON.writeValueAsBytes(Map.of("error_code", 401)));
    } else if (exchange.getRequestMethod().equals("POST")) {
      JsonNode body = JSON.readTree(exchange.getRequestBody());
      int id =
          add(path.split("/", -1)[2], body.get("schemaType").asText(), body.get("schema").asText());
      send(exchange, 200, JSON.writeValueAsBytes(Map.of("id", id)));
    } else {
      send(
          exchange,
          byPath.containsKey(path) ? 200 : 404,
          JSON.writeValueAsBytes(byPath.getOrDefault(path, Map.of("error_code", 40403))));
    }
  }

  private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
