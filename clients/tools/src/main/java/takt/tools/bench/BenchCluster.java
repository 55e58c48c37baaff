package takt.tools.bench;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.client.ClusterStatus;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.commands.cluster.LocalCluster;
import takt.commands.cluster.LocalNode;
import takt.engine.job.Submission;
import takt.platform.Access;
import takt.platform.metastore.MemberProbe;
import takt.platform.metastore.MemberStatus;
import takt.server.node.Role;
import takt.server.rehearsal.Rehearsals;

/**
 * A cluster to try things on. One that it started is stopped and deleted when the rig is closed or
 * the process is interrupted. One that it was lent gets back the nodes that the rig took down, and
 * the rig's jobs on it are cancelled.
 */
public final class BenchCluster implements AutoCloseable {
  private static final long REHEARSAL_MS = 12_000;

  private static final long PATIENCE_MS = 120_000;
  private static final long POLL_MS = 100;

  private final Consumer<String> tell;
  private final Thread hook = new Thread(this::release, "clean-up");
  private final Set<String> frozen = new LinkedHashSet<>();
  private final Set<String> killed = new LinkedHashSet<>();
  private final List<String> jobs = new ArrayList<>();
  private @Nullable Path scratch;
  private @Nullable LocalCluster local;
  private @Nullable TaktClient client;
  private boolean started;
  private boolean keepLogs;
  private boolean released;

  /** The rig has no cluster until {@link #start} or {@link #borrow}. */
  public BenchCluster(Consumer<String> tell) {
    this.tell = tell;
    Runtime.getRuntime().addShutdownHook(hook);
  }

  /**
   * Starts a cluster.
   *
   * @param folder where it stays afterwards; null for a temporary one
   */
  public void start(@Nullable Path folder, LocalCluster.Options options) throws IOException {
    if (folder != null && LocalCluster.exists(folder)) {
      throw new IllegalArgumentException(folder + " holds a cluster already; give a new folder");
    }
    tell("starting " + options.workers() + " workers, 2 coordinators and 3 metastore members");
    synchronized (this) {
      holdIfReleased();
      Path place = folder != null ? folder : scratch().resolve("cluster");
      local = LocalCluster.up(place, options.temporary());
      started = true;
      client = new TaktClient(local.access());
    }
  }

  /** Uses a running cluster. */
  public synchronized void borrow(String cluster) {
    Access access = Access.resolve(cluster);
    local = LocalCluster.of(access).orElse(null);
    client = new TaktClient(access);
  }

  /**
   * Gets this process's reader compiled on a practice job. One of several takes so many rows that
   * its own cold code would make the first batches late.
   */
  void rehearseReading() throws IOException {
    tell("this reader warms itself up, for " + REHEARSAL_MS / 1000 + " s at most");
    new Rehearsals(client().access(), scratch().resolve("rehearsal"))
        .ofReader(RowDigest::new, ms -> ms > REHEARSAL_MS)
        .join();
  }

  public void tell(String line) {
    if (!isInterrupted()) {
      tell.accept(line);
    }
  }

  public synchronized TaktClient client() {
    if (client == null) {
      throw new TaktException("the cluster is stopped");
    }
    return client;
  }

  public synchronized LocalCluster local() {
    if (local == null) {
      throw new IllegalArgumentException(
          "faults need the folder of a cluster that 'takt cluster up' started on this machine;"
              + " for another, inject them yourself and give their times to --check with --fault-at");
    }
    return local;
  }

  /** A private folder that goes with the rig. */
  public synchronized Path scratch() throws IOException {
    if (scratch == null) {
      scratch = Files.createTempDirectory("takt-");
    }
    return scratch;
  }

  /** Has the nodes' logs outlive a temporary cluster. */
  synchronized void keepLogs(boolean keep) {
    keepLogs = keep;
  }

  /** Stops the cluster or gives it back, so that a check has the machine to itself. */
  public synchronized void stop() {
    if (started) {
      local().down();
    } else {
      List.copyOf(frozen).forEach(this::bringBack);
      List.copyOf(killed).forEach(this::bringBack);
      jobs.forEach(this::cancel);
      jobs.clear();
    }
    if (client != null) {
      client.close();
      client = null;
    }
  }

  /** Holds no lock while it waits, since the cluster may first need a node back. */
  void submit(Submission submission) {
    synchronized (this) {
      holdIfReleased();
      jobs.add(submission.name());
    }
    client().submit(submission);
  }

  private void cancel(String job) {
    try {
      if (isActive(job)) {
        cancelUnlessEnded(job);
      }
    } catch (TaktException e) {
      tell.accept("job '" + job + "' may still run: " + e.getMessage());
    }
  }

  private void cancelUnlessEnded(String job) {
    try {
      client().cancel(job);
    } catch (TaktException e) {
      if (isActive(job)) {
        throw e;
      }
    }
  }

  private boolean isActive(String job) {
    return client().catalog().latestJob(job).filter(now -> now.state().isActive()).isPresent();
  }

  public synchronized void kill(String node) {
    holdIfReleased();
    if (!killed.contains(node)) {
      requireRunning(node); // Or the kill would cover up a crash.
    }
    killed.add(node);
    frozen.remove(node);
    local().kill(node);
  }

  public synchronized void freeze(String node) {
    holdIfReleased();
    frozen.add(node);
    local().pause(node);
  }

  /** Wakes or restarts a node that the rig took down. */
  public synchronized void revive(String node) {
    holdIfReleased();
    bringBack(node);
  }

  public String leadingCoordinator() {
    await("a coordinator to lead", () -> client().catalog().leader().isPresent());
    return client().catalog().leader().orElseThrow().coordinator().id();
  }

  public String metastoreLeader() {
    List<MemberStatus> leaders = new ArrayList<>();
    await(
        "a metastore member to lead",
        () ->
            leaders.addAll(
                MemberProbe.askAll(client().access()).stream()
                    .filter(MemberStatus::leader)
                    .toList()));
    return leaders.get(0).id();
  }

  /** Waits until every node answers and every worker is in use. */
  public void awaitWhole() {
    await("every node to be back", () -> missingNodes().isEmpty());
  }

  private List<String> missingNodes() {
    List<String> missing = new ArrayList<>(local().nodes().stream().map(LocalNode::id).toList());
    missing.forEach(this::requireRunning);
    for (ClusterStatus.Node node : client().status().nodes()) {
      if (node.alive() && (node.standing() == null || node.standing().equalsIgnoreCase("up"))) {
        missing.remove(node.id());
      }
    }
    local().nodes(Role.KAFKA).stream()
        .filter(broker -> local().brokerServes(broker.index()))
        .forEach(broker -> missing.remove(broker.id()));
    return missing;
  }

  private void requireRunning(String node) {
    if (local().pid(node).isEmpty()) {
      throw new TaktException(node + " has ended by itself; its log says why");
    }
  }

  /** Polls a condition, and fails if it stays false for two minutes. */
  public static void await(String what, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > PATIENCE_MS * 1_000_000) {
        throw new TaktException("waited " + PATIENCE_MS / 1000 + " s in vain for " + what);
      }
      sleep(POLL_MS);
    }
  }

  public static void sleep(long ms) {
    try {
      Thread.sleep(ms);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TaktException("interrupted", e);
    }
  }

  String describe() {
    Roster roster = client().catalog().roster();
    List<Roster.Member> up = roster.members().stream().filter(m -> m.standing().answers()).toList();
    return "%d workers with %d lanes on %d hosts, %d copies; reader on %d cores, Java %s"
        .formatted(
            up.size(),
            up.stream().mapToInt(Roster.Member::lanes).sum(),
            up.stream().map(Roster.Member::host).distinct().count(),
            roster.copies(),
            Runtime.getRuntime().availableProcessors(),
            Runtime.version().feature());
  }

  /** Empty for a cluster on other machines. */
  Map<String, List<Long>> pidsByRole() {
    Map<String, List<Long>> pids = new TreeMap<>();
    LocalCluster cluster = local;
    if (cluster != null) {
      for (LocalNode node : cluster.nodes()) {
        List<Long> ofRole = pids.computeIfAbsent(node.role().toString(), r -> new ArrayList<>());
        cluster.pid(node.id()).ifPresent(ofRole::add);
      }
    }
    return pids;
  }

  @Override
  public void close() {
    release();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException exiting) {
      holdIfReleased();
    }
  }

  private boolean isInterrupted() {
    return hook.getState() != Thread.State.NEW;
  }

  private void bringBack(String node) {
    if (frozen.remove(node)) {
      local().resume(node);
    } else if (killed.remove(node)) {
      local().start(node);
    }
  }

  /** After Ctrl-C, a thread that went on would start nodes anew, or report the stop as a fault. */
  private synchronized void holdIfReleased() {
    if (released) {
      sleep(Long.MAX_VALUE);
    }
  }

  private synchronized void release() {
    if (released) {
      return;
    }
    released = true;
    stop();
    try {
      if (scratch != null) {
        removeScratch(scratch);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void removeScratch(Path folder) throws IOException {
    if (!keepLogs || isInterrupted()) {
      FileUtils.deleteDirectory(folder.toFile());
      return;
    }
    for (File file : FileUtils.listFiles(folder.toFile(), null, true)) {
      if (!file.getName().endsWith(".log")) {
        Files.delete(file.toPath());
      }
    }
    tell("the nodes' logs are kept in " + folder);
  }
}
