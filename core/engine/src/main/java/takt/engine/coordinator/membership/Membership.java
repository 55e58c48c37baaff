package takt.engine.coordinator.membership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.Grid;
import takt.base.MessageCodec;
import takt.base.Metastore;
import takt.base.Protocol;
import takt.base.Roster;
import takt.base.Roster.Member;
import takt.base.Roster.Standing;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.LedJob;
import takt.engine.coordinator.Reign;
import takt.engine.meta.LeaseRecord;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.policy.Intervals;
import takt.engine.policy.StragglerTuning;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;
import takt.store.placement.BlockPlacement;

/**
 * Keeps the roster: admits workers, marks them down, and removes those that leave. A change takes
 * effect once it is stored.
 */
public final class Membership {
  private final Reign reign;
  private final Collection<? extends LedJob> jobs;
  private final Scope scope;
  private final HeartbeatTable heartbeatTable;
  private final Runnable onChange;
  private final FailureDetector failureDetector;
  private final DiskStalls diskStalls = new DiskStalls();
  private final Retirements retirements;
  private final ClusterLevel level;
  private final List<Member> wanted;
  private final Map<String, Integer> seats = new HashMap<>();
  private final Map<Integer, Long> arrivalsMs = new HashMap<>();
  private final BitSet retiring = new BitSet();
  private final BitSet unannounced = new BitSet();
  private final Set<String> told = new HashSet<>();

  private Roster roster;
  private Control.RosterIs announcement;
  private int storedVersion;
  private long changedAtMs;
  private long arrivedAtMs;
  private boolean writing;

  public Membership(
      Reign reign,
      Collection<? extends LedJob> jobs,
      Metastore.@Nullable Found stored,
      Runnable onChange) {
    this.reign = reign;
    this.jobs = jobs;
    this.onChange = onChange;
    scope = reign.scope();
    heartbeatTable = reign.context().heartbeatTable();
    failureDetector = new FailureDetector(reign, jobs, this::roster, this::markDown);
    roster =
        stored == null
            ? new Roster(
                0,
                reign.context().config().copies(),
                List.of(),
                new BitSet(),
                new BitSet(),
                Protocol.VERSION)
            : MetastorePaths.ROSTER_FORMAT.decode(stored.data());
    storedVersion = stored == null ? Metastore.NO_VERSION : stored.version();
    announcement = announcement();
    wanted = new ArrayList<>(roster.members());
    IntStream.range(0, wanted.size()).forEach(seat -> seats.put(wanted.get(seat).id(), seat));
    IntStream.range(0, wanted.size()).filter(roster::isRetiring).forEach(retiring::set);
    retirements =
        new Retirements(
            reign, jobs, Collections.unmodifiableList(wanted), retiring, new RosterKeeper());
    level =
        new ClusterLevel(
            reign, roster.level(), Collections.unmodifiableList(wanted), () -> storeIn(0));
    changedAtMs = scope.millis();
    arrivedAtMs = changedAtMs;
  }

  /** Passes on the heartbeats that came lately, while this coordinator stood by. */
  public void begin(Consumer<Heartbeat> hear) {
    IntStream.of(roster.seats(s -> s == Standing.DOWN)).forEach(failureDetector::awaitEcho);
    reign.context().blocks().use(roster);
    prepareAnnouncement();
    announce();
    heartbeatTable
        .all()
        .forEach(
            (id, heartbeat) -> {
              if (heartbeatTable.silentMs(id) <= Heartbeat.intervalMs(wanted.size())) {
                hear.accept(heartbeat);
              }
            });
    scope.every(Intervals.REVIEW_MS, this::watch);
    level.review();
  }

  public ClusterLevel level() {
    return level;
  }

  public Roster roster() {
    return roster;
  }

  /** See {@link LeaseRecord#reach}. */
  public int reach() {
    int inReach = failureDetector.inReach();
    return 2 * inReach >= roster.seats(s -> s != Standing.GONE).length ? LeaseRecord.MOST : inReach;
  }

  /**
   * How many workers that are down may be about to start: none unless another has come up, or the
   * term has begun, within this time. One that has just come and gone is not among them.
   */
  public int mayArrive(long withinMs) {
    long sinceMs = scope.millis() - withinMs;
    return arrivedAtMs <= sinceMs
        ? 0
        : (int)
            IntStream.of(roster.seats(s -> s == Standing.DOWN))
                .filter(seat -> arrivalsMs.getOrDefault(seat, Long.MIN_VALUE) < sinceMs)
                .count();
  }

  public boolean hasArrivedWithin(int seat, long ms) {
    return arrivalsMs.getOrDefault(seat, Long.MIN_VALUE) > scope.millis() - ms;
  }

  /** How long the roster has stood as it is. */
  private long quietMs() {
    return writing ? 0 : scope.millis() - changedAtMs;
  }

  /**
   * Takes a heartbeat, and gives the worker's seat if the stored roster has this very process as
   * answering; else -1.
   */
  public int heard(Heartbeat heartbeat) {
    Member self = heartbeat.self().with(Standing.UP);
    Integer seat = seats.get(self.id());
    level.heard(self.address(), heartbeat.protocol());
    if (heartbeat.protocol() < level.wanted()) {
      refuseOldRelease(self, seat);
      return -1;
    }
    if (seat == null) {
      admit(self);
      return -1;
    }
    Member known = wanted.get(seat);
    if (known.incarnation() != self.incarnation() && !seatChoice().fits(seat, self)) {
      turnAway(self);
      return -1;
    }
    failureDetector.heard(seat, heartbeat);
    diskStalls.heard(self.id(), heartbeat.disk().stalledMs(), scope.millis());
    if (known.incarnation() != self.incarnation()) {
      failureDetector.close(seat);
      set(seat, self.with(whenWell(seat)), "has started");
    } else if (heartbeat.isStopping()) {
      maybeLetStop(seat);
    } else if (known.standing() == Standing.DOWN
        && heartbeat.disk().stalledMs() < FailureTuning.DISK_WELL_MS
        && isSettled(seat)
        && failureDetector.mayReturn(seat)) {
      set(seat, self.with(whenWell(seat)), "is back");
    } else if (known.standing() == Standing.LEAVING && retirements.hasHandedOver(seat, heartbeat)) {
      set(seat, known.with(Standing.GONE), "has left");
    } else if (heartbeat.disk().stalledMs() > FailureTuning.DISK_STALL_MS
        && helpsToDoWithout(seat)
        && isAloneInStalling(seat, heartbeat.disk().stalledMs())) {
      failureDetector.quarantine(seat, FailureTuning.QUARANTINE_MS, "its disk takes no writes");
    }
    if (heartbeat.epoch() < reign.epoch() || heartbeat.rosterVersion() < roster.version()) {
      reign.context().messenger().send(self.address(), announcement);
      if (quietMs() > FailureTuning.HEARD_WITHIN_MS) {
        doubt(seat);
      }
    }
    if (!heartbeat.missingBlocks().isEmpty() && isSettled(seat) && known.standing().answers()) {
      // It may be the worker that is out of reach, and not the blocks.
      failureDetector.doubtPeers(seat);
    }
    Member stored = seat < roster.members().size() ? roster.member(seat) : null;
    if (stored != null && stored.standing() == Standing.GONE) {
      heartbeat
          .jobs()
          .forEach(
              job ->
                  reign
                      .context()
                      .messenger()
                      .send(self.address(), new Control.Unload(reign.epoch(), job.id())));
    }
    return stored != null
            && stored.incarnation() == self.incarnation()
            && stored.standing().answers()
        ? seat
        : -1;
  }

  /** Whether a worker is to hand its work over, because it retires or its process is stopping. */
  public boolean isLeaving(int seat) {
    Heartbeat heartbeat = heartbeatTable.of(roster.member(seat));
    return roster.member(seat).standing() == Standing.LEAVING
        || (heartbeat != null && heartbeat.isStopping());
  }

  /**
   * Marks a stopping worker down, which is its leave to end, once waiting would spare no job a
   * recovery. Until then pings show it that a leader is at work.
   */
  private void maybeLetStop(int seat) {
    long staying = IntStream.of(roster.seats(Standing::answers)).filter(s -> !isLeaving(s)).count();
    if (staying < BlockPlacement.quorumOf(roster)
        || jobs.stream().noneMatch(job -> job.mayNeed(seat) && !job.standsStill())) {
      markDown(seat, "it has stopped");
    } else {
      doubt(seat);
    }
  }

  public void heard(Control.Busy sign) {
    Integer seat = seats.get(sign.worker());
    if (seat != null && wanted.get(seat).incarnation() == sign.incarnation()) {
      failureDetector.isAtWork(seat);
    }
  }

  public void reported(Control.Suspect report) {
    inquire(report.seat());
    // Reports keep coming until a loss is stored, and must not start a new accusation.
    if (report.silent() && answers(report.seat()) && answers(report.reporterSeat())) {
      failureDetector.accused(report.seat(), report.reporterSeat(), report.quietMs());
    }
  }

  public void inquire(int seat) {
    if (answers(seat)) {
      failureDetector.open(seat);
    }
  }

  /** Pings a worker that sends heartbeats, but has not acted on what it was told a while ago. */
  public void doubt(int seat) {
    if (answers(seat)) {
      failureDetector.doubt(seat);
    }
  }

  /** Quarantines a worker that pauses so often that it should hold no blocks either. */
  public void keepsPausing(int seat) {
    if (answers(seat)) {
      failureDetector.quarantine(seat, StragglerTuning.WINDOW_MS, "it keeps pausing");
    }
  }

  public void linkBroke(String address, boolean refused) {
    for (int seat = 0; seat < wanted.size(); seat++) {
      if (wanted.get(seat).address().equals(address)) {
        if (refused) {
          markDown(seat, "its port is closed");
        } else {
          inquire(seat);
        }
      }
    }
  }

  /** See {@link takt.engine.coordinator.Admin#retire}. */
  public void retire(String worker, boolean forced, CompletableFuture<Void> stored) {
    retirements.retire(worker, forced, stored);
  }

  private Standing whenWell(int seat) {
    return retiring.get(seat) ? Standing.LEAVING : Standing.UP;
  }

  private boolean answers(int seat) {
    return isSettled(seat) && wanted.get(seat).standing().answers();
  }

  private boolean isSettled(int seat) {
    return seat < roster.members().size()
        && roster.member(seat).equals(wanted.get(seat))
        && roster.isRetiring(seat) == retiring.get(seat);
  }

  private void admit(Member member) {
    int seat = seatChoice().seatFor(member).orElse(-1);
    if (seat < 0) {
      turnAway(member);
      return;
    }
    retiring.clear(seat);
    failureDetector.close(seat);
    if (seat == wanted.size()) {
      wanted.add(member);
    }
    seats.remove(wanted.get(seat).id());
    seats.put(member.id(), seat);
    set(seat, member, "joins");
  }

  private SeatChoice seatChoice() {
    return new SeatChoice(wanted, member -> heartbeatTable.silentMs(member.id()));
  }

  private void turnAway(Member member) {
    tellOnce(
        member.id()
            + " cannot join, since the roster is full; retire a worker, or use a shorter --id and --host");
  }

  private void refuseOldRelease(Member member, @Nullable Integer seat) {
    String why = "it runs an earlier release than the rest of the cluster; upgrade it";
    tellOnce(member.id() + " cannot join: " + why);
    if (seat != null && wanted.get(seat).address().equals(member.address())) {
      markDown(seat, why);
    }
  }

  private void tellOnce(String event) {
    if (told.add(event)) {
      reign.context().events().add(ClusterView.Kind.WORKER, "", event);
    }
  }

  private void markDown(int seat, String why) {
    if (wanted.get(seat).standing().answers()) {
      set(seat, wanted.get(seat).with(Standing.DOWN), "is down: " + why);
    }
  }

  /**
   * Whether others can take over from a worker. One that leaves, and has nothing left but the only
   * copies of its blocks, must hand them over itself, as it still can from a full disk.
   */
  private boolean helpsToDoWithout(int seat) {
    Standing standing = wanted.get(seat).standing();
    return standing == Standing.UP
        || (standing == Standing.LEAVING
            && (roster.copies() > 1 || jobs.stream().anyMatch(job -> job.mayNeed(seat))));
  }

  /**
   * Whether at most a third of the disks stall, or only those of this worker's host while two other
   * hosts are up. If more do they share a cause, and doing without one would not help. Workers that
   * leave count only for one another, since they take over from nobody.
   */
  private boolean isAloneInStalling(int seat, long stalledMs) {
    boolean pastCounts =
        stalledMs <= FailureTuning.DISK_EXCUSED_MS || failureDetector.canWaitFor(seat);
    Member own = wanted.get(seat);
    List<Member> compared =
        wanted.stream()
            .filter(
                member -> member.standing() == Standing.UP || member.standing() == own.standing())
            .toList();
    List<Heartbeat> stalling =
        compared.stream()
            .map(heartbeatTable::of)
            .filter(
                h ->
                    h != null
                        && (h.disk().stalledMs() >= FailureTuning.DISK_WELL_MS
                            || (pastCounts
                                && diskStalls.hadTheLike(
                                    h.self().id(), stalledMs, scope.millis()))))
            .toList();
    long otherHostsUp =
        wanted.stream()
            .filter(member -> member.standing() == Standing.UP && !member.host().equals(own.host()))
            .map(Member::host)
            .distinct()
            .count();
    return 3 * stalling.size() <= compared.size()
        || (otherHostsUp >= 2
            && stalling.stream().allMatch(h -> h.self().host().equals(own.host())));
  }

  private void watch() {
    long patienceMs = 2 * Heartbeat.intervalMs(wanted.size()) + 500;
    for (int seat = 0; seat < wanted.size(); seat++) {
      if (heartbeatTable.silentMs(wanted.get(seat).id()) > patienceMs) {
        inquire(seat);
      }
    }
    retirements.maybeWriteOff();
  }

  private void set(int seat, Member member, String what) {
    wanted.set(seat, member);
    retirements.workerChanged();
    if (member.standing() == Standing.GONE) {
      retiring.clear(seat);
    } else if (member.standing() == Standing.UP) {
      arrivedAtMs = scope.millis();
      arrivalsMs.put(seat, arrivedAtMs);
    }
    reign.context().events().add(ClusterView.Kind.WORKER, "", member.id() + " " + what);
    // Each change is sent to every worker, so an arrival waits for others to share its write. A
    // loss is stored at once.
    storeIn(member.standing() == Standing.UP ? Math.min(wanted.size(), 500) : 0);
  }

  private void storeIn(long delayMs) {
    if (!writing) {
      writing = true;
      scope.after(delayMs, this::store);
    }
  }

  private void store() {
    boolean jobsRun = jobs.stream().anyMatch(job -> job.record().state().isActive());
    BitSet spares = new SpareChoice(roster, wanted, heartbeatTable::machineOf, jobsRun).spares();
    Roster next =
        new Roster(
            roster.version() + 1,
            roster.copies(),
            List.copyOf(wanted),
            spares,
            (BitSet) retiring.clone(),
            level.wanted());
    byte[] bytes = MetastorePaths.ROSTER_FORMAT.encode(next);
    Metastore.Change change =
        storedVersion == Metastore.NO_VERSION
            ? new Metastore.Create(MetastorePaths.ROSTER, bytes)
            : new Metastore.Update(MetastorePaths.ROSTER, storedVersion, bytes);
    reign.write(
        List.of(change),
        MetastorePaths.ROSTER,
        bytes,
        () -> {
          storedVersion = Metastore.versionAfter(storedVersion);
          roster = next;
          changedAtMs = scope.millis();
          if (!wanted.equals(next.members())
              || !retiring.equals(next.retiring())
              || level.wanted() != next.level()) {
            // Stores the further changes at once. Workers that fail together are found a moment
            // apart, and one recovery can then serve them all.
            scope.execute(this::store);
          } else {
            writing = false;
          }
          prepareAnnouncement();
          reign.context().blocks().use(roster);
          onChange.run();
          if (wanted.size() <= Grid.DIRECT_LIMIT) {
            announce();
          } else {
            // A message to each of so many workers takes long, so the roster waits to share packets
            // with a recovery's messages.
            scope.after(FailureTuning.ANNOUNCE_WITHIN_MS, this::announce);
          }
        });
  }

  private Control.RosterIs announcement() {
    return new Control.RosterIs(reign.epoch(), roster.version(), MessageCodec.pack(roster));
  }

  /** Sends a worker the latest roster, unless it has been sent already. */
  public void announceTo(int seat) {
    if (unannounced.get(seat)) {
      unannounced.clear(seat);
      reign.context().messenger().send(roster.member(seat).address(), announcement);
    }
  }

  private void announce() {
    unannounced.stream().boxed().toList().forEach(this::announceTo);
  }

  private void prepareAnnouncement() {
    announcement = announcement();
    unannounced.clear();
    IntStream.of(roster.seats(Standing::answers)).forEach(unannounced::set);
  }

  private final class RosterKeeper implements Retirements.Keeper {
    @Override
    public Roster roster() {
      return roster;
    }

    @Override
    public @Nullable Integer seatOf(String worker) {
      return seats.get(worker);
    }

    @Override
    public boolean isSettled(int seat) {
      return Membership.this.isSettled(seat);
    }

    @Override
    public long quietMs() {
      return Membership.this.quietMs();
    }

    @Override
    public void set(int seat, Member member, String what) {
      Membership.this.set(seat, member, what);
    }

    @Override
    public void tellOnce(String event) {
      Membership.this.tellOnce(event);
    }
  }
}
