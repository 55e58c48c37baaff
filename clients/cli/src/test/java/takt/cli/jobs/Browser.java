package takt.cli.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import takt.client.Json;

/** Headless Chromium, which must be on the path, driven over its DevTools protocol. */
final class Browser implements WebSocket.Listener, AutoCloseable {
  private final Process process;
  private final Path portFile;
  private final Map<Integer, CompletableFuture<JsonNode>> answers = new ConcurrentHashMap<>();
  private final List<String> complaints = new CopyOnWriteArrayList<>();
  private final StringBuilder partial = new StringBuilder();
  private WebSocket socket;
  private String session = "";

  /** The folder takes all that Chromium writes. Its path must be short enough for a socket's. */
  Browser(Path folder) throws IOException {
    ProcessBuilder chromium =
        new ProcessBuilder(
                "chromium",
                "--headless",
                // Chromium refuses to start its sandbox as root.
                "root".equals(System.getProperty("user.name")) ? "--no-sandbox" : "--disable-sync",
                "--no-first-run",
                "--disable-quic",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--no-proxy-server",
                "--remote-debugging-port=0",
                "--user-data-dir=" + folder)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile());
    chromium.environment().put("TMPDIR", folder.toString());
    process = chromium.start();
    portFile = folder.resolve("DevToolsActivePort");
  }

  void open(String url) throws IOException {
    Shared.await("Chromium", () -> portFile.toFile().length() > 0);
    URI devTools = URI.create("ws://127.0.0.1:" + String.join("", Files.readAllLines(portFile)));
    socket = HttpClient.newHttpClient().newWebSocketBuilder().buildAsync(devTools, this).join();
    String target =
        call("Target.createTarget", Map.of("url", "about:blank")).get("targetId").asText();
    session =
        call("Target.attachToTarget", Map.of("targetId", target, "flatten", true))
            .get("sessionId")
            .asText();
    call("Log.enable", Map.of());
    call("Runtime.enable", Map.of());
    call("Page.navigate", Map.of("url", url));
  }

  /** The value of a JavaScript expression, as text. */
  String evaluate(String expression) {
    return call("Runtime.evaluate", Map.of("expression", expression)).at("/result/value").asText();
  }

  /** Waits until the page shows some text, and returns all that it shows. */
  String awaitText(String text) {
    Shared.await(
        "the page to show '" + text + "'",
        () -> evaluate("document.body.innerText").contains(text));
    return evaluate("document.body.innerText");
  }

  /** Uncaught exceptions, failed loads and breaches of the page's policy. */
  List<String> complaints() {
    return complaints;
  }

  @Override
  public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
    partial.append(part);
    if (last) {
      try {
        heard(Json.MAPPER.readTree(partial.toString()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      partial.setLength(0);
    }
    from.request(1);
    return null;
  }

  @Override
  public void close() {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
    // A process that has ended has no command, even if nobody has reaped it.
    Shared.await(
        "Chromium to end",
        () -> children.stream().allMatch(child -> child.info().command().isEmpty()));
  }

  private void heard(JsonNode message) {
    if (message.has("id")) {
      answers.get(message.get("id").asInt()).complete(message.path("result"));
    } else if (message.path("method").asText().equals("Runtime.exceptionThrown")
        || message.at("/params/entry/level").asText().equals("error")) {
      complaints.add(message.toString());
    }
  }

  private JsonNode call(String method, Map<String, Object> parameters) {
    int id = answers.size();
    answers.put(id, new CompletableFuture<>());
    socket
        .sendText(
            Json.text(
                Map.of("id", id, "sessionId", session, "method", method, "params", parameters)),
            true)
        .join();
    return answers.get(id).orTimeout(60, TimeUnit.SECONDS).join();
  }
}
