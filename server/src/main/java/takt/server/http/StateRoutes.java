package takt.server.http;

import java.io.IOException;
import java.time.Duration;
import takt.client.KeyState;
import takt.client.TaktClient;

/** Shows one key's state. Any coordinator can, since it is read from the store. */
final class StateRoutes {
  private final TaktClient client;
  private final Turns lookups =
      new Turns(4, Duration.ofSeconds(10), "other keys are being looked up; try again");

  StateRoutes(TaktClient client) {
    this.client = client;
  }

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/v1/jobs/{name}/state/{state}", this::state, "key");
  }

  private void state(Request request) throws IOException {
    String key =
        request.query("key").orElseThrow(() -> new HttpError(400, "name the key, as in ?key=42"));
    try (Turns.Turn unused = lookups.take()) {
      request.reply(
          200,
          KeyState.read(
              client,
              request.path("name"),
              request.path("state"),
              key,
              waiting -> {
                throw new HttpError(503, waiting);
              }));
    }
  }
}
