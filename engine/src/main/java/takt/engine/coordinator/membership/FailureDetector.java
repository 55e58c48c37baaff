package takt.engine.coordinator.membership;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import takt.base.Grid;
import takt.base.Messenger;
import takt.base.Roster;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.job.JobSupervisor;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.Control;
import takt.engine.protocol.Heartbeat;

/**
 * Decides whether a suspected worker is lost, by pinging it in rounds. A wrong verdict costs only
 * time, so it decides quickly. It allows more rounds after it has been wrong, while a job's code is
 * cold, for a worker with a backlog, and when most workers are silent, since the fault may then be
 * this coordinator's.
 */
final class FailureDetector {
  /** Reports that a worker is silent to its peers, although it may answer the coordinator. */
  private static final class Accusation {
    final Set<Integer> reporters = new TreeSet<>();
    final long firstMs;
    final boolean wasBusy;
    long lastMs;

    Accusation(long nowMs, boolean wasBusy) {
      this.wasBusy = wasBusy;
      firstMs = nowMs;
    }
  }

  private record Quarantine(long untilMs, long lengthMs) {}

  private final LeaderTerm term;
  private final Scope scope;
  private final BiConsumer<Integer, String> markDown;
  private final Map<Integer, Integer> rounds = new TreeMap<>();

  /** The number of the first ping that each worker has not answered. */
  private final Map<Integer, Long> owed = new HashMap<>();

  /** Those that were {@linkplain #isBusy busy} already when the doubt about them began. */
  private final BitSet busy = new BitSet();

  private final Set<Integer> throughPeers = new TreeSet<>();
  private final Map<Integer, Long> nextPeerCheckMs = new HashMap<>();
  private final Map<Integer, Accusation> accusations = new TreeMap<>();
  private final Map<Integer, Long> evictedAtMs = new HashMap<>();
  private final Map<Integer, Quarantine> quarantines = new HashMap<>();

  /**
   * The workers that were party to the last accusations. One that is party to the next too is
   * probably the cause.
   */
  private Set<Integer> spared = Set.of();

  private long pings;
  private int patience = 1;
  private long wrongAtMs;
  private boolean ticking;

  FailureDetector(LeaderTerm term, BiConsumer<Integer, String> markDown) {
    this.term = term;
    this.markDown = markDown;
    scope = term.scope();
  }

  void open(int seat) {
    if (!rounds.containsKey(seat)) {
      ping(seat, false);
    }
    doubt(seat);
  }

  /**
   * Pings a worker through its peers, to find out whether they can reach it. Does nothing if that
   * was done lately.
   */
  void doubtPeers(int seat) {
    if (!rounds.containsKey(seat)
        && scope.millis() >= nextPeerCheckMs.getOrDefault(seat, Long.MIN_VALUE)) {
      nextPeerCheckMs.put(seat, scope.millis() + FailureTuning.PEER_CHECK_MS);
      throughPeers.add(seat);
      doubt(seat);
    }
  }

  /** Starts to ping a worker with the next round. */
  void doubt(int seat) {
    if (rounds.putIfAbsent(seat, 0) == null) {
      busy.set(seat, isBusy(seat));
    }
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
    if (heartbeat.epoch() == term.epoch()
        && heartbeat.ping() >= owed.getOrDefault(seat, Long.MAX_VALUE)) {
      close(seat);
    }
  }

  /** The worker has answered, or another process has taken its place. */
  void close(int seat) {
    owed.remove(seat);
    throughPeers.remove(seat);
    rounds.remove(seat);
    Long evictedMs = evictedAtMs.remove(seat);
    if (evictedMs != null && scope.millis() - evictedMs < FailureTuning.WRONG_IF_BACK_MS) {
      patience = Math.min(FailureTuning.MAX_PATIENCE, patience + 1);
      wrongAtMs = scope.millis();
    }
  }

  /**
   * Hears that a reporter cannot reach a worker. A worker that is cut off from its peers accuses
   * them just as they accuse it. So only one is marked down at a time: the one that is party to
   * most accusations.
   */
  void accused(int seat, int reporter) {
    long nowMs = scope.millis();
    accusations.values().removeIf(old -> nowMs - old.lastMs > FailureTuning.ACCUSATION_LAPSES_MS);
    Accusation accusation =
        accusations.computeIfAbsent(seat, s -> new Accusation(nowMs, busy.get(seat)));
    accusation.reporters.add(reporter);
    accusation.lastMs = nowMs;
    boolean anyUnanswered = rounds.values().stream().anyMatch(count -> count > 1);
    if (nowMs - accusation.firstMs >= accusedMs(accusation) && !anyUnanswered) {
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
        quarantine(worst, why);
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
        spared.stream()
            .filter(other -> term.roster().member(other).standing() == Roster.Standing.DOWN)
            .filter(quarantines::containsKey)
            .sorted()
            .toList();
    for (int rival : rivals) {
      quarantines.remove(rival);
      ping(rival, false);
    }
    return !rivals.isEmpty();
  }

  /**
   * How long accusations must last. Patience adds to it and does not multiply it, or this wait
   * alone would use up the 10 s that a job has to catch up.
   */
  private long accusedMs(Accusation accusation) {
    return FailureTuning.ACCUSED_MS
        + FailureTuning.PING_ROUND_MS
            * FailureTuning.ACCUSED_ROUNDS
            * (patience(accusation.wasBusy) - 1);
  }

  /**
   * The factor on the number of pings. It rises with wrong verdicts and with cold jobs, since a
   * healthy worker can stall for seconds while it compiles: the slowest of many workers, or one
   * that starts many jobs at once.
   */
  private int patience(boolean isBusy) {
    int cold = (int) term.jobs().stream().filter(JobSupervisor::isCold).count();
    int forCold = cold == 0 ? 1 : cold + (term.roster().members().size() - 1) / Grid.DIRECT_LIMIT;
    int forLoad = Math.max(forCold, isBusy ? FailureTuning.BUSY_PATIENCE : 1);
    return Math.max(patience, Math.min(FailureTuning.MAX_PATIENCE, forLoad));
  }

  /**
   * Marks a worker down although it answers. The time for which it stays down doubles with each
   * repeat.
   */
  void quarantine(int seat, String why) {
    long nowMs = scope.millis();
    Quarantine last = quarantines.get(seat);
    long lengthMs =
        last == null || nowMs - last.untilMs() > FailureTuning.FORGIVE_MS
            ? FailureTuning.QUARANTINE_MS
            : Math.min(FailureTuning.FORGIVE_MS, 2 * last.lengthMs());
    quarantines.put(seat, new Quarantine(nowMs + lengthMs, lengthMs));
    awaitEcho(seat);
    markDown.accept(seat, why);
  }

  /** Makes a worker's quarantine, if it is in one, last this much longer at least. */
  void prolongQuarantine(int seat, long forMs) {
    Quarantine last = quarantines.get(seat);
    if (last != null && term.roster().member(seat).standing() == Roster.Standing.DOWN) {
      long untilMs = Math.max(last.untilMs(), scope.millis() + forMs);
      quarantines.put(seat, new Quarantine(untilMs, last.lengthMs()));
    }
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
    // With too few workers to store a block, no job can commit without this one anyway.
    int[] peers = peersOf(seat);
    boolean needed = peers.length < Math.min(2, term.roster().copies());
    if (owed.containsKey(seat)) {
      ping(seat, true);
      if (needed) {
        // Pings the others too. Stalled jobs get no plans, so nothing else would show that this
        // coordinator's messages do not get through.
        Arrays.stream(peers).forEach(this::doubt);
      }
      return false;
    }
    Quarantine last = quarantines.get(seat);
    boolean returns =
        last == null || scope.millis() >= last.untilMs() || needed || isAnyBlockMissing();
    if (returns && last != null && spared.size() == 2 && spared.contains(seat)) {
      // A peer reaches this one, so the one that it lost a tie to may be the one that is cut off.
      Arrays.stream(peers).filter(spared::contains).forEach(this::doubtPeers);
    }
    return returns;
  }

  /**
   * Whether any node waits for a block. A quarantined worker may have it, and waiting would cost
   * more than taking that worker back.
   */
  private boolean isAnyBlockMissing() {
    Roster roster = term.roster();
    return !term.context().blocks().missing().isEmpty()
        || Arrays.stream(roster.seats(Roster.Standing::answers))
            .mapToObj(seat -> term.context().heartbeatTable().of(roster.member(seat)))
            .anyMatch(heartbeat -> heartbeat != null && !heartbeat.missingBlocks().isEmpty());
  }

  private void ping(int seat, boolean throughPeer) {
    Roster roster = term.roster();
    int[] peers = throughPeer ? peersOf(seat) : new int[0];
    // With only one other worker up the ping goes directly, since that one may be the one that is
    // cut off.
    String via =
        peers.length < 2
            ? null
            : roster.member(peers[scope.world().random().nextInt(peers.length)]).address();
    owed.putIfAbsent(seat, ++pings);
    term.context()
        .messenger()
        .send(
            new Messenger.Route(roster.member(seat).address(), via),
            new Control.Ping(term.epoch(), pings));
  }

  private int[] peersOf(int seat) {
    return Arrays.stream(term.roster().seats(s -> s == Roster.Standing.UP))
        .filter(other -> other != seat)
        .toArray();
  }

  /** How many workers this coordinator can talk with. */
  int inReach() {
    return (int)
        Arrays.stream(term.roster().seats(Roster.Standing::answers))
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
    if (scope.millis() - wrongAtMs > FailureTuning.FORGIVE_MS) {
      patience = 1;
    }
    Roster roster = term.roster();
    rounds.keySet().removeIf(seat -> !roster.member(seat).standing().answers());
    rounds.replaceAll((seat, count) -> count + 1);
    boolean mostSilent = 2 * inReach() < roster.seats(Roster.Standing::answers).length;
    List<Integer> lost =
        rounds.entrySet().stream()
            .filter(entry -> entry.getValue() >= roundsFor(entry.getKey(), mostSilent))
            .map(Map.Entry::getKey)
            .toList();
    for (int seat : lost) {
      rounds.remove(seat);
      evictedAtMs.put(seat, scope.millis());
      markDown.accept(seat, "it does not answer");
    }
    rounds.keySet().forEach(seat -> ping(seat, throughPeers.contains(seat)));
    ticking = !rounds.isEmpty();
    if (ticking) {
      scope.after(FailureTuning.PING_ROUND_MS, this::tick);
    }
  }

  private int roundsFor(int seat, boolean mostSilent) {
    Accusation accusation = accusations.get(seat);
    boolean accused =
        accusation != null
            && scope.millis() - accusation.lastMs <= FailureTuning.ACCUSATION_LAPSES_MS;
    int patience = patience(busy.get(seat));
    // The first rounds overlap with the peers' own asks, so a patient inquiry gets that many more.
    int accusedRounds = FailureTuning.ACCUSED_ROUNDS * (patience == 1 ? 1 : patience + 1);
    return Math.max(
        mostSilent ? FailureTuning.MOST_SILENT_ROUNDS : 0,
        accused ? accusedRounds : patience * FailureTuning.SILENT_ROUNDS);
  }

  /**
   * Whether all of a worker's jobs have a backlog on it. It then gets more patience: running flat
   * out can stall it for seconds, it makes no batch late that would be on time, and a rebuild would
   * cost more than the wait.
   */
  private boolean isBusy(int seat) {
    List<JobSupervisor> jobs = term.jobs().stream().filter(job -> job.mayNeed(seat)).toList();
    return !jobs.isEmpty() && jobs.stream().allMatch(job -> job.hasBacklogOn(seat));
  }

  /** Whether a worker has not answered a ping, or its heartbeat is overdue. */
  private boolean seemsSilent(int seat) {
    Roster roster = term.roster();
    return rounds.getOrDefault(seat, 0) > 1
        || term.context()
            .heartbeatTable()
            .isOverdue(roster.member(seat).id(), roster.members().size());
  }
}
