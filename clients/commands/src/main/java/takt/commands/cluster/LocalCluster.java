package takt.commands.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.ClusterSettings.Transport;
import takt.platform.HostAndPort;
import takt.platform.Ports;
import takt.platform.PrivateFiles;
import takt.platform.SetupException;
import takt.server.node.JvmFlags;
import takt.server.node.Nodes;
import takt.server.node.Role;

/**
 * A cluster on this machine's loopback, each node a process with a folder of its own. All that is
 * known of it is in its folder, so any process can take it over.
 */
public final class LocalCluster {
  private static final int METASTORE_MEMBERS = 3;
  private static final int BROKERS_WITH_COPIES = 3;
  private static final int COORDINATORS = 2;
  private static final int MAX_WORKERS = 1_000;
  private static final int MAX_BROKERS = 9;
  public static final int MAX_CORES = 1_024;
  private static final long START_LIMIT_MS = 90_000;
  private static final long START_LIMIT_MS_A_NODE = 3_000;
  private static final long STOP_LIMIT_MS = 6_000;

  /**
   * What to start.
   *
   * @param replicas 0 for the default, or for what an existing cluster has
   * @param cores for each worker; 0 to share the machine's out, or for what was chosen before
   * @param tls whether a new cluster encrypts, although it is on loopback
   * @param isTemporary whether the nodes end with this process
   */
  public record Options(
      int workers, int kafka, int replicas, int cores, boolean tls, boolean isTemporary) {
    public Options {
      require("--workers", workers, 1, MAX_WORKERS);
      require("--kafka", kafka, 0, MAX_BROKERS);
      require("--cores", cores, 0, MAX_CORES);
    }

    private static void require(String name, int value, int least, int most) {
      if (value < least || value > most) {
        throw new SetupException("%s is %d; choose %d to %d".formatted(name, value, least, most));
      }
    }

    public static Options workers(int count) {
      return new Options(count, 0, 0, 0, false, false);
    }

    public Options withKafka(int brokers) {
      return new Options(workers, brokers, replicas, cores, tls, isTemporary);
    }

    public Options withReplicas(int copies) {
      return new Options(workers, kafka, copies, cores, tls, isTemporary);
    }

    public Options withCores(int each) {
      return new Options(workers, kafka, replicas, each, tls, isTemporary);
    }

    public Options withTls() {
      return new Options(workers, kafka, replicas, cores, true, isTemporary);
    }

    public Options temporary() {
      return new Options(workers, kafka, replicas, cores, tls, true);
    }
  }

  private final Path folder;
  private final Access access;
  private final ClusterFile layout;
  private final boolean temporary;

  private LocalCluster(Path folder, boolean temporary) throws IOException {
    this.folder = folder.toRealPath();
    this.temporary = temporary;
    access = Access.open(this.folder);
    layout = ClusterFile.read(this.folder);
  }

  public static boolean exists(Path folder) {
    return Access.isCluster(folder) && Files.exists(folder.resolve(ClusterFile.FILE));
  }

  /** Empty unless the cluster is named by a folder that {@link #up} made. */
  public static Optional<LocalCluster> of(Access access) {
    return access.folder().filter(LocalCluster::exists).map(LocalCluster::open);
  }

  public static LocalCluster open(Path folder) {
    if (!exists(folder)) {
      throw new SetupException(
          "'takt cluster up' has made no cluster in " + folder + "; check the folder's name");
    }
    try {
      return new LocalCluster(folder, false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Makes the cluster if the folder has none, adds nodes up to the numbers asked for, starts every
   * node that is not running, and returns when those are ready.
   */
  public static LocalCluster up(Path folder, Options options) {
    if (Access.isCluster(folder) && !exists(folder)) {
      throw new SetupException(
          folder + " is a cluster for several machines; start its nodes with 'takt node'");
    }
    if (Files.isRegularFile(folder)) {
      throw new SetupException(folder + " is a file; give a folder, or a name for a new one");
    }
    try (FileChannel turn =
        FileChannel.open(PrivateFiles.createFolder(folder).resolve(".lock"), CREATE, WRITE)) {
      turn.lock(); // One starter at a time. Closing the channel lets the next one in.
      ClusterFile before = exists(folder) ? ClusterFile.read(folder) : ClusterFile.EMPTY;
      try (Ports ports = new Ports(before.ports())) {
        prepare(folder, before, options, ports);
        LocalCluster cluster = new LocalCluster(folder, options.isTemporary);
        List<LocalNode> earlier = before.of(Role.KAFKA);
        if (earlier.size() < Math.min(BROKERS_WITH_COPIES, options.kafka)) {
          // Their topics get replicas on the new brokers, which they know only from their list.
          cluster.stopBrokers(earlier);
        }
        cluster.startAndAwait(cluster.layout.nodes());
        return cluster;
      }
    } catch (IOException e) {
      throw new SetupException("cannot start a cluster in " + folder + ": " + e, e);
    }
  }

  private static void prepare(Path folder, ClusterFile before, Options options, Ports ports)
      throws IOException {
    ClusterFile layout =
        before
            .withCores(options.cores > 0 ? options.cores : before.cores())
            .grown(Role.METASTORE, METASTORE_MEMBERS, ports)
            .grown(Role.COORDINATOR, COORDINATORS, ports)
            .grown(Role.WORKER, options.workers, ports)
            .grown(Role.KAFKA, options.kafka, ports);
    if (!exists(folder)) {
      ClusterSettings settings =
          new ClusterSettings(
              layout.addresses(Role.METASTORE),
              options.replicas == 0 ? ClusterSettings.DEFAULT_REPLICAS : options.replicas,
              options.tls ? Transport.TLS : Transport.LOOPBACK);
      layout.write(folder);
      Access.create(folder, settings, List.of());
      return;
    }
    Access access = Access.open(folder);
    if (options.replicas != 0 && options.replicas != access.replicas()) {
      throw new SetupException(
          "the cluster in %s keeps %d copies, which cannot change; leave --replicas out"
              .formatted(folder, access.replicas()));
    }
    if (options.tls && access.tls().isEmpty()) {
      throw new SetupException("the cluster in " + folder + " has no TLS; leave --tls out");
    }
    if (!layout.equals(before)) {
      layout.write(folder);
    }
  }

  /** If a cluster that was down does not come up, it is left down. */
  private void startAndAwait(List<LocalNode> nodes) throws IOException {
    List<NodeProcess> starting = new ArrayList<>();
    Map<NodeProcess, Process> children = new HashMap<>();
    boolean wasDown = nodes.stream().allMatch(node -> process(node).running().isEmpty());
    try (Readiness readiness = new Readiness(access, layout)) {
      for (LocalNode node : nodes) {
        NodeProcess process = process(node);
        if (process.running().isEmpty()) {
          children.put(process, launch(process));
          starting.add(process);
        }
      }
      long limitMs = START_LIMIT_MS + START_LIMIT_MS_A_NODE * starting.size();
      boolean ready =
          Waiting.until(
              limitMs,
              () -> {
                children.forEach(LocalCluster::requireAlive);
                readiness.removeReady(starting);
                return starting.isEmpty() && readiness.isLed();
              });
      if (!ready) {
        NodeProcess late = starting.isEmpty() ? process("coordinator-0") : starting.get(0);
        throw new SetupException(
            "%s is not ready after %d s; see %s"
                .formatted(late.node().id(), limitMs / 1000, late.log()));
      }
    } catch (IOException | RuntimeException e) {
      if (wasDown) {
        children.values().forEach(Process::destroyForcibly);
      }
      throw e;
    }
  }

  private static void requireAlive(NodeProcess node, Process child) {
    if (!child.isAlive()) {
      throw new SetupException(
          "%s ended with status %d: %s"
              .formatted(node.node().id(), child.exitValue(), node.lastWords()));
    }
  }

  private Process launch(NodeProcess process) throws IOException {
    LocalNode node = process.node();
    List<String> arguments = new ArrayList<>();
    arguments.addAll(List.of("--cluster", folder.toString()));
    if (node.role() == Role.KAFKA) {
      arguments.addAll(List.of("--brokers", layout.brokers().toString()));
    }
    if (node.role() == Role.KAFKA || node.role() == Role.METASTORE) {
      arguments.addAll(List.of("--index", "" + node.index()));
    } else {
      arguments.addAll(
          List.of("--id", node.id(), "--listen", "" + HostAndPort.loopback(node.port())));
    }
    if (node.role() == Role.WORKER) {
      arguments.addAll(List.of("--cores", "" + lanes()));
      Files.deleteIfExists(Nodes.incarnationFile(process.dir()));
    }
    if (temporary) {
      arguments.addAll(List.of("--end-with", "" + ProcessHandle.current().pid()));
    }
    double share = 1.0 / layout.of(Role.WORKER).size();
    return process.start(JvmFlags.of(node.role(), lanes(), share), arguments);
  }

  /** How many threads each worker computes on. */
  public int lanes() {
    int shared = Runtime.getRuntime().availableProcessors() / layout.of(Role.WORKER).size();
    return layout.cores() > 0 ? layout.cores() : Math.max(1, shared);
  }

  public Path folder() {
    return folder;
  }

  public Access access() {
    return access;
  }

  /** In the order of their roles. */
  public List<LocalNode> nodes() {
    return layout.nodes();
  }

  public List<LocalNode> nodes(Role role) {
    return layout.of(role);
  }

  /** The brokers as {@code host:port,...}; empty if there are none. */
  public String kafka() {
    return layout.addresses(Role.KAFKA);
  }

  /** Whether the broker with this index serves clients. Blocks for three seconds at most. */
  public boolean brokerServes(int index) {
    return Readiness.serves(layout, index);
  }

  /** Holds all that the node stores. */
  public Path dir(String id) {
    return process(id).dir();
  }

  /** Present only while the node's process runs, even if it is paused. */
  public OptionalLong pid(String id) {
    return process(id).running().stream().mapToLong(ProcessHandle::pid).findAny();
  }

  /** Starts a node unless it runs, and does not wait until it is ready. */
  public void start(String id) {
    NodeProcess process = process(id);
    try {
      if (process.running().isEmpty()) {
        launch(process);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills a node as a crash would, and returns when it no longer touches its folder. */
  public void kill(String id) {
    kill(List.of(process(id)));
  }

  public void pause(String id) {
    process(id).signal("STOP");
  }

  public void resume(String id) {
    process(id).signal("CONT");
  }

  /** Stops every node and keeps the data. Only brokers gain from being asked first. */
  public void down() {
    kill(layout.nodes().stream().filter(n -> n.role() != Role.KAFKA).map(this::process).toList());
    stopBrokers(layout.of(Role.KAFKA));
  }

  private void stopBrokers(List<LocalNode> nodes) {
    List<NodeProcess> brokers = nodes.stream().map(this::process).toList();
    brokers.forEach(broker -> broker.running().ifPresent(ProcessHandle::destroy));
    Waiting.until(STOP_LIMIT_MS, () -> brokers.stream().allMatch(b -> b.running().isEmpty()));
    kill(brokers);
  }

  private static void kill(List<NodeProcess> nodes) {
    List<NodeProcess> running = nodes.stream().filter(n -> n.running().isPresent()).toList();
    running.forEach(node -> node.running().ifPresent(ProcessHandle::destroyForcibly));
    for (NodeProcess node : running) {
      if (!Waiting.until(START_LIMIT_MS, () -> node.running().isEmpty())) {
        throw new SetupException(node.node().id() + " does not end; is its disk hung?");
      }
      node.awaitFreePorts();
    }
  }

  private NodeProcess process(LocalNode node) {
    return new NodeProcess(folder, node);
  }

  private NodeProcess process(String id) {
    return layout.nodes().stream()
        .filter(node -> node.id().equals(id))
        .map(this::process)
        .findAny()
        .orElseThrow(() -> new SetupException("the cluster in " + folder + " has no node " + id));
  }
}
