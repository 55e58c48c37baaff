package takt.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import takt.client.ClusterStatus;
import takt.client.TaktClient;
import takt.engine.meta.Coordinators;
import takt.platform.Daemons;

/** The status page, and what only it asks for. Every coordinator serves them. */
final class PageRoutes {
  private static final String KAFKA = "kafka://";
  private static final int PROBE_MS = 1000;
  private static final int MAX_BROKERS = 32;
  private static final Map<String, String> ASSETS =
      Map.of(
          "status.css",
          "text/css",
          "status.js",
          "text/javascript",
          "charts.js",
          "text/javascript",
          "dom.js",
          "text/javascript",
          "history.js",
          "text/javascript",
          "cluster.js",
          "text/javascript",
          "icon.svg",
          "image/svg+xml");

  private final TaktClient client;

  private final SignIn signIn;

  /** Their URLs are read ahead, since the page is most wanted while the metastore is away. */
  private volatile List<String> coordinators = List.of();

  PageRoutes(TaktClient client, SignIn signIn) {

    this.client = client;
    this.signIn = signIn;
    client
        .catalog()
        .followCoordinators(
            all -> coordinators = all.stream().map(Coordinators.Entry::http).toList());
  }

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/", this::page, Request.ANY_QUERY);
    new RejectSamples(client).addTo(routes);
    ASSETS.forEach(
        (name, type) -> routes.add("GET", "/" + name, request -> asset(request, name, type)));
    routes.add(
        "GET",
        "/page/session",
        request ->
            request.reply(
                200,
                Map.of(
                    "token",
                    signIn.pageToken(request.header("Authorization").orElse("")),
                    "coordinators",
                    coordinators)));
    routes.add("GET", "/page/nodes", request -> request.reply(200, nodes()));
  }

  private void page(Request request) throws IOException {
    request.setHeader("Content-Security-Policy", RequestFilter.policy(coordinators));
    asset(request, "status.html", "text/html");
  }

  /** All but the workers, and the brokers that the jobs' addresses name. */
  private List<ClusterStatus.Node> nodes() {
    ClusterStatus status = client.status();
    List<ClusterStatus.Node> nodes = new ArrayList<>(status.nodes());
    nodes.removeIf(node -> node.role().equals("worker"));
    status.jobs().stream()
        .filter(job -> job.state().isActive())
        .flatMap(job -> Stream.of(job.source(), job.sink()))
        .flatMap(label -> Arrays.stream(label.split("[ =]")))
        .filter(address -> address.startsWith(KAFKA))
        .flatMap(
            address -> Arrays.stream(address.substring(KAFKA.length()).split("/", 2)[0].split(",")))
        .distinct()
        .sorted()
        .limit(MAX_BROKERS)
        .map(
            broker ->
                CompletableFuture.supplyAsync(
                    () ->
                        new ClusterStatus.Node(
                            broker, "kafka", broker, null, null, answers(broker), false, null),
                    task -> Daemons.start("broker-probe", task)))
        .toList()
        .forEach(broker -> nodes.add(broker.join()));
    return nodes;
  }

  /**
   * The kernel accepts a connection even for a frozen process, but only one that runs hangs up when
   * its client has. That takes no login.
   */
  static boolean answers(String broker) {
    int colon = broker.lastIndexOf(':');
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(
              broker.substring(0, colon), Integer.parseInt(broker.substring(colon + 1))),
          PROBE_MS);
      socket.setSoTimeout(PROBE_MS);
      socket.shutdownOutput();
      int unused = socket.getInputStream().read();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static void asset(Request request, String name, String type) throws IOException {
    try (InputStream in =
        Objects.requireNonNull(PageRoutes.class.getResourceAsStream(name), name)) {
      request.reply(200, type + "; charset=utf-8", in.readAllBytes());
    }
  }
}
