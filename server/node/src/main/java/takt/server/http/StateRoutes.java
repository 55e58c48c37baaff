package takt.server.http;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import takt.client.KeyState;
import takt.client.TaktClient;

/** Shows one key's state. Any coordinator can, since it is read from the workers. */
final class StateRoutes {
  private final TaktClient client;
  private final Turns lookups =
      new Turns(16, Duration.ofSeconds(10), "other keys are being looked up; try again");

  StateRoutes(TaktClient client) {
    this.client = client;
  }

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/v1/jobs/{name}/state/{state}", this::state, "key", "checkpoint");
  }

  private void state(Request request) throws IOException {
    String key =
        request.query("key").orElseThrow(() -> new HttpError(400, "name the key, as in ?key=42"));
    String state = request.path("state");
    Consumer<String> giveUp =
        waiting -> {
          throw new HttpError(503, waiting);
        };
    boolean ofCheckpoint = request.number("checkpoint", 0, 1) == 1;
    try (Turns.Turn turn = lookups.take()) {
      request.replyAtLength(
          KeyState.read(
              client, request.path("name"), state, key, ofCheckpoint, request.room(), giveUp),
          turn);
    }
  }
}
