package takt.platform.metastore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final long ASK_LIMIT_MS = 2_000;
  private static final long ASK_GAP_MS = 100;
  private static final int STUCK_CHECKS = 3;
  private static final long REMINDER_GAP_MS = 10_000;

  private final int self;
  private final int members;
  private final Set<Integer> others;
  private final Set<Integer> gone;
  private final Inquiry inquiry;
  private final Path dir;
  private final DataFolder folder;
  private volatile @Nullable ZKDatabase database;
  private volatile boolean loaded;
  private volatile boolean joining;
  private volatile boolean caughtUp;
  private volatile @Nullable Election election;
  private int checksWhileElecting;

  GuardedPeer(
      int self, int members, Set<Integer> gone, Inquiry inquiry, Path dir, DataFolder folder)
      throws SaslException {
    this.self = self;
    this.members = members;
    this.gone = gone;
    this.inquiry = inquiry;
    this.dir = dir;
    this.folder = folder;
    others = others(self, members);
  }

  static Set<Integer> others(int self, int members) {
    return IntStream.range(0, members).filter(i -> i != self).boxed().collect(Collectors.toSet());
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
    while (true) {
      MemberProgress floor = caughtUp ? MemberProgress.NONE : awaitFloor();
      if (election == null) {
        election = super.createElectionAlgorithm(algorithm);
        joining = true;
      }
      Vote vote = election.lookForLeader();
      if (vote == null || caughtUp || progressOf((int) vote.getId() - 1).reaches(floor)) {
        return vote;
      }
      LOG.warn(
          "Refusing {} as leader: it may lack {}", MemberStatus.id((int) vote.getId() - 1), floor);
      setPeerState(ServerState.LOOKING);
    }
  }

  private MemberProgress progressOf(int member) {
    Report report =
        member == self ? report() : inquiry.ask(Set.of(member), ASK_LIMIT_MS).get(member);
    return report == null ? new MemberProgress(-1, -1) : report.progress();
  }

  private MemberProgress awaitFloor() throws InterruptedException {
    long reminderNanos = System.nanoTime() + REMINDER_GAP_MS * 1_000_000;
    while (isRunning()) {
      Map<Integer, Report> reports = new TreeMap<>(inquiry.ask(others, ASK_LIMIT_MS));
      reports.values().removeIf(report -> report.phase() == Phase.UNWRITABLE);
      reports.put(self, report());
      Optional<Floor> floor = Floor.of(self, members, reports, gone);
      if (floor.isPresent()) {
        LOG.info("Joining a leader that has at least {}", floor.get().progress());
        promise(floor.get().acceptedEpoch());
        return floor.get().progress();
      }
      if (System.nanoTime() - reminderNanos > 0) {
        reminderNanos += REMINDER_GAP_MS * 1_000_000;
        List<Integer> silent = others.stream().filter(i -> !reports.containsKey(i)).toList();
        LOG.warn(
            "Waiting for members {}: this one cannot tell whether its disk is current. Start them, or make room on their disks."
                + " If one is lost for good, start an empty one at its address,"
                + " or restart this member with --without INDEX",
            silent);
      }
      Thread.sleep(ASK_GAP_MS);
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
    boolean wasServing = getZabState() == ZabState.BROADCAST;
    super.setZabState(state);
    if (state == ZabState.BROADCAST) {
      caughtUp = true;
      LOG.info(leader != null ? "Leading the metastore" : "Caught up, and following the leader");
    } else if (wasServing) {
      LOG.info("Lost the quorum; electing a leader");
    }
  }

  @Override
  public void setTxnFactory(FileTxnSnapLog plain) {
    super.setTxnFactory(folder);
  }

  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    folder.write(() -> super.setCurrentEpoch(epoch));
    folder.syncNames();
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    folder.write(() -> super.setAcceptedEpoch(epoch));
    folder.syncNames();
  }

  /** Kept for reports, since {@link #getLastLoggedZxid} may load the database a second time. */
  @Override
  public void setZKDatabase(ZKDatabase database) {
    super.setZKDatabase(database);
    this.database = database;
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
      boolean serving = getZabState() == ZabState.BROADCAST;
      // The epoch is read first: ZooKeeper raises it only after it has the history that goes with
      // it.
      long epoch = getCurrentEpoch();
      long zxid = database == null ? 0 : Math.max(0, database.getDataTreeLastProcessedZxid());
      zxid =
          Math.max(
              zxid,
              (serving && leading != null) ? leading.getLastProposed() : folder.lastAppended());
      Phase phase;
      if (serving) {
        phase = leading != null ? Phase.LEADING : Phase.FOLLOWING;
      } else if (caughtUp) {
        phase = Phase.ELECTING;
      } else {
        phase = joining ? Phase.JOINING : Phase.WAITING;
      }
      long pid = ProcessHandle.current().pid();
      return new Report(
          phase, new MemberProgress(epoch, zxid), getAcceptedEpoch(), pid, dir.toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
