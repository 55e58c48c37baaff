package takt.cli.cluster;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.commands.cluster.HostPatterns;
import takt.commands.cluster.LocalCluster;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.ClusterSettings.Transport;
import takt.platform.SetupException;
import takt.server.node.Role;

/** {@code takt cluster}. */
@Command(
    name = "cluster",
    description = "Starts or stops a cluster on this machine, or prepares one for many machines.",
    subcommands = {ClusterCommand.Up.class, ClusterCommand.Down.class, ClusterCommand.Init.class})
public final class ClusterCommand {
  private static final int METASTORE_PORT = 7400;

  /** What each of these commands takes. */
  abstract static class InFolder implements Runnable {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The cluster's folder.")
    Path dir = Path.of("");
  }

  @Command(
      name = "up",
      description = {
        "Starts a cluster on loopback, each node its own process, and returns when it is ready.",
        "On an existing folder it starts the nodes that are not running, and adds workers up to N."
      })
  static final class Up extends InFolder {
    @Option(names = "--workers", required = true, paramLabel = "N", description = "How many.")
    int workers;

    @Option(names = "--kafka", paramLabel = "K", description = "Kafka brokers to start too.")
    int kafka;

    @Option(names = "--replicas", paramLabel = "R", description = "Copies of stored data (3).")
    @Nullable Integer replicas;

    @Option(
        names = "--cores",
        paramLabel = "C",
        description = "For each worker (the machine's, shared out).")
    int cores;

    // Gains encryption, and brokers that serve the machine's other users. Off because a local
    // cluster stays on loopback, where plain Kafka clients need no keys and messages of 32 KB move
    // at 3.1 GB/s against 1.7. Turn it on to try clients or to measure as on many machines. See
    // journal/decisions/network.md and journal/bugs/G2-brokers-open-to-other-users.md.
    @Option(names = "--tls", description = "Encrypts, as a cluster on many machines does.")
    boolean tls;

    @Override
    public void run() {
      int copies = replicas == null ? 0 : ClusterSettings.requireReplicas(replicas);
      LocalCluster cluster =
          LocalCluster.up(dir, new LocalCluster.Options(workers, kafka, copies, cores, tls, false));
      System.err.printf(
          "The cluster in %s is up, with %d workers%s. See: takt status --cluster %s%n",
          dir,
          cluster.nodes(Role.WORKER).size(),
          cluster.kafka().isEmpty() ? "" : " and Kafka at " + cluster.kafka(),
          dir);
    }
  }

  @Command(name = "down", description = "Stops a local cluster's nodes and keeps their data.")
  static final class Down extends InFolder {
    @Override
    public void run() {
      LocalCluster.open(dir).down();
      System.err.println("The cluster in " + dir + " is down. Its data is kept.");
    }
  }

  @Command(
      name = "init",
      description = {
        "Makes the secret, certificates and settings of a cluster for many machines.",
        "Copy the folder to each machine, and start a node there with 'takt node'."
      })
  static final class Init extends InFolder {
    @Option(
        names = "--metastore",
        split = ",",
        paramLabel = "HOST[:PORT]",
        description = "The 3 or 5 members. Each uses 4 ports in a row, from 7400 by default.")
    List<String> metastore = List.of();

    @Option(
        names = "--zookeeper",
        paramLabel = "HOST:PORT,...[/ROOT]",
        description = "Your own ZooKeeper, instead of --metastore.")
    @Nullable String zooKeeper;

    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "NAME",
        description =
            "Names by which browsers and curl reach the coordinators, such as node[0-9] or"
                + " *.example.org. Nodes and 'takt' itself accept any name.")
    List<String> hosts = List.of();

    @Option(names = "--replicas", paramLabel = "R", description = "Copies of stored data (3).")
    int replicas = ClusterSettings.DEFAULT_REPLICAS;

    // Gains speed: on loopback, messages of 32 KB moved at 3.1 GB/s against 1.7. The gain for a
    // whole job was not measured. Off because anyone on the network could read and change the
    // traffic. Turn it on only if the network itself prevents that. See
    // journal/decisions/network.md.
    @Option(names = "--no-tls", description = "Leaves traffic open to whoever is on the network.")
    boolean noTls;

    @Override
    public void run() {
      if (metastore.isEmpty() == (zooKeeper == null)) {
        throw new SetupException("give either --metastore or --zookeeper");
      }
      Transport transport = noTls ? Transport.PLAIN : Transport.TLS;
      String addresses = zooKeeper != null ? zooKeeper : members();
      Access.create(
          dir,
          new ClusterSettings(addresses, zooKeeper != null, replicas, transport, Map.of()),
          HostPatterns.expand(hosts));
      System.err.printf(
          "Made %s. Copy it to every machine, keep it private, and run on each:%n"
              + "  takt node %scoordinator|worker --cluster %s --dir DATA --listen HOST%n",
          dir, zooKeeper == null ? "metastore|" : "", dir);
    }

    private String members() {
      List<String> members = HostPatterns.expand(metastore);
      if (members.size() != 3 && members.size() != 5) {
        throw new SetupException("--metastore names " + members + "; name 3 or 5 members");
      }
      return members.stream()
          .map(member -> NodeCommand.endpoint(member, METASTORE_PORT).toString())
          .collect(joining(","));
    }
  }
}
