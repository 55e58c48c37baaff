package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** Which handler answers which request. */
public final class HttpRoutes {
  /**
   * Answers a request, on a thread that may block. An {@link IllegalArgumentException} becomes a
   * 400 with its message.
   */
  public interface Handler {
    void handle(Request request) throws IOException;
  }

  private record Route(String method, List<String> pattern, List<String> query, Handler handler) {
    Optional<Map<String, String>> match(List<String> segments) {
      if (segments.size() != pattern.size()) {
        return Optional.empty();
      }
      Map<String, String> variables = new HashMap<>();
      for (int i = 0; i < segments.size(); i++) {
        String part = pattern.get(i);
        if (part.startsWith("{")) {
          // A plus sign stands for a space only in a query.
          String value = URLDecoder.decode(segments.get(i).replace("+", "%2B"), UTF_8);
          variables.put(part.substring(1, part.length() - 1), value);
        } else if (!part.equals(segments.get(i))) {
          return Optional.empty();
        }
      }
      return Optional.of(variables);
    }
  }

  private final List<Route> routes = new CopyOnWriteArrayList<>();

  /**
   * Adds a route, which needs the cluster's secret.
   *
   * @param pattern such as {@code /v1/jobs/{name}}
   * @param query the query parameters that it takes; any other is refused
   */
  public void add(String method, String pattern, Handler handler, String... query) {
    routes.add(new Route(method, segments(pattern), List.of(query), handler));
  }

  void dispatch(BlockingExchange exchange, ByteBudget.Share.Lease room) throws IOException {
    List<String> segments = segments(String.valueOf(exchange.getRequestURI().getRawPath()));
    List<String> methods = new ArrayList<>();
    for (Route route : routes) {
      Optional<Map<String, String>> variables = route.match(segments);
      if (variables.isPresent() && route.method().equals(exchange.getRequestMethod())) {
        route.handler().handle(new Request(exchange, room, variables.get(), route.query()));
        return;
      }
      variables.ifPresent(unused -> methods.add(route.method()));
    }
    if (methods.isEmpty()) {
      throw new HttpError(404, "there is no such path; see docs/http-api.md");
    }
    exchange.getResponseHeaders().set("Allow", String.join(", ", methods));
    throw new HttpError(405, "this path takes " + String.join(" or ", methods));
  }

  private static List<String> segments(String path) {
    return List.of(path.split("/", -1));
  }
}
