package takt.platform.metastore;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.DiskSpace;
import takt.base.Messenger;
import takt.base.Strand;
import takt.platform.Access;
import takt.platform.HostAndPort;
import takt.platform.MetastoreService;
import takt.platform.PrivateFiles;
import takt.platform.RealWorld;
import takt.platform.SetupException;
import takt.platform.metastore.Inquiry.Answer;
import takt.platform.metastore.Inquiry.Phase;
import takt.platform.metastore.Inquiry.Question;
import takt.platform.metastore.Inquiry.Report;

/** One member of the metastore. It needs a JVM to itself. */
public final class Member {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final long PURGE_GAP_MS = 30_000;
  private static final int SNAPSHOTS_KEPT = 3;

  /** A server starts only on a disk that takes this much. */
  private static final int ROOM_BYTES = 4 << 20;

  private static final long ROOM_GAP_MS = 500;

  private final Access access;
  private final List<HostAndPort> members;
  private final int index;
  private final Path dir;
  private final Path data;
  private final HostAndPort listen;
  private final Set<Integer> gone;
  private final RealWorld world;
  private final Strand reporter;
  private final Inquiry inquiry;
  private volatile @Nullable GuardedPeer peer;

  /** What to report while no server runs, or null if one is about to. */
  private volatile @Nullable Phase idlePhase;

  private Member(Access access, int index, Path dir, HostAndPort listen, Set<Integer> gone) {
    this.listen = listen;
    this.gone = gone;
    this.access = access;
    this.index = index;
    this.dir = dir;
    members = access.settings().members();
    data = dir.resolve("data");
    world = RealWorld.node(access, dir, listen, members.get(index), RealWorld::halt);
    HostAndPort server = new MemberPorts(listen).zooKeeper();
    reporter = world.strand("reporter");
    inquiry =
        world.call(
            () -> {
              Messenger messenger = new Messenger(world);
              messenger.on(Question.class, (from, question) -> answer(messenger, from, question));
              new MetastoreService(world, messenger, access, server);
              return new Inquiry(world, messenger, members);
            });
  }

  /**
   * Takes a member's folder and its first port. It does nothing more until it is {@link #run}.
   *
   * @param index its place in the cluster's list of members, from 0
   * @param listenHost where to listen, if not on the host that the list names
   * @param gone members not to wait for. What only they had is lost.
   */
  public static Member open(
      Access access, int index, Path dir, @Nullable String listenHost, Set<Integer> gone) {
    List<HostAndPort> members = access.settings().members();
    if (access.settings().ownZooKeeper()) {
      throw new SetupException(
          "this cluster uses your own ZooKeeper at " + access.metastore() + "; start that instead");
    }
    requireMember(index, members);
    gone.forEach(other -> requireMember(other, members));
    if (gone.contains(index) || gone.size() > members.size() / 2) {
      throw new SetupException(
          "cannot go without members " + gone + ": a majority, and this member, must remain");
    }
    HostAndPort named = members.get(index);
    HostAndPort listen = listenHost == null ? named : new HostAndPort(listenHost, named.port());
    return new Member(access, index, dir.toAbsolutePath(), listen, gone);
  }

  /** The thread that takes the cluster's calls. */
  public Executor loop() {
    return world.loop();
  }

  /** Why the member does not serve, or empty if it does. Does not block. */
  public String whyNotServing() {
    GuardedPeer running = peer;
    if (running != null && running.getZabState() == QuorumPeer.ZabState.BROADCAST) {
      return "";
    }
    return idlePhase == Phase.UNWRITABLE
        ? "it cannot write to its disk"
        : "it has not caught up with a majority of the members";
  }

  private static void requireMember(int index, List<HostAndPort> members) {
    if (index < 0 || index >= members.size()) {
      throw new SetupException(
          "there is no member %d in %s; they count from 0".formatted(index, members));
    }
  }

  /**
   * Runs until the process ends.
   *
   * <p>A server whose write has failed knows more than its disk holds, and the others would wait
   * for a leader that has it. So it is replaced by one that starts from the disk, as after a crash.
   */
  public void run() throws IOException, InterruptedException {
    repeat(world.strand("purge"), PURGE_GAP_MS, this::purge);
    repeat(world.strand("redial"), 1_000, GuardedPeer::redialIfStuck);
    while (true) {
      awaitRoom();
      try {
        runUntilAWriteFails();
      } catch (QuorumPeerConfig.ConfigException | AdminServerException e) {
        throw new SetupException("ZooKeeper refuses " + access.metastore() + ": " + e, e);
      }
      Thread.sleep(ROOM_GAP_MS);
    }
  }

  private void runUntilAWriteFails()
      throws IOException,
          InterruptedException,
          QuorumPeerConfig.ConfigException,
          AdminServerException {
    QuorumPeerConfig config = ServerSettings.apply(access, index, listen, data);
    if (!isReadable()) {
      discardOnceOthersServe();
      config = ServerSettings.apply(access, index, listen, data);
      DataFolder.check(data);
    }
    LOG.info(
        "{} listens on {}, and asks the others how far they are", MemberStatus.id(index), listen);
    DataFolder folder = new DataFolder(data.toFile());
    ServiceUtils.setSystemExitProcedure(
        code ->
            (folder.hasFailed() ? ServiceUtils.LOG_ONLY : ServiceUtils.SYSTEM_EXIT).accept(code));
    GuardedPeer server = new GuardedPeer(index, members.size(), gone, inquiry, dir, folder);
    peer = server;
    var stopped = folder.failure().thenAcceptAsync(cause -> stop(server, cause), reporter);
    new QuorumPeerMain() {
      @Override
      protected QuorumPeer getQuorumPeer() {
        return server;
      }
    }.runFromConfig(config);
    if (!folder.hasFailed()) {
      throw new IllegalStateException("ZooKeeper's server has stopped");
    }
    stopped.join();
    server.shutdown(); // Its thread may have opened a port while it was being stopped.
  }

  private void stop(GuardedPeer server, IOException cause) {
    idlePhase = Phase.UNWRITABLE;
    peer = null;
    LOG.error(
        "Cannot write in {} ({}); leaving the metastore until it can", data, cause.toString());
    server.shutdown();
  }

  private void awaitRoom() throws IOException, InterruptedException {
    Path probe = dir.resolve("probe");
    for (boolean told = false; ; told = true) {
      try {
        Files.write(probe, new byte[ROOM_BYTES]);
        PrivateFiles.sync(probe);
        idlePhase = null;
        return;
      } catch (IOException e) {
        idlePhase = Phase.UNWRITABLE;
        if (!told) {
          LOG.error("Waiting for room on the disk of {}: {}", dir, e.toString());
        }
      } finally {
        Files.deleteIfExists(probe);
      }
      Thread.sleep(ROOM_GAP_MS);
    }
  }

  private boolean isReadable() {
    try {
      DataFolder.check(data);
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.error("Cannot read {} ({}); waiting for a quorum to copy it from", data, e.toString());
      return false;
    }
  }

  /** What cannot be read may yet be repaired, so it is kept for as long as it might be needed. */
  private void discardOnceOthersServe() throws IOException, InterruptedException {
    idlePhase = Phase.WAITING;
    Set<Integer> others = GuardedPeer.others(index, members.size());
    while (inquiry.ask(others, 2_000).values().stream()
            .filter(report -> report.phase().isServing())
            .count()
        <= members.size() / 2) {
      Thread.sleep(200);
    }
    PathUtils.cleanDirectory(data);
  }

  /** A member that is still reading its disk says nothing, since it does not yet know. */
  private void answer(Messenger messenger, Messenger.Route from, Question question) {
    reporter.execute(
        () -> {
          GuardedPeer running = peer;
          Phase idle = idlePhase;
          Report report;
          if (running != null && running.isLoaded()) {
            report = running.report();
          } else if (idle != null) {
            report =
                new Report(idle, MemberProgress.NONE, 0, ProcessHandle.current().pid(), "" + dir);
          } else {
            world.loop().schedule(50, () -> answer(messenger, from, question));
            return;
          }
          DiskSpace space =
              new DiskSpace(dir.toFile().getUsableSpace(), dir.toFile().getTotalSpace());
          world
              .loop()
              .execute(() -> messenger.send(from, new Answer(question.number(), report, space)));
        });
  }

  /** Repeats a task, which may block, once ZooKeeper has read the disk. */
  private void repeat(Strand strand, long gapMs, Consumer<GuardedPeer> task) {
    Runnable once =
        () -> {
          GuardedPeer running = peer;
          if (running != null && running.isLoaded()) {
            task.accept(running);
          }
          repeat(strand, gapMs, task);
        };
    world.loop().execute(() -> world.loop().schedule(gapMs, () -> strand.execute(once)));
  }

  /** ZooKeeper's own purging runs hourly at best. */
  private void purge(GuardedPeer running) {
    try {
      if (running.report().phase().isServing()) {
        PurgeTxnLog.purge(data.toFile(), data.toFile(), SNAPSHOTS_KEPT);
      }
    } catch (IOException e) {
      LOG.warn("Cannot remove old snapshots from {}: {}", data, e.toString());
    }
  }
}
