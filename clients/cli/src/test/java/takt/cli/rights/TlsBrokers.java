package takt.cli.rights;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import takt.broker.Broker;
import takt.broker.BrokerOptions;
import takt.broker.BrokerTls;
import takt.broker.Ensemble;
import takt.cli.Main;
import takt.kafka.KafkaConnection;
import takt.platform.Access;
import takt.platform.Ports;
import takt.platform.Tls;
import takt.tools.bench.BenchCluster;

/** Takt's brokers with TLS, in this process, and the command that makes their clients. */
final class TlsBrokers implements AutoCloseable {
  record Outcome(int exit, String text) {}

  final Path dir;
  final Tls tls;
  final Ensemble ensemble;
  private final Ports ports = new Ports(Set.of());
  private final Map<Integer, Broker> running = new HashMap<>();

  TlsBrokers(Path dir, int count) throws IOException {
    this.dir = dir;
    run("cluster", "init", "--dir=" + dir.resolve("keys"), "--metastore=a,b,c");
    tls = Access.open(dir.resolve("keys")).tls().orElseThrow();
    List<Ensemble.Member> members = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int port = ports.take(3);
      members.add(new Ensemble.Member("127.0.0.1", port, port + 1, port + 2));
    }
    ensemble = new Ensemble(Ensemble.newClusterId(count), members);
  }

  /** Starts those that are not running. */
  TlsBrokers start(Map<String, String> overrides) throws Exception {
    Map<Integer, FutureTask<Broker>> starts = new HashMap<>();
    var keys = Optional.of(new BrokerTls(tls.authority(), tls.identity(), tls.jdkContext()));
    for (int index = 0; index < ensemble.members().size(); index++) {
      if (!running.containsKey(index)) {
        var options = new BrokerOptions(folderOf(index), index, ensemble, keys, false);
        starts.put(index, new FutureTask<>(() -> Broker.start(options, overrides)));
      }
    }
    starts.values().forEach(start -> KafkaConnection.daemon("start", start).start());
    for (var start : starts.entrySet()) {
      running.put(start.getKey(), start.getValue().get());
    }
    return this;
  }

  Path folderOf(int index) {
    return dir.resolve("broker" + index);
  }

  void stop(int index) throws IOException {
    Broker broker = running.remove(index);
    if (broker != null) {
      broker.close();
    }
  }

  void stopAll() throws IOException {
    for (int index : List.copyOf(running.keySet())) {
      stop(index);
    }
  }

  /** The settings of a client that shows the nodes' certificate. */
  Properties node() {
    Properties settings = withStrings();
    settings.put("bootstrap.servers", ensemble.bootstrap());
    settings.put("security.protocol", "SSL");
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", tls.authority().toString());
    settings.put("ssl.keystore.type", "PEM");
    settings.put("ssl.keystore.location", tls.identity().toString());
    return settings;
  }

  void createTopics(String... names) throws Exception {
    short copies = (short) ensemble.members().size();
    try (Admin admin = Admin.create(node())) {
      admin
          .createTopics(Stream.of(names).map(name -> new NewTopic(name, 1, copies)).toList())
          .all()
          .get();
    }
  }

  /** Makes a client in the folder of its name, and gives its settings for Java. */
  Properties client(String name, String... rights) throws IOException {
    Outcome made = create(name, dir.resolve(name), rights);
    assertThat(made.exit).as(made.text).isZero();
    awaitListed(name, true);
    Properties settings = withStrings();
    try (Reader file = Files.newBufferedReader(dir.resolve(name).resolve("java.properties"))) {
      settings.load(file);
    }
    return settings;
  }

  Outcome create(String name, Path folder, String... rights) {
    return command(
        Stream.concat(Stream.of("create", name, "--dir=" + folder), Stream.of(rights))
            .toArray(String[]::new));
  }

  void revoke(String name) {
    Outcome revoked = command("revoke", name);
    assertThat(revoked.exit).as(revoked.text).isZero();
    awaitListed(name, false);
  }

  /** A broker learns of a change a moment after the controller has stored it. */
  private void awaitListed(String name, boolean wanted) {
    BenchCluster.await(
        "the rights of " + name,
        () ->
            wanted == command("list").text.lines().anyMatch(line -> line.startsWith(name + "\t")));
  }

  Outcome command(String... arguments) {
    List<String> all = new ArrayList<>(List.of("kafka-client"));
    all.addAll(List.of(arguments));
    all.addAll(List.of("--cluster=" + dir.resolve("keys"), "--brokers=" + ensemble.bootstrap()));
    return run(all.toArray(String[]::new));
  }

  static Outcome run(String... arguments) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    StringWriter err = new StringWriter();
    int exit = Main.commandLine(out, arguments).setErr(new PrintWriter(err)).execute(arguments);
    return new Outcome(exit, out.toString(UTF_8) + err);
  }

  private static Properties withStrings() {
    Properties settings = new Properties();
    for (String part : List.of("key", "value")) {
      settings.put(part + ".serializer", StringSerializer.class);
      settings.put(part + ".deserializer", StringDeserializer.class);
    }
    settings.put("auto.offset.reset", "earliest");
    return settings;
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      stopAll();
    }
  }
}
