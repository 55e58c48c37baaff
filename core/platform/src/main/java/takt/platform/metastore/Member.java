package takt.platform.metastore;

import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;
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
  private volatile @Nullable Report idle;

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
              messenger.on(LogTail.class, (from, tail) -> offer(tail));
              new MetastoreService(world, messenger, access, server);
              new SlowLeaderWatch(world.loop(), messenger, members, index, () -> peer, reporter)
                  .start();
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
    if (running != null && running.isServing()) {
      return "";
    }
    Report waiting = idle;
    return waiting != null && waiting.phase() == Phase.UNWRITABLE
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
    repeat(world.strand("redial"), 1_000, GuardedPeer::redialIfStuck);
    repeat(world.strand("audit"), 500, GuardedPeer::audit);
    while (true) {
      awaitRoom();
      try {
        runOneServer();
      } catch (QuorumPeerConfig.ConfigException | AdminServerException e) {
        throw new SetupException("ZooKeeper refuses " + access.metastore() + ": " + e, e);
      }
      Thread.sleep(ROOM_GAP_MS);
    }
  }

  private void runOneServer()
      throws IOException,
          InterruptedException,
          QuorumPeerConfig.ConfigException,
          AdminServerException {
    JoinPermission permission = new JoinPermission(index, members.size(), gone, inquiry);
    QuorumPeerConfig config = ServerSettings.apply(access, index, listen, data);
    if (!isReadable()) {
      awaitOthers(permission);
      setAside();
      return;
    }
    LOG.info(
        "{} listens on {}, and asks the others how far they are", MemberStatus.id(index), listen);
    DataFolder folder = new DataFolder(data.toFile());
    ServiceUtils.setSystemExitProcedure(
        code ->
            (folder.hasFailed() ? ServiceUtils.LOG_ONLY : ServiceUtils.SYSTEM_EXIT).accept(code));
    GuardedPeer server =
        new GuardedPeer(
            permission, new MemberLogin(access.secret()), access.settings().root(), dir, folder);
    peer = server;
    var cause = CompletableFuture.anyOf(folder.failure(), server.strayed(), server.offered());
    var stopped = cause.thenRunAsync(() -> stop(server, folder), reporter);
    new QuorumPeerMain() {
      @Override
      protected QuorumPeer getQuorumPeer() {
        return server;
      }
    }.runFromConfig(config);
    if (!cause.isDone()) {
      throw new IllegalStateException("ZooKeeper's server has stopped");
    }
    stopped.join();
    server.shutdown(); // Its thread may have opened a port while it was being stopped.
    if (server.strayed().isDone()) {
      setAside();
    } else if (server.offered().isDone()) {
      add(server.offered().join());
    }
  }

  private void stop(GuardedPeer server, DataFolder folder) {
    if (folder.hasFailed()) {
      becomeUnwritable();
      String cause = folder.failure().join().toString();
      LOG.error("Cannot use {} ({}); leaving the metastore until it can", data, cause);
    }
    peer = null;
    server.shutdown();
  }

  private void offer(LogTail tail) {
    reporter.execute(
        () -> {
          GuardedPeer running = peer;
          if (running != null && running.isLoaded()) {
            running.offer(tail);
          }
        });
  }

  /** If this fails, the writes are offered again. */
  private void add(LogTail tail) {
    try {
      if (tail.addTo(data)) {
        LOG.info("Took {} writes from a member that cannot read its folder", tail.writes().size());
      }
    } catch (IOException e) {
      LOG.warn("Cannot add another member's last writes to {}: {}", data, e.toString());
    }
  }

  private void awaitRoom() throws IOException, InterruptedException {
    Path probe = dir.resolve("probe");
    for (boolean told = false; ; told = true) {
      try {
        Files.write(probe, new byte[ROOM_BYTES]);
        PrivateFiles.sync(probe);
        idle = null;
        return;
      } catch (IOException e) {
        becomeUnwritable();
        if (!told) {
          purgeIfReadable();
          LOG.error("Waiting for room on the disk of {}: {}", dir, e.toString());
        }
      } finally {
        Files.deleteIfExists(probe);
      }
      Thread.sleep(ROOM_GAP_MS);
    }
  }

  /** A folder that cannot be read may need its older snapshots to be repaired. */
  private void purgeIfReadable() {
    try {
      DataFolder.check(data);
      DataFolder.purge(data.toFile());
    } catch (IOException | RuntimeException e) {
      LOG.debug("Leaving the old snapshots in {}", data, e);
    }
  }

  private boolean isReadable() {
    try {
      DataFolder.checkOrMend(data);
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.error("Cannot read {} ({}); waiting for another member to copy from", data, e.toString());
      return false;
    }
  }

  /** Returns once this member can do without a folder that it cannot read. */
  private void awaitOthers(JoinPermission permission) throws IOException, InterruptedException {
    Report own = idleReport(Phase.UNREADABLE, Remains.of(data, access.settings().root()));
    idle = own;
    for (Census census = permission.census(own);
        permission.floorOrPause(census).isEmpty();
        census = permission.census(own)) {
      permission.offerTail(census, data.resolve(DataFolder.FILES));
    }
  }

  /** Begins with an empty folder. The old one may yet be of use, and stays until the next time. */
  private void setAside() throws IOException {
    Path aside = dir.resolve("set-aside");
    if (Files.exists(aside)) {
      PathUtils.deleteDirectory(aside);
    }
    Path files = data.resolve(DataFolder.FILES);
    try {
      Files.move(files, aside, StandardCopyOption.ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException e) {
      PathUtils.copyDirectory(files, aside); // The data is on a volume of its own.
      PathUtils.deleteDirectory(files);
    }
    PrivateFiles.sync(data);
    LOG.warn("Moved the files of {} to {}, and will copy the leader's", data, aside);
  }

  private Report idleReport(Phase phase, Remains known) {
    long pid = ProcessHandle.current().pid();
    return new Report(phase, known.progress(), 0, known.origin(), pid, "" + dir);
  }

  private void becomeUnwritable() {
    idle = idleReport(Phase.UNWRITABLE, Remains.NONE);
  }

  /** A member that is still reading its disk says nothing, since it does not yet know. */
  private void answer(Messenger messenger, Messenger.Route from, Question question) {
    reporter.execute(
        () -> {
          GuardedPeer running = peer;
          Report waiting = idle;
          Report report;
          long digest = 0;
          if (running != null && running.isLoaded()) {
            report = running.report();
            digest = running.digestAt(question.zxid());
          } else if (waiting != null) {
            report = waiting;
          } else {
            world.loop().schedule(50, () -> answer(messenger, from, question));
            return;
          }
          DiskSpace space =
              new DiskSpace(dir.toFile().getUsableSpace(), dir.toFile().getTotalSpace());
          Answer answer =
              new Answer(question.number(), report, space, digest, MemberStatus.id(index));
          world.loop().execute(() -> messenger.send(from, answer));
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
}
