package takt.platform.metastore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.platform.RealWorld;
import takt.platform.SetupException;
import takt.platform.metastore.Inquiry.Phase;
import takt.platform.metastore.Inquiry.Report;

/**
 * ZooKeeper's server, for a disk that may have forgotten. ZooKeeper believes its disk, so a member
 * restored from an old copy and one that merely lags would elect each other, and erase what the
 * third had confirmed.
 *
 * <p>From its start until it has first caught up with a leader, this member keeps out of elections
 * while it lacks a {@link Floor}, and then refuses every winner below the floor. A winner leads
 * only when a majority has copied its history, so this member counts for nothing before it has
 * caught up.
 */
final class GuardedPeer extends QuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedPeer.class);
  private static final int STUCK_CHECKS = 3;

  /** The others take about a third of this to elect one of themselves. */
  private static final long SITS_OUT_MS = 1_000;

  private final JoinPermission permission;
  private final MemberLogin login;
  private final String root;
  private final CompletableFuture<Void> strayed = new CompletableFuture<>();
  private final CompletableFuture<LogTail> offered = new CompletableFuture<>();
  private final Path dir;
  private final DataFolder folder;
  private final MemberDatabase database;
  private volatile HistoryOrigin lastOrigin = HistoryOrigin.BLANK;
  private volatile boolean loaded;
  private volatile boolean joining;
  private volatile boolean caughtUp;
  private volatile @Nullable Election election;
  private volatile long owedEpoch;
  private volatile boolean hasResigned;
  private int checksWhileElecting;
  private long auditedZxid;

  GuardedPeer(
      JoinPermission permission, MemberLogin login, String root, Path dir, DataFolder folder)
      throws SaslException {
    this.permission = permission;
    this.login = login;
    this.root = root;
    this.dir = dir;
    this.folder = folder;
    database = new MemberDatabase(folder);
    setFollowersLogin();
  }

  /** Completes if this server must be replaced by an empty one; see {@link Census#ownIsStray}. */
  CompletableFuture<Void> strayed() {
    return strayed;
  }

  /** Completes if this server must stop, so that these writes can be added to its folder. */
  CompletableFuture<LogTail> offered() {
    return offered;
  }

  /** May block. */
  void offer(LogTail tail) {
    try {
      if (getPeerState() == ServerState.LOOKING
          && tail.follows(report().progress(), folder.getSnapDir().toPath())) {
        offered.complete(tail);
      }
    } catch (IOException e) {
      LOG.warn("Cannot compare this member's log with another's: {}", e.toString());
    }
  }

  /** ZooKeeper calls this once it has read the disk. The election's port stays shut for now. */
  @Override
  protected Election createElectionAlgorithm(int algorithm) {
    loaded = true;
    return new Election() {
      @Override
      public @Nullable Vote lookForLeader() throws InterruptedException {
        return elect(algorithm);
      }

      @Override
      public void shutdown() {
        if (election != null) {
          election.shutdown();
        }
      }
    };
  }

  private @Nullable Vote elect(int algorithm) throws InterruptedException {
    try {
      database.storeUnlogged();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    promise(owedEpoch);
    if (hasResigned) {
      hasResigned = false;
      Thread.sleep(SITS_OUT_MS);
    }
    while (true) {
      MemberProgress floor = caughtUp ? MemberProgress.NONE : awaitFloor();
      if (election == null) {
        election = super.createElectionAlgorithm(algorithm);
        joining = true;
      }
      Vote vote = election.lookForLeader();
      if (vote == null || caughtUp || mayLead((int) vote.getId() - 1, floor)) {
        return vote;
      }
      LOG.warn(
          "Refusing {} as leader: it may lack {}", MemberStatus.id((int) vote.getId() - 1), floor);
      setPeerState(ServerState.LOOKING);
    }
  }

  private boolean mayLead(int member, MemberProgress floor) {
    Report own = report();
    return (member == permission.self() ? Optional.of(own) : permission.ask(member))
        .filter(winner -> Census.areKin(own, winner) && winner.progress().reaches(floor))
        .isPresent();
  }

  private MemberProgress awaitFloor() throws InterruptedException {
    while (isRunning()) {
      Census census;
      try {
        census = permission.census(report());
      } catch (SetupException e) {
        RealWorld.halt(e); // ZooKeeper would log it, and ask again.
        throw e;
      }
      if (census.ownIsStray()) {
        strayed.complete(null);
      }
      Optional<Floor> floor = permission.floorOrPause(census);
      if (floor.isPresent() && !strayed.isDone()) {
        LOG.info("Joining a leader that has at least {}", floor.get().progress());
        promise(floor.get().acceptedEpoch());
        return floor.get().progress();
      }
    }
    throw new InterruptedException("this server has been shut down");
  }

  /** Renews a promise that the disk may have forgotten, so that no epoch gets two leaders. */
  private void promise(long epoch) {
    try {
      if (epoch > getAcceptedEpoch()) {
        setAcceptedEpoch(epoch);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void setZabState(ZabState state) {
    boolean wasServing = isServing();
    super.setZabState(state);
    if (state == ZabState.BROADCAST) {
      caughtUp = true;
      LOG.info(leader != null ? "Leading the metastore" : "Caught up, and following the leader");
    } else if (wasServing) {
      LOG.info("Lost the quorum; electing a leader");
    }
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog logs) throws IOException {
    return new OpenDoorLeader(this, new LeaderZooKeeperServer(logs, this, getZkDb()), login);
  }

  @Override
  public QuorumCnxManager createCnxnManager() {
    return new OpenDoorElection(this, login);
  }

  /** ZooKeeper would make its own logins here, in place of the {@link MemberLogin}. */
  @Override
  public void initialize() {}

  /** ZooKeeper has no setting or hook for a follower's login, so its field is set. */
  private void setFollowersLogin() {
    try {
      Field following = QuorumPeer.class.getDeclaredField("authLearner");
      following.setAccessible(true);
      following.set(this, login.dialer(() -> getCurrentVote().getId()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the ZooKeeper that Takt was built for", e);
    }
  }

  @Override
  public void setTxnFactory(FileTxnSnapLog plain) {
    super.setTxnFactory(folder);
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    folder.joinEpoch(epoch, () -> super.setCurrentEpoch(epoch));
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    folder.write(() -> super.setAcceptedEpoch(epoch));
    folder.syncNames();
  }

  @Override
  public void setZKDatabase(ZKDatabase plain) {
    super.setZKDatabase(database);
  }

  /** The digest of this member's tree after a recent write, or 0. May block. */
  long digestAt(long zxid) {
    return isServing() ? database.tree().digestAt(zxid) : 0;
  }

  /**
   * Called twice a second, and blocks. Ends this server if its tree differed from the others' at
   * the call before, which they have all had the time to reach.
   */
  void audit() {
    if (isServing() && auditedZxid > 0) {
      TreeAudit audit = permission.audit(auditedZxid);
      if (audit.condemns(permission.self())) {
        folder.condemn();
      }
      audit.answers().values().forEach(answer -> maybeMakeWayFor(answer.report()));
    }
    auditedZxid = isServing() ? database.getDataTreeLastProcessedZxid() : 0;
  }

  /**
   * A member that has promised a later epoch, or whose damaged file says so, can join no earlier.
   */
  private void maybeMakeWayFor(Report other) {
    ZooKeeperServer server = getActiveServer();
    try {
      if (server instanceof LeaderZooKeeperServer
          && other.isShutOutOf(getCurrentEpoch())
          && Census.areKin(report(), other)) {
        LOG.warn(
            "Calling an election, since a member has promised epoch {}", other.acceptedEpoch());
        owedEpoch = other.acceptedEpoch();
        server.getZooKeeperServerListener().notifyStopping("audit", 0);
      }
    } catch (IOException e) {
      LOG.debug("Cannot read the current epoch", e);
    }
  }

  boolean leads() {
    return isServing() && leader != null;
  }

  /**
   * Ends this member's leadership, and keeps it out of the election that follows, which it would
   * win with the longest history. To the others that is a crash and a restart.
   */
  void resign() {
    if (getActiveServer() instanceof LeaderZooKeeperServer server) {
      LOG.warn(
          "Making way for another leader, since this member keeps pausing or its links are slow");
      hasResigned = true;
      server.getZooKeeperServerListener().notifyStopping("resignation", 0);
    }
  }

  boolean isServing() {
    return getZabState() == ZabState.BROADCAST;
  }

  /**
   * Called once a second, and may block. ZooKeeper keeps an election's connections through a cut,
   * and TCP may then retry only a minute after it has healed. So a long election gets new ones.
   */
  void redialIfStuck() {
    checksWhileElecting = getPeerState() == ServerState.LOOKING ? checksWhileElecting + 1 : 0;
    if (checksWhileElecting >= STUCK_CHECKS && election instanceof FastLeaderElection running) {
      checksWhileElecting = 0;
      running.getCnxManager().softHalt();
    }
  }

  boolean isLoaded() {
    return loaded;
  }

  /** May block. The progress includes what is logged and not yet committed. */
  Report report() {
    try {
      Leader leading = leader;
      boolean serving = isServing();
      // The epoch is read first: ZooKeeper raises it only after it has the history that goes with
      // it.
      long epoch = getCurrentEpoch();
      // Not getLastLoggedZxid, which may load the database a second time.
      long zxid = Math.max(0, database.getDataTreeLastProcessedZxid());
      zxid =
          Math.max(
              zxid, (serving && leading != null) ? leading.getLastProposed() : folder.lastStored());
      Phase phase;
      if (serving) {
        phase = leading != null ? Phase.LEADING : Phase.FOLLOWING;
      } else if (caughtUp) {
        phase = Phase.ELECTING;
      } else {
        phase = joining ? Phase.JOINING : Phase.WAITING;
      }
      HistoryOrigin origin = HistoryOrigin.of(database.tree(), root);
      // A follower that takes a snapshot has no tree meanwhile.
      lastOrigin = origin.isBlank() ? lastOrigin : origin;
      long pid = ProcessHandle.current().pid();
      return new Report(
          phase,
          new MemberProgress(epoch, zxid),
          getAcceptedEpoch(),
          lastOrigin,
          pid,
          dir.toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
