package takt.platform;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/**
 * What all nodes and clients of a cluster agree on: its {@value #FILE}.
 *
 * @param metastore the members' {@code host:port} list, and optionally {@code /root}
 * @param ownZooKeeper whether the user runs those members, and not Takt
 * @param zooKeeperClient properties for ZooKeeper's client, all named {@code zookeeper.*}
 */
public record ClusterSettings(
    String metastore,
    boolean ownZooKeeper,
    int replicas,
    Transport transport,
    Map<String, String> zooKeeperClient) {
  public static final String FILE = "cluster.properties";
  public static final int DEFAULT_REPLICAS = 3;

  private static final String FORMAT = "1";
  private static final int MAX_REPLICAS = 9;

  /** How nodes talk. */
  public enum Transport {
    /** Not encrypted, so nodes refuse to listen anywhere else. */
    LOOPBACK,
    /** Mutual TLS with the cluster's certificates. */
    TLS,
    /** Not encrypted, on any address, because the user said so. */
    PLAIN;

    String written() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public ClusterSettings {
    requireReplicas(replicas);
    if (!metastore.matches("[^/]+(/[\\w-][\\w.-]*)*")) {
      throw new SetupException(
          "'" + metastore + "' is not a metastore; write host:port,... and optionally /root");
    }
    List<HostAndPort> members = members(metastore);
    if (members.stream().distinct().count() < members.size()) {
      throw new SetupException("the metastore '" + metastore + "' names a member twice");
    }
  }

  public ClusterSettings(String metastore, int replicas, Transport transport) {
    this(metastore, false, replicas, transport, Map.of());
  }

  public static int requireReplicas(int replicas) {
    if (replicas < 1 || replicas > MAX_REPLICAS) {
      throw new SetupException("replicas is " + replicas + "; choose 1 to " + MAX_REPLICAS);
    }
    return replicas;
  }

  public List<HostAndPort> members() {
    return members(metastore);
  }

  private static List<HostAndPort> members(String metastore) {
    return HostAndPort.parseList(metastore.split("/", 2)[0]);
  }

  /** The ZooKeeper node under which the cluster keeps everything. */
  public String root() {
    int slash = metastore.indexOf('/');
    return slash < 0 ? "/takt" : metastore.substring(slash);
  }

  ClusterSettings withMetastore(String other) {
    return new ClusterSettings(other, ownZooKeeper, replicas, transport, zooKeeperClient);
  }

  void write(Path folder) throws IOException {
    StringBuilder text = new StringBuilder();
    text.append("format=").append(FORMAT).append('\n');
    text.append("metastore=").append(metastore).append('\n');
    text.append("own-zookeeper=").append(ownZooKeeper).append('\n');
    text.append("replicas=").append(replicas).append('\n');
    text.append("transport=").append(transport.written()).append('\n');
    PrivateFiles.write(folder.resolve(FILE), text.toString());
  }

  static ClusterSettings read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    Properties lines = new Properties();
    lines.load(new StringReader(PrivateFiles.read(file)));
    Map<String, String> rest = new TreeMap<>();
    lines.stringPropertyNames().forEach(key -> rest.put(key, lines.getProperty(key).strip()));
    try {
      take(rest, "format", FORMAT);
      String metastore = take(rest, "metastore", ".+");
      for (String keyword : List.of("own-zookeeper", "transport")) {
        rest.computeIfPresent(keyword, (key, value) -> value.toLowerCase(Locale.ROOT));
      }
      boolean own = Boolean.parseBoolean(take(rest, "own-zookeeper", "true|false"));
      int replicas = Integer.parseInt(take(rest, "replicas", "[0-9]"));
      List<String> transports = Arrays.stream(Transport.values()).map(Transport::written).toList();
      int transport = transports.indexOf(take(rest, "transport", String.join("|", transports)));
      for (String key : rest.keySet()) {
        if (!key.startsWith("zookeeper.")) {
          throw new SetupException("'" + key + "' is not a setting; remove it");
        }
      }
      return new ClusterSettings(metastore, own, replicas, Transport.values()[transport], rest);
    } catch (SetupException e) {
      throw new SetupException(file + ": " + e.getMessage(), e);
    }
  }

  private static String take(Map<String, String> lines, String key, String form) {
    String value = lines.remove(key);
    if (value == null || !value.matches(form)) {
      throw new SetupException(
          "%s is %s, and this release needs %s"
              .formatted(key, value == null ? "missing" : "'" + value + "'", form));
    }
    return value;
  }
}
