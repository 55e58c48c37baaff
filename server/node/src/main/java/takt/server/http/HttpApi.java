package takt.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import takt.client.TaktClient;
import takt.engine.coordinator.Admin;
import takt.engine.meta.Leader;
import takt.platform.Access;
import takt.platform.HostAndPort;
import takt.platform.RealWorld;
import takt.platform.SetupException;
import takt.platform.Tls;
import takt.server.gateway.Decide;
import takt.server.ingest.Ingest;

/**
 * A coordinator's HTTP server. It has its own threads, and reads the cluster through a client of
 * its own, so no request holds up the coordinator's loop. The node ends if that client's loop does.
 */
public final class HttpApi implements AutoCloseable {
  private final Access access;
  private final WebServer server;
  private final String url;
  private final TaktClient client;
  private final HttpRoutes routes = new HttpRoutes();
  private final Strangers threads = new Strangers("http", RequestShares.REQUESTS);
  private final MetastorePulse pulse;
  private final Decide decide;

  private @Nullable Ingest ingest;

  private HttpApi(Access access, WebServer server, String advertisedHost) {
    this.access = access;
    this.server = server;
    String scheme = access.tls().isPresent() ? "https://" : "http://";
    url = scheme + new HostAndPort(advertisedHost, server.port());
    client = new TaktClient(access, RealWorld::halt);
    decide = new Decide(client, server.ofCalls::lease);
    pulse = new MetastorePulse(() -> client.catalog().latestLeader().map(Leader::epoch).orElse(0L));
  }

  /** Takes the port, or a free one for 0. It uses TLS if the cluster has certificates. */
  public static HttpApi bind(
      Access access, String id, String bindHost, String advertisedHost, int port) {
    HostAndPort listen = new HostAndPort(bindHost, port);
    access.requireSafeToListen(listen);
    try {
      WebServer server = new WebServer("http", listen, access.tls().map(Tls::httpsContext));
      return new HttpApi(access, server, advertisedHost);
    } catch (IOException e) {
      throw new SetupException(
          "%s cannot serve HTTP on %s (%s); stop what holds the port, or choose another"
              .formatted(id, listen, e.getMessage()),
          e);
    }
  }

  public String url() {
    return url;
  }

  public HttpRoutes routes() {
    return routes;
  }

  /** Empty if a majority of the metastore answers. It may take seconds. */
  public String whyCutOff() {
    return pulse.epoch().isPresent() ? "" : MetastorePulse.SILENT;
  }

  /** For handlers that read the cluster. */
  public TaktClient client() {
    return client;
  }

  public void start(Admin admin) {
    new JobRoutes(admin, client).addTo(routes);
    new ReadRoutes(client).addTo(routes);
    new StateRoutes(client).addTo(routes);
    ingest = new Ingest(admin, client, pulse::epoch);
    ingest.addTo(routes);
    new WatchRoutes(admin, client, pulse, decide::metrics, ingest::waitingRecords).addTo(routes);
    SignIn signIn = new SignIn(access.secret(), Bearers.of(client));
    new PageRoutes(client, signIn).addTo(routes);
    // A call comes to a thread only to be refused, unless its token has just become known.
    routes.add(
        "POST",
        Decide.PATH + "{name}",
        request -> {
          throw HttpError.notNow("the token was not known a moment ago");
        },
        Decide.QUERY.toArray(String[]::new));
    server.start(
        new WebServer.Handlers(
            head -> isCall(head, signIn) ? Optional.of(decide) : Optional.empty(),
            new RequestFilter(signIn, routes, threads, server.budget, this::otherLeader),
            threads));
  }

  private static boolean isCall(HttpRequest head, SignIn signIn) {
    String path = Call.pathOf(head);
    return head.method().equals(HttpMethod.POST)
        && path.startsWith(Decide.PATH)
        && signIn.allowsPost(head.headers().get("Authorization", ""), path);
  }

  @Override
  public void close() {
    server.close();
    decide.close();
    threads.close();
    if (ingest != null) {
      ingest.close();
    }
    client.close();
  }

  private Optional<String> otherLeader() {
    if (pulse.epoch().isEmpty()) {
      return Optional.empty();
    }
    return client
        .catalog()
        .leader()
        .map(leader -> leader.coordinator().http())
        .filter(other -> !other.equals(url));
  }
}
