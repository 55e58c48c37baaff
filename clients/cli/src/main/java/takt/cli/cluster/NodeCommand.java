package takt.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.broker.Broker;
import takt.broker.BrokerOptions;
import takt.broker.BrokerProbe;
import takt.broker.BrokerTls;
import takt.broker.Ensemble;
import takt.commands.cluster.HostPatterns;
import takt.commands.cluster.LocalCluster;
import takt.platform.Access;
import takt.platform.Daemons;
import takt.platform.HostAndPort;
import takt.platform.PrivateFiles;
import takt.platform.RealWorld;
import takt.platform.Restart;
import takt.platform.SetupException;
import takt.platform.metastore.Member;
import takt.server.http.HealthPort;
import takt.server.node.Logging;
import takt.server.node.Nodes;
import takt.server.node.Role;
import takt.server.rehearsal.BrokerRehearsal;

/** {@code takt node}. */
@Command(
    name = "node",
    description = "Runs one node in the foreground. Nodes may start in any order.",
    subcommands = {
      NodeCommand.Metastore.class,
      NodeCommand.Coordinator.class,
      NodeCommand.Worker.class,
      NodeCommand.Kafka.class
    })
public final class NodeCommand {
  private static final String CLUSTER = "The cluster's folder, or a copy of it.";

  static HostAndPort endpoint(String text, int defaultPort) {
    return HostAndPort.parse(text.matches(".*:[0-9]+") ? text : text + ":" + defaultPort);
  }

  /** What every role takes and does. */
  abstract static class Node implements Callable<Integer> {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DATA",
        description = "The node's own folder, for its data and its log.")
    Path dir = Path.of("");

    // Gains health checks for any role; its cost was not measured. Off because the port needs no
    // secret, and nodes on one machine would collide on it. Turn it on for a supervisor or a load
    // balancer. See journal/bugs/G3-health-checks.md.
    @Option(
        names = "--health",
        paramLabel = "HOST[:PORT]",
        description = "Answers /health and /health/ready there, in plain HTTP (port 7430).")
    @Nullable String health;

    /** Logs to the folder alone. */
    @Option(names = "--detached", hidden = true)
    boolean detached;

    /** Where the node's process id is kept. */
    @Option(names = "--pid-file", hidden = true)
    @Nullable Path pidFile;

    /** A process that the node must not outlive. */
    @Option(names = "--end-with", hidden = true)
    long ownerPid;

    private final Role role;

    Node(Role role) {
      this.role = role;
    }

    /** May return while the node goes on. Hands over its health check as soon as it has one. */
    abstract void start(Consumer<HealthPort.Check> checks) throws IOException, InterruptedException;

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public Integer call() throws IOException, InterruptedException {
      dir = PrivateFiles.createFolder(dir.toAbsolutePath().normalize());
      Logging.forNode(role, dir, detached);
      Restart.allow(pidFile);
      if (ownerPid != 0) {
        Runnable end = () -> RealWorld.halt(new SetupException("the process that owns it is gone"));
        ProcessHandle.of(ownerPid).ifPresentOrElse(owner -> owner.onExit().thenRun(end), end);
      }
      start(health == null ? check -> {} : HealthPort.open(endpoint(health, 7430))::use);
      new CountDownLatch(1).await();
      return 0;
    }
  }

  /** A node that others find through the metastore. */
  abstract static class Listening extends Node {
    @Option(names = "--cluster", required = true, paramLabel = "C", description = CLUSTER)
    String cluster = "";

    @Option(
        names = "--listen",
        paramLabel = "HOST[:PORT]",
        description = "Where to listen (--advertise, or else loopback).")
    @Nullable String listen;

    @Option(
        names = "--advertise",
        paramLabel = "HOST[:PORT]",
        description = "How others reach it (--listen; for 0.0.0.0, this machine's name).")
    @Nullable String advertise;

    @Option(
        names = "--id",
        description = "Its name, which must stay the same through restarts (from its address).")
    @Nullable String id;

    // Gains a first job that is on time: a cold cluster of 600 was late for 7 s, by up to 2.8 s.
    // Off on one machine until a heavy job comes, because its nodes share the cores and a
    // rehearsing worker holds about 450 MB. Turn it on there if each node has cores of its own. See
    // journal/decisions/warm-up.md. Many such workers turn it on by themselves.
    @Option(
        names = "--rehearse",
        arity = "1",
        paramLabel = "BOOL",
        description =
            "Warms the engine up until a job comes. Default: if the cluster spans machines, and else before a heavy job.")
    @Nullable Boolean rehearse;

    private final String prefix;
    private final int defaultPort;

    Listening(Role role, int defaultPort) {
      super(role);
      prefix = role + "-";
      this.defaultPort = defaultPort;
    }

    Nodes.Place place() throws IOException {
      Access access = Access.resolve(cluster);
      String given = listen != null ? listen : advertise;
      boolean spansMachines =
          !access.settings().members().stream().allMatch(HostAndPort::isLoopback);
      if (given == null && spansMachines) {
        throw new SetupException(
            "the cluster spans machines, and this node would listen on loopback alone;"
                + " give --listen with this machine's name or address");
      }
      HostAndPort bound = endpoint(given == null ? HostAndPort.LOOPBACK : given, defaultPort);
      HostAndPort known = advertise != null ? endpoint(advertise, bound.port()) : bound;
      if (isWildcard(known)) {
        known = new HostAndPort(InetAddress.getLocalHost().getHostName(), known.port());
      }
      if (bound.port() == 0) {
        throw new SetupException("port 0 would change with each start; choose a fixed port");
      }
      String name = id != null ? id : prefix + known.toString().replaceAll("[^\\w.-]+", "-");
      if (!name.matches("[\\w.-]{1,200}")) {
        throw new SetupException("the id '" + name + "' may have only letters, digits and _ . -");
      }
      Nodes.Rehearsing rehearsing =
          spansMachines ? Nodes.Rehearsing.AT_ITS_START : Nodes.Rehearsing.FOR_A_HEAVY_JOB;
      if (rehearse != null) {
        rehearsing = rehearse ? Nodes.Rehearsing.AT_ITS_START : Nodes.Rehearsing.NEVER;
      }
      return new Nodes.Place(access, name, dir, bound, known, rehearsing);
    }

    private static boolean isWildcard(HostAndPort endpoint) {
      return endpoint.host().equals("0.0.0.0") || endpoint.host().equals("::");
    }
  }

  @Command(name = "worker", description = "Computes, and keeps its share of the data (port 7420).")
  static final class Worker extends Listening {
    @Option(
        names = "--host",
        paramLabel = "NAME",
        description = "Workers with the same name fail together (the advertised host).")
    @Nullable String host;

    @Option(names = "--cores", paramLabel = "N", description = "How many to compute on (all).")
    int cores = Runtime.getRuntime().availableProcessors();

    Worker() {
      super(Role.WORKER, 7420);
    }

    @Override
    void start(Consumer<HealthPort.Check> checks) throws IOException {
      if (cores < 1 || cores > LocalCluster.MAX_CORES) {
        throw new SetupException("--cores is " + cores + "; choose 1 to " + LocalCluster.MAX_CORES);
      }
      Nodes.Place place = place();
      checks.accept(
          Nodes.startWorker(place, host != null ? host : place.advertised().host(), cores));
    }
  }

  @Command(
      name = "coordinator",
      description = "Plans, or stands by (port 7410, and the next for HTTP). Run two.")
  static final class Coordinator extends Listening {
    Coordinator() {
      super(Role.COORDINATOR, 7410);
    }

    @Override
    void start(Consumer<HealthPort.Check> checks) throws IOException {
      checks.accept(Nodes.startCoordinator(place()));
    }
  }

  @Command(name = "metastore", description = "One of the members named at 'takt cluster init'.")
  static final class Metastore extends Node {
    @Option(names = "--cluster", required = true, paramLabel = "C", description = CLUSTER)
    String cluster = "";

    @Option(
        names = "--index",
        paramLabel = "I",
        description = "Its place in the list of members, from 0 (the one on this machine).")
    @Nullable Integer index;

    @Option(
        names = "--listen",
        paramLabel = "HOST",
        description = "Where to listen (the host that the list names).")
    @Nullable String listen;

    @Option(
        names = "--without",
        split = ",",
        paramLabel = "I",
        description =
            "Members that are gone for good, not to wait for. What only they had is lost.")
    Set<Integer> without = Set.of();

    Metastore() {
      super(Role.METASTORE);
    }

    @Override
    void start(Consumer<HealthPort.Check> checks) throws IOException, InterruptedException {
      Access access = Access.resolve(cluster);
      int place = index != null ? index : localMember(access.settings().members());
      Member member = Member.open(access, place, dir, listen, without);
      checks.accept(new HealthPort.Check(member.loop(), member::whyNotServing));
      member.run();
    }

    private static int localMember(List<HostAndPort> members) throws IOException {
      List<Integer> local = new ArrayList<>();
      for (int i = 0; i < members.size(); i++) {
        InetSocketAddress address = members.get(i).resolve();
        if (!address.isUnresolved()
            && (address.getAddress().isLoopbackAddress()
                || NetworkInterface.getByInetAddress(address.getAddress()) != null)) {
          local.add(i);
        }
      }
      if (local.size() != 1) {
        throw new SetupException(
            local.size() + " of " + members + " are on this machine; choose one with --index");
      }
      return local.get(0);
    }
  }

  @Command(
      name = "kafka",
      description = "A Kafka broker. It uses 3 ports in a row, from 9092 by default.")
  static final class Kafka extends Node {
    @Option(
        names = "--brokers",
        required = true,
        paramLabel = "HOST[:PORT],...",
        description = "All the brokers, in the same order on each. More may be added at the end.")
    String brokers = "";

    @Option(names = "--cluster", paramLabel = "C", description = CLUSTER)
    @Nullable String cluster;

    @Option(
        names = "--index",
        required = true,
        paramLabel = "I",
        description = "Its place, from 0.")
    int index;

    // Gains a start while another broker is down; there is no figure, since that wait has no end.
    // Off because the missing broker may have acknowledged records that this disk lacks. Turn it on
    // for one start, if that broker is gone for good. See journal/decisions/kafka-brokers.md.
    @Option(names = "--without-missing", description = "Does not wait for brokers that are gone.")
    boolean withoutMissing;

    Kafka() {
      super(Role.KAFKA);
    }

    @Override
    void start(Consumer<HealthPort.Check> checks) throws IOException, InterruptedException {
      BrokerOptions options = options();
      // A broker that returns gets warm as it catches up, and needs its cores for that.
      if (cluster != null && options.tls().isPresent() && !Files.exists(dir.resolve("data"))) {
        Access.resolve(cluster)
            .tls()
            .ifPresent(tls -> Daemons.start("rehearsal", () -> BrokerRehearsal.run(tls)));
      }
      checks.accept(new HealthPort.Check(Runnable::run, () -> whyNotServing(options)));
      Broker.run(options);
      throw new SetupException("the broker has stopped");
    }

    private static String whyNotServing(BrokerOptions options) {
      try {
        return BrokerProbe.alive(options.ensemble(), options.index(), options.tls())
            ? ""
            : "it does not serve clients; its log says what it waits for";
      } catch (IOException e) {
        return e.toString();
      }
    }

    private BrokerOptions options() {
      Path data = dir.resolve("data");
      // 'cluster up' gives an ensemble on loopback, with its id.
      if (brokers.contains("@")) {
        return new BrokerOptions(
                data, index, Ensemble.parse(brokers), Optional.empty(), withoutMissing)
            .withClusterFolder(Optional.ofNullable(cluster).map(Path::of));
      }
      if (cluster == null) {
        throw new SetupException("give --cluster, whose certificates the broker uses");
      }
      Access access = Access.resolve(cluster);
      Path folder =
          access
              .folder()
              .or(() -> Optional.ofNullable(System.getenv("TAKT_KEYS")).map(Path::of))
              .orElseThrow(
                  () ->
                      new SetupException(
                          "a broker notes in the cluster's folder that it has served; give that folder to --cluster"));
      List<Ensemble.Member> members =
          HostPatterns.expand(List.of(brokers.split(",", -1))).stream()
              .map(broker -> endpoint(broker, 9092))
              .map(at -> new Ensemble.Member(at.host(), at.port(), at.port() + 1, at.port() + 2))
              .toList();
      long unique =
          UUID.nameUUIDFromBytes(access.secret().password("kafka").getBytes(UTF_8))
              .getLeastSignificantBits();
      return new BrokerOptions(
              data,
              index,
              new Ensemble(Ensemble.clusterId(members.size(), unique), members),
              access
                  .tls()
                  .map(tls -> new BrokerTls(tls.authority(), tls.identity(), tls.jdkContext())),
              withoutMissing)
          .withDerivedId()
          .withClusterFolder(Optional.of(folder));
    }
  }
}
