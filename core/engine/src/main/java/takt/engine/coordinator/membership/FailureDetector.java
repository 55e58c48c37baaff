package takt.engine.coordinator.membership;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import takt.base.Grid;
import takt.base.Messenger;
import takt.base.Roster;
import takt.engine.coordinator.LedJob;
import takt.engine.coordinator.Reign;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;

/**
 * Decides whether a suspected worker is lost, by pinging it in rounds. A wrong verdict costs only
 * time, so it decides quickly. A round does not count if the worker shows that its loop is at work.
 * It allows more rounds after it has been wrong about other workers, while a job's code is cold, if
 * the worker's jobs can wait, and when most workers are silent, since the fault may then be this
 * coordinator's.
 */
final class FailureDetector {
  /** Reports that a worker is silent to its peers, although it may answer the coordinator. */
  private static final class Accusation {
    final Set<Integer> reporters = new TreeSet<>();
    final long firstMs;
    final boolean canWait;
    long lastMs;

    /** Whether a reporter gets nothing at all from it, which no crowded link explains. */
    boolean isCut;

    Accusation(long nowMs, boolean canWait) {
      this.canWait = canWait;
      firstMs = nowMs;
    }
  }

  /** The pings to a worker that is in doubt, until it answers one. */
  private static final class Inquiry {
    /** As it was when the doubt began, so that a worker gains nothing by the lag that it causes. */
    final boolean canWait;

    int rounds;

    /** The rounds up to its last sign of work. */
    int excused;

    Inquiry(boolean canWait) {
      this.canWait = canWait;
    }

    /** Whether the silence is too long for chance, and no load accounts for it. */
    boolean isUnexplained() {
      return !canWait && rounds - excused >= FailureTuning.ACCUSED_ROUNDS;
    }
  }

  private final Reign reign;
  private final Collection<? extends LedJob> jobs;
  private final Supplier<Roster> latestRoster;
  private final Scope scope;
  private final BiConsumer<Integer, String> markDown;
  private final Map<Integer, Inquiry> inquiries = new TreeMap<>();

  /** The number of the first ping that each worker has not answered. */
  private final Map<Integer, Long> owed = new HashMap<>();

  private final Set<Integer> throughPeers = new TreeSet<>();
  private final Map<Integer, Long> nextPeerCheckMs = new HashMap<>();
  private final Map<Integer, Accusation> accusations = new TreeMap<>();
  private final Map<Integer, Long> evictedAtMs = new HashMap<>();
  private final Probations probations = new Probations();

  /** Those that are down and have missed pings. Their probation starts with their next answer. */
  private final Set<Integer> lapsed = new TreeSet<>();

  /** Those on probation that were marked down although they answered. */
  private final Set<Integer> quarantined = new TreeSet<>();

  /** By seat, how often a worker was lately found dead and came back at once. */
  private final Map<Integer, Integer> wrongVerdicts = new TreeMap<>();

  /**
   * The workers that were party to the last accusations. One that is party to the next too is
   * probably the cause.
   */
  private Set<Integer> spared = Set.of();

  private long pings;

  private long wrongAtMs;
  private boolean ticking;
  private boolean hasCalledTheRoll;

  FailureDetector(
      Reign reign,
      Collection<? extends LedJob> jobs,
      Supplier<Roster> latestRoster,
      BiConsumer<Integer, String> markDown) {
    this.reign = reign;
    this.jobs = jobs;
    this.latestRoster = latestRoster;
    this.markDown = markDown;
    scope = reign.scope();
  }

  void open(int seat) {
    if (!inquiries.containsKey(seat)) {
      ping(seat, false);
    }
    doubt(seat);
  }

  /**
   * Pings a worker through its peers, to find out whether they can reach it. Does nothing if that
   * was done lately.
   */
  void doubtPeers(int seat) {
    if (!inquiries.containsKey(seat)
        && scope.millis() >= nextPeerCheckMs.getOrDefault(seat, Long.MIN_VALUE)) {
      nextPeerCheckMs.put(seat, scope.millis() + FailureTuning.PEER_CHECK_MS);
      throughPeers.add(seat);
      doubt(seat);
    }
  }

  /** Starts to ping a worker with the next round. */
  void doubt(int seat) {
    inquiries.computeIfAbsent(seat, unused -> new Inquiry(canWaitFor(seat)));
    owed.putIfAbsent(seat, pings + 1);
    if (!ticking) {
      ticking = true;
      scope.after(FailureTuning.PING_ROUND_MS, this::tick);
    }
  }

  /**
   * Clears a worker once a heartbeat echoes a recent ping. A heartbeat alone shows that it can
   * send, and not that it can receive.
   */
  void heard(int seat, Heartbeat heartbeat) {
    if (heartbeat.epoch() == reign.epoch()
        && heartbeat.ping() >= owed.getOrDefault(seat, Long.MAX_VALUE)) {
      endInquiry(seat);
      Long evictedMs = evictedAtMs.remove(seat);
      if (evictedMs != null && scope.millis() - evictedMs < FailureTuning.WRONG_IF_BACK_MS) {
        wrongVerdicts.merge(seat, 1, Integer::sum);
        wrongAtMs = scope.millis();
      }
      if (lapsed.remove(seat)) {
        probations.restart(seat, scope.millis());
      }
    }
  }

  /**
   * Hears that a worker's loop is too busy to answer, which explains its silence so far, also to
   * its peers. That has a limit, since an endless loop is busy too.
   */
  void isAtWork(int seat) {
    Inquiry inquiry = inquiries.get(seat);
    if (inquiry != null && inquiry.rounds <= FailureTuning.MOST_BUSY_ROUNDS) {
      inquiry.excused = inquiry.rounds;
      accusations.remove(seat);
    }
  }

  /** Another process has taken a worker's place. */
  void close(int seat) {
    endInquiry(seat);
    evictedAtMs.remove(seat);
    quarantined.remove(seat);
    probations.lift(seat);
  }

  private void endInquiry(int seat) {
    owed.remove(seat);
    throughPeers.remove(seat);
    inquiries.remove(seat);
  }

  /**
   * Hears that a reporter cannot reach a worker. A worker that is cut off from its peers accuses
   * them just as they accuse it. So only one is marked down at a time: the one that is party to
   * most accusations.
   */
  void accused(int seat, int reporter, long quietMs) {
    long nowMs = scope.millis();
    accusations.values().removeIf(old -> nowMs - old.lastMs > FailureTuning.ACCUSATION_LAPSES_MS);
    Inquiry inquiry = inquiries.get(seat);
    Accusation accusation =
        accusations.computeIfAbsent(
            seat, s -> new Accusation(nowMs, inquiry != null && inquiry.canWait));
    accusation.isCut |= quietMs >= FailureTuning.ACCUSED_MS;
    accusation.reporters.add(reporter);
    accusation.lastMs = nowMs;
    boolean anyUnanswered =
        inquiries.keySet().stream().anyMatch(each -> !isDown(each) && hasMissedAPing(each));
    if (nowMs - accusation.firstMs >= accusedMs(seat, accusation) && !anyUnanswered) {
      List<Integer> suspects = new ArrayList<>(accusations.keySet());
      accusations.values().forEach(each -> suspects.addAll(each.reporters));
      int worst =
          Collections.max(
              suspects, Comparator.comparingLong(this::blame).thenComparing(spared::contains));
      boolean replacesLast = peersOf(worst).length < 2 && pardonRivalOf(worst);
      spared = Set.copyOf(suspects);
      accusations.clear();
      String why = "its peers cannot reach it";
      if (peersOf(worst).length >= 2 || replacesLast) {
        quarantine(worst, FailureTuning.QUARANTINE_MS, why);
      } else {
        // With only two workers this is a guess, so there is no quarantine that could keep the
        // healthy one out once a third is up.
        awaitEcho(worst);
        markDown.accept(worst, why);
      }
    }
  }

  /**
   * Ends the quarantine of a worker that the last accusations put out in place of this one, and
   * says whether there was one. The accusations went on without it, so that choice was wrong. It is
   * pinged so that it returns before this one can claim to be needed.
   */
  private boolean pardonRivalOf(int seat) {
    if (!spared.contains(seat)) {
      return false;
    }
    List<Integer> rivals =
        spared.stream().filter(this::isDown).filter(quarantined::contains).sorted().toList();
    for (int rival : rivals) {
      quarantined.remove(rival);
      probations.lift(rival);
      ping(rival, false);
    }
    return !rivals.isEmpty();
  }

  /**
   * How long accusations must last. Patience adds to it and does not multiply it, or this wait
   * alone would use up the 10 s that a job has to catch up.
   */
  private long accusedMs(int seat, Accusation accusation) {
    return FailureTuning.ACCUSED_MS
        + FailureTuning.PING_ROUND_MS
            * FailureTuning.ACCUSED_ROUNDS
            * (patience(seat, accusation.canWait || !accusation.isCut) - 1);
  }

  /**
   * The factor on the number of pings. It rises with wrong verdicts and with cold jobs, since a
   * healthy worker can stall for seconds while it compiles: the slowest of many workers, or one
   * that starts many jobs at once.
   */
  private int patience(int seat, boolean canWait) {
    int cold = (int) jobs.stream().filter(LedJob::isCold).limit(FailureTuning.MAX_PATIENCE).count();
    int forCold =
        cold == 0 ? 1 : cold + (latestRoster.get().members().size() - 1) / Grid.DIRECT_LIMIT;
    int forLoad = Math.max(forCold, canWait ? FailureTuning.BUSY_PATIENCE : 1);
    return Math.min(FailureTuning.MAX_PATIENCE, Math.max(1 + sharedPauses(seat), forLoad));
  }

  /**
   * The wrong verdicts that speak for a worker. Those about others point to a cause that all share.
   * Its own only show that it keeps pausing, unless the cluster cannot do without it.
   */
  private int sharedPauses(int seat) {
    if (scope.millis() - wrongAtMs > FailureTuning.FORGIVE_MS) {
      wrongVerdicts.clear();
    }
    return wrongVerdicts.entrySet().stream()
        .filter(each -> each.getKey() != seat || isNeeded(seat))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  /** Marks a worker down although it answers, with a probation of at least this length. */
  void quarantine(int seat, long leastMs, String why) {
    probations.begin(seat, leastMs, scope.millis());
    quarantined.add(seat);
    awaitEcho(seat);
    markDown.accept(seat, why);
  }

  /** Has a worker answer a new ping before it may return. */
  void awaitEcho(int seat) {
    owed.put(seat, pings + 1);
  }

  /**
   * Whether a worker that is down, and has just sent a heartbeat, may come back. It is pinged
   * through a peer, since one that only the coordinator reaches would stall the jobs again.
   */
  boolean mayReturn(int seat) {
    int[] peers = peersOf(seat);
    boolean needed = isNeeded(seat);
    if (owed.containsKey(seat)) {
      ping(seat, true);
      if (needed) {
        // Pings the others too. Stalled jobs get no plans, so nothing else would show that this
        // coordinator's messages do not get through.
        Arrays.stream(peers).forEach(this::doubt);
      }
      return false;
    }
    boolean isQuarantined = quarantined.contains(seat);
    if (probations.holds(seat, scope.millis())
        && (isQuarantined || sharedPauses(seat) == 0)
        && !needed
        && !isAnyBlockMissing()) {
      throughPeers.add(seat);
      doubt(seat);
      return false;
    }
    if (quarantined.remove(seat) && spared.size() == 2 && spared.contains(seat)) {
      // A peer reaches this one, so the one that it lost a tie to may be the one that is cut off.
      Arrays.stream(peers).filter(spared::contains).forEach(this::doubtPeers);
    }
    return true;
  }

  /** With too few workers to store a block, no job can commit without this one anyway. */
  private boolean isNeeded(int seat) {
    return peersOf(seat).length < Math.min(2, latestRoster.get().copies());
  }

  /**
   * Whether any node waits for a block. A quarantined worker may have it, and waiting would cost
   * more than taking that worker back.
   */
  private boolean isAnyBlockMissing() {
    Roster roster = latestRoster.get();
    return !reign.context().blocks().missing().isEmpty()
        || Arrays.stream(roster.seats(Roster.Standing::answers))
            .mapToObj(seat -> reign.context().heartbeatTable().of(roster.member(seat)))
            .anyMatch(heartbeat -> heartbeat != null && !heartbeat.missingBlocks().isEmpty());
  }

  private void ping(int seat, boolean throughPeer) {
    Roster roster = latestRoster.get();
    int[] peers = throughPeer ? peersOf(seat) : new int[0];
    // With only one other worker up the ping goes directly, since that one may be the one that is
    // cut off.
    String via =
        peers.length < 2
            ? null
            : roster.member(peers[scope.world().random().nextInt(peers.length)]).address();
    owed.putIfAbsent(seat, ++pings);
    reign
        .context()
        .messenger()
        .send(
            new Messenger.Route(roster.member(seat).address(), via),
            new Control.Ping(reign.epoch(), pings));
  }

  private int[] peersOf(int seat) {
    return Arrays.stream(latestRoster.get().seats(s -> s == Roster.Standing.UP))
        .filter(other -> other != seat)
        .toArray();
  }

  /** How many workers this coordinator can talk with. */
  int inReach() {
    return (int)
        Arrays.stream(latestRoster.get().seats(Roster.Standing::answers))
            .filter(seat -> !seemsSilent(seat))
            .count();
  }

  private long blame(int seat) {
    long accuses =
        accusations.values().stream().filter(other -> other.reporters.contains(seat)).count();
    Accusation against = accusations.get(seat);
    return (against == null ? 0 : against.reporters.size()) + accuses;
  }

  private void tick() {
    inquiries.values().forEach(inquiry -> inquiry.rounds++);
    boolean mostSilent = 2 * inReach() < latestRoster.get().seats(Roster.Standing::answers).length;
    new TreeMap<>(inquiries).forEach((seat, inquiry) -> judge(seat, inquiry, mostSilent));
    maybeCallTheRoll();
    inquiries.keySet().forEach(seat -> ping(seat, throughPeers.contains(seat)));
    ticking = !inquiries.isEmpty();
    if (ticking) {
      scope.after(FailureTuning.PING_ROUND_MS, this::tick);
    }
  }

  /**
   * Workers that fall silent together share a cause, which may have struck others that nobody waits
   * for yet. So all are pinged, once, or each recovery would only come upon the next.
   */
  private void maybeCallTheRoll() {
    long silent =
        inquiries.entrySet().stream()
            .filter(each -> !isDown(each.getKey()) && each.getValue().isUnexplained())
            .count();
    if (silent > 1 && !hasCalledTheRoll) {
      Arrays.stream(latestRoster.get().seats(Roster.Standing::answers)).forEach(this::doubt);
    }
    hasCalledTheRoll = silent > (hasCalledTheRoll ? 0 : 1);
  }

  private void judge(int seat, Inquiry inquiry, boolean mostSilent) {
    if (isDown(seat)) {
      if (inquiry.rounds >= FailureTuning.ACCUSED_ROUNDS) {
        inquiries.remove(seat);
        lapsed.add(seat);
      }
    } else if (inquiry.rounds - inquiry.excused >= roundsFor(seat, inquiry, mostSilent)) {
      inquiries.remove(seat);
      evictedAtMs.put(seat, scope.millis());
      lapsed.add(seat);
      probations.begin(seat, FailureTuning.PROBATION_MS, scope.millis());
      markDown.accept(seat, "it does not answer");
    }
  }

  private int roundsFor(int seat, Inquiry inquiry, boolean mostSilent) {
    Accusation accusation = accusations.get(seat);
    boolean accused =
        accusation != null
            && scope.millis() - accusation.lastMs <= FailureTuning.ACCUSATION_LAPSES_MS;
    int patience = patience(seat, inquiry.canWait);
    // The first rounds overlap with the peers' own asks, so a patient inquiry gets that many more.
    int accusedRounds = FailureTuning.ACCUSED_ROUNDS * (patience == 1 ? 1 : patience + 1);
    int leastRounds =
        Math.max(
            mostSilent ? FailureTuning.MOST_SILENT_ROUNDS : 0,
            isCovered(seat) ? FailureTuning.COVERED_ROUNDS : 0);
    return Math.max(leastRounds, accused ? accusedRounds : patience * FailureTuning.SILENT_ROUNDS);
  }

  /** Whether each job that needs a worker is on time through a partner that answers. */
  private boolean isCovered(int seat) {
    int[] standIns =
        jobs.stream()
            .filter(job -> job.mayNeed(seat))
            .mapToInt(job -> job.standInFor(seat))
            .toArray();
    return standIns.length > 0
        && Arrays.stream(standIns).allMatch(other -> other >= 0 && !hasMissedAPing(other));
  }

  private boolean isDown(int seat) {
    return !latestRoster.get().member(seat).standing().answers();
  }

  private boolean hasMissedAPing(int seat) {
    Inquiry inquiry = inquiries.get(seat);
    return inquiry != null && inquiry.rounds > 1;
  }

  boolean canWaitFor(int seat) {
    List<? extends LedJob> its = jobs.stream().filter(job -> job.mayNeed(seat)).toList();
    return !its.isEmpty() && its.stream().allMatch(job -> job.canWaitFor(seat));
  }

  /** Whether a worker has not answered a ping, or its heartbeat is overdue. */
  private boolean seemsSilent(int seat) {
    Roster roster = latestRoster.get();
    return hasMissedAPing(seat)
        || reign
            .context()
            .heartbeatTable()
            .isOverdue(roster.member(seat).id(), roster.members().size());
  }
}
