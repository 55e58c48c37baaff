package takt.cli.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A schema registry on loopback that knows no subjects. A schema keeps its first id. */
final class TinyRegistry implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String BY_ID = "/schemas/ids/";

  private final List<Map<String, String>> schemas = new ArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  TinyRegistry() throws IOException {
    server.createContext("/", this::answer);
    server.start();
  }

  String address() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  synchronized int idOf(String type, String text) {
    Map<String, String> schema = Map.of("schemaType", type, "schema", text);
    if (!schemas.contains(schema)) {
      schemas.add(schema);
    }
    return schemas.indexOf(schema) + 1;
  }

  synchronized Map<String, String> schemaOf(int id) {
    return schemas.get(id - 1);
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (exchange.getRequestMethod().equals("POST")) {
      JsonNode body = JSON.readTree(exchange.getRequestBody());
      int id = idOf(body.get("schemaType").asText(), body.get("schema").asText());
      send(exchange, 200, Map.of("id", id));
    } else if (path.startsWith(BY_ID)) {
      send(exchange, 200, schemaOf(Integer.parseInt(path.substring(BY_ID.length()))));
    } else {
      send(exchange, 404, Map.of("error_code", 40401));
    }
  }

  private static void send(HttpExchange exchange, int status, Object body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(JSON.writeValueAsBytes(body));
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
