package takt.broker;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.IntStream;

/** Where Takt's brokers depart from Kafka's defaults, and why. */
final class BrokerSettings {
  static final String CONTROLLER_LISTENER = "CONTROLLER";
  static final int SEGMENT_BYTES = 128 << 20;
  static final int IO_THREADS = 32;
  private static final int SESSION_MS = 2_000;

  private final Properties settings = new Properties();

  private BrokerSettings() {}

  static Properties of(BrokerOptions options, Path logs) {
    BrokerSettings made = new BrokerSettings();
    made.set("log.dirs", logs.toAbsolutePath());
    made.identify(options);
    made.keepEverything(options.ensemble());
    made.noticeFailuresQuickly();
    made.fitTheMachine();
    return made.settings;
  }

  /** The settings of a client that gives up on a silent broker quickly. */
  static Map<String, Object> client(String bootstrap, Optional<BrokerTls> tls) {
    Map<String, Object> client = new HashMap<>();
    client.put("bootstrap.servers", bootstrap);
    client.put("request.timeout.ms", 1_000);
    client.put("default.api.timeout.ms", 2_000);
    client.put("reconnect.backoff.max.ms", 100);
    client.put("enable.metrics.push", false);
    if (tls.isPresent()) {
      client.put("security.protocol", "SSL");
      client.putAll(tls.get().settings());
    }
    return client;
  }

  private void identify(BrokerOptions options) {
    Ensemble ensemble = options.ensemble();
    Ensemble.Member self = options.self();
    boolean votes = ensemble.votes(options.index());
    String clients = "CLIENT://" + self.clientAddress();
    String controller = CONTROLLER_LISTENER + "://" + self.host() + ":" + self.controllerPort();
    String protocol = options.tls().isPresent() ? "SSL" : "PLAINTEXT";
    set("node.id", options.index());
    set("process.roles", votes ? "broker,controller" : "broker");
    set("listeners", votes ? clients + "," + controller : clients);
    set("inter.broker.listener.name", "CLIENT");
    set("controller.listener.names", CONTROLLER_LISTENER);
    set("listener.security.protocol.map", "CLIENT:" + protocol + ",CONTROLLER:" + protocol);
    set(
        "controller.quorum.voters",
        IntStream.range(0, ensemble.voters())
            .mapToObj(id -> voter(id, ensemble.members().get(id)))
            .collect(joining(",")));
    if (options.tls().isPresent()) {
      settings.putAll(options.tls().get().settings());
      set("ssl.client.auth", "required");
      set("listener.name.client.ssl.engine.factory.class", ClientTrust.class.getName());
      set("principal.builder.class", ClientPrincipals.class.getName());
      set("authorizer.class.name", ClientAuthorizer.class.getName());
    }
  }

  private static String voter(int id, Ensemble.Member member) {
    return id + "@" + member.host() + ":" + member.controllerPort();
  }

  private void keepEverything(Ensemble ensemble) {
    int copies = Math.min(Replicas.MOST, ensemble.members().size());
    // Leaders and followers fsync each append, so acks=all means on disk.
    set("log.flush.interval.messages", 1);
    // Once brokers are added, Replicas and Growth raise these two.
    set("default.replication.factor", ensemble.voters());
    set("min.insync.replicas", Math.min(ensemble.voters(), 2));
    set("offsets.topic.replication.factor", copies);
    set("transaction.state.log.replication.factor", copies);
    set("transaction.state.log.min.isr", Math.min(copies, 2));
    set("alter.config.policy.class.name", SafeSettings.class.getName());
    // Jobs trim their input themselves, and hold it with committed offsets that must not expire.
    set("log.retention.ms", -1);
    set("offsets.retention.minutes", 100 * 365 * 24 * 60);
  }

  private void noticeFailuresQuickly() {
    set("broker.heartbeat.interval.ms", SESSION_MS / 8);
    set("broker.session.timeout.ms", SESSION_MS);
    set("controller.quorum.fetch.timeout.ms", 1_000);
    set("controller.quorum.election.timeout.ms", 500);
    set("controller.quorum.election.backoff.max.ms", 300);
    set("controller.quorum.request.timeout.ms", 1_000);
    set("controller.quorum.append.linger.ms", 5);
    // These two bound how long a frozen peer holds up a broker's requests to it.
    set("request.timeout.ms", 2_000);
    set("replica.socket.timeout.ms", 2_000);
    set("replica.lag.time.max.ms", 3_000);
    set("replica.fetch.wait.max.ms", 200);
    set("replica.fetch.backoff.ms", 50);
    set("transaction.abort.timed.out.transaction.cleanup.interval.ms", 1_000);
    set(
        "auto.leader.rebalance.enable",
        false); // Leaders replaces the rebalancing above. A transaction waits for the end of the
    // one before it
    // in steps of this length.
    set("add.partitions.to.txn.retry.backoff.ms", 2);
    // A broker that waits for the others to start must not give up.
    set("initial.broker.registration.timeout.ms", Integer.MAX_VALUE);
  }

  private void fitTheMachine() {
    set("num.partitions", 4);
    set("offsets.topic.num.partitions", 3);
    set("transaction.state.log.num.partitions", 3);
    set("group.initial.rebalance.delay.ms", 0);
    // A read of old records holds a thread while it waits for the disk, and so does an append that
    // does not wait for all copies.
    set("num.io.threads", IO_THREADS);
    // A fetcher fsyncs its partitions one after the other, and starts only once it has one.
    set("num.replica.fetchers", 12);
    set("replica.fetch.max.bytes", 4 << 20);
    set("replica.socket.receive.buffer.bytes", -1);
    set("socket.receive.buffer.bytes", -1);
    set("socket.send.buffer.bytes", -1);
    set("socket.listen.backlog.size", Lobby.BACKLOG);
    // Small segments are trimmed sooner, and checked faster after a crash.
    set("log.segment.bytes", SEGMENT_BYTES);
    // With Kafka's default of 5 minutes, what is trimmed from a busy topic would fill a small disk.
    set("log.retention.check.interval.ms", 10_000);
    set("log.index.size.max.bytes", 512 << 10);
    // Such indexes then fit a segment of any size. The topics that Takt creates have denser ones.
    set("log.index.interval.bytes", 128 << 10);
    set("log.cleaner.dedupe.buffer.size", 16 << 20);
    // A producer is slowed in proportion to what it sent in this many seconds.
    set("quota.window.num", 2);
  }

  private void set(String name, Object value) {
    settings.setProperty(name, value.toString());
  }
}
