package takt.commands.cluster;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import takt.broker.Ensemble;
import takt.platform.HostAndPort;
import takt.platform.Ports;
import takt.platform.PrivateFiles;
import takt.platform.SetupException;
import takt.server.node.Role;

/**
 * Which nodes a local cluster has, and their ports: its {@value #FILE} file. It lies outside the
 * nodes' folders, which may be wiped.
 *
 * @param cores for each worker; 0 to share the machine's out
 * @param kafkaId empty if there are no brokers
 */
record ClusterFile(int cores, String kafkaId, List<LocalNode> nodes) {
  static final String FILE = "nodes";
  static final ClusterFile EMPTY = new ClusterFile(0, "", List.of());

  private static final String FORMAT = "format 1";

  List<LocalNode> of(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  Set<Integer> ports() {
    return nodes.stream().map(LocalNode::port).collect(Collectors.toSet());
  }

  ClusterFile withCores(int other) {
    return new ClusterFile(other, kafkaId, nodes);
  }

  /** Adds nodes until there are {@code count} of this role. */
  ClusterFile grown(Role role, int count, Ports ports) {
    List<LocalNode> more = new ArrayList<>(nodes);
    for (int index = of(role).size(); index < count; index++) {
      more.add(new LocalNode(role, index, ports.take(role.ports())));
    }
    more.sort(Comparator.comparing(LocalNode::role).thenComparing(LocalNode::index));
    boolean firstBrokers = role == Role.KAFKA && count > 0 && kafkaId.isEmpty();
    return new ClusterFile(cores, firstBrokers ? Ensemble.newClusterId(count) : kafkaId, more);
  }

  /** The nodes of a role as {@code host:port,...}. */
  String addresses(Role role) {
    return of(role).stream()
        .map(n -> HostAndPort.loopback(n.port()).toString())
        .collect(joining(","));
  }

  Ensemble brokers() {
    return new Ensemble(
        kafkaId,
        of(Role.KAFKA).stream()
            .map(
                n ->
                    new Ensemble.Member(HostAndPort.LOOPBACK, n.port(), n.port() + 1, n.port() + 2))
            .toList());
  }

  void write(Path folder) throws IOException {
    StringBuilder text = new StringBuilder(FORMAT + "\ncores " + cores + "\n");
    if (!kafkaId.isEmpty()) {
      text.append("kafka-id ").append(kafkaId).append('\n');
    }
    nodes.forEach(node -> text.append(node.id()).append(' ').append(node.port()).append('\n'));
    PrivateFiles.write(folder.resolve(FILE), text.toString());
  }

  static ClusterFile read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    List<String> lines = Files.readAllLines(file);
    if (lines.isEmpty() || !lines.get(0).equals(FORMAT)) {
      throw new SetupException(
          file + " does not start with '" + FORMAT + "'; run the release that wrote it");
    }
    int cores = 0;
    String kafkaId = "";
    List<LocalNode> nodes = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      String[] words = line.split("[ -]", 3);
      if (line.matches("cores [0-9]{1,4}")) {
        cores = Integer.parseInt(words[1]);
      } else if (line.startsWith("kafka-id ")) {
        kafkaId = words[2];
      } else if (line.matches("(metastore|coordinator|worker|kafka)-[0-9]{1,4} [0-9]{1,5}")) {
        Role role = Role.valueOf(words[0].toUpperCase(Locale.ROOT));
        nodes.add(new LocalNode(role, Integer.parseInt(words[1]), Integer.parseInt(words[2])));
      } else {
        throw new SetupException(file + " is damaged: mend or remove its line '" + line + "'");
      }
    }
    return new ClusterFile(cores, kafkaId, nodes);
  }
}
