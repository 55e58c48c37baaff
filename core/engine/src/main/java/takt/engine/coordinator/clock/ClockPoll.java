package takt.engine.coordinator.clock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import takt.base.Messenger;
import takt.base.Roster;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.CoordinatorContext;
import takt.engine.meta.Coordinators;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.ClockTuning;
import takt.engine.policy.Intervals;
import takt.engine.protocol.ClusterClock;
import takt.engine.protocol.ClusterClock.ClocksAre;
import takt.engine.protocol.ClusterClock.ClocksAsked;
import takt.engine.protocol.Heartbeat;

/**
 * Keeps one machine's wrong clock from becoming the cluster's. A coordinator that has no leader's
 * time takes the one that most nodes agree on, and hears no worker until then, so that no batch
 * closes by another. It goes on asking, since ages count only as far as most machines confirm them.
 */
public final class ClockPoll {
  private static final long NEVER = Long.MAX_VALUE;

  /** A reading as it came, by how far each clock is ahead of this node's monotonic one. */
  private record Answer(long machineMs, OptionalLong clusterMs, long atMs, long roundTripMs) {}

  private final CoordinatorContext context;
  private final Scope scope;
  private final ClusterClock clock;
  private final Consumer<Heartbeat> hear;
  private final long asker;
  private final Map<String, Heartbeat> heldBack = new TreeMap<>();
  private final Map<String, Answer> answers = new HashMap<>();

  /** Of the workers that were asked, by address. No more than the heartbeat table has. */
  private final Map<String, ClockOwner> asked = new HashMap<>();

  /** This coordinator and the others, by address. */
  private Map<String, ClockOwner> coordinators = Map.of();

  /** Whether this coordinator and the stored roster's workers are on more than one host. */
  private boolean spansHosts;

  /** How many workers the stored roster has, or -1 before it is read. */
  private int workers = -1;

  private long firstWorkerAtMs = NEVER;
  private long mostAtMs = NEVER;
  private long allAtMs = NEVER;
  private long stepAtMs = NEVER;
  private long startedAtMs;
  private String told = "";

  public ClockPoll(CoordinatorContext context, Consumer<Heartbeat> hear) {
    this.context = context;
    this.hear = hear;
    scope = context.scope();
    clock = context.clock();
    asker = scope.world().random().nextLong();
    clock.whenSet(
        () -> {
          heldBack.values().forEach(hear);
          heldBack.clear();
        });
  }

  /** Begins, once the metastore is known to be the cluster's. */
  public void start() {
    startedAtMs = scope.millis();
    learnNodes();
    hurry();
  }

  /** Passes a heartbeat on, or holds it back until the clock is set. */
  public void heard(Heartbeat heartbeat) {
    if (clock.isSet()) {
      hear.accept(heartbeat);
    } else if (heldBack.put(heartbeat.self().id(), heartbeat) == null) {
      firstWorkerAtMs = Math.min(firstWorkerAtMs, scope.millis());
      if (heldBack.size() <= ClockTuning.WORKERS_ASKED) {
        ask(heartbeat.self());
      }
    }
  }

  private void hurry() {
    if (!clock.isSet()) {
      if (!heldBack.isEmpty()) {
        askAll();
        review();
      }
      scope.after(ClockTuning.QUICK_ROUND_MS, this::hurry);
    }
  }

  private void learnNodes() {
    MetastoreCalls meta = new MetastoreCalls(scope);
    meta.recent(
        MetastorePaths.ROSTER,
        stored -> {
          Roster roster =
              stored == null ? Roster.EMPTY : MetastorePaths.ROSTER_FORMAT.decode(stored.data());
          List<ClockOwner> seated =
              roster.members().stream()
                  .filter(member -> member.standing() != Roster.Standing.GONE)
                  .map(ClockOwner::of)
                  .toList();
          meta.recent(
              MetastorePaths.COORDINATORS,
              found -> {
                learn(
                    seated,
                    found == null ? List.of() : Coordinators.FORMAT.decode(found.data()).all());
                round();
              });
        });
  }

  private void learn(List<ClockOwner> seated, List<Coordinators.Entry> listed) {
    workers = seated.size();
    coordinators = new TreeMap<>();
    Stream.concat(Stream.of(address()), listed.stream().map(Coordinators.Entry::address))
        .forEach(address -> coordinators.put(address, ClockOwner.ofCoordinator(address, seated)));
    spansHosts = hostsOf(Stream.concat(seated.stream(), Stream.of(ownerOf(address())))) > 1;
  }

  private void round() {
    askAll();
    review();
    scope.after(
        Intervals.UPKEEP_MS,
        () -> {
          report();
          boolean settled = clock.isConfirmed() && !clock.isGuess();
          scope.after(settled ? ClockTuning.SLOW_ROUND_MS : 0, this::learnNodes);
        });
  }

  private void askAll() {
    long freshMs = 2 * Heartbeat.intervalMs(workers);
    (clock.isSet() ? context.heartbeatTable().all() : heldBack)
        .values().stream()
            .map(Heartbeat::self)
            .filter(one -> !clock.isSet() || context.heartbeatTable().silentMs(one.id()) < freshMs)
            // Mixes racks, whose workers have like names.
            .sorted(Comparator.comparingLong(Roster.Member::incarnation))
            .limit(ClockTuning.WORKERS_ASKED)
            .forEach(this::ask);
    coordinators.keySet().stream().filter(other -> !other.equals(address())).forEach(this::ask);
  }

  private void ask(Roster.Member worker) {
    asked.put(worker.address(), ClockOwner.of(worker));
    ask(worker.address());
  }

  private void ask(String address) {
    context.messenger().send(address, new ClocksAsked(asker, scope.millis()));
  }

  public void answered(Messenger.Route from, ClocksAre said) {
    long nowMs = scope.millis();
    long roundTripMs = nowMs - said.question().sentMs();
    if (said.question().asker() == asker && roundTripMs <= ClockTuning.LONGEST_ROUND_TRIP_MS) {
      long readAtMs = nowMs - roundTripMs / 2;
      OptionalLong clusterMs =
          said.isSet() ? OptionalLong.of(said.clusterMs() - readAtMs) : OptionalLong.empty();
      answers.merge(
          from.address(),
          new Answer(said.machineMs() - readAtMs, clusterMs, nowMs, roundTripMs),
          (old, next) ->
              old.roundTripMs() < roundTripMs && nowMs - old.atMs() < ClockTuning.REFINING_MS
                  ? old
                  : next);
      review();
    }
  }

  private void review() {
    answers.values().removeIf(old -> scope.millis() - old.atMs() > ClockTuning.SLOW_ROUND_MS / 2);
    if (workers < 0) {
      return;
    }
    long machineMs = scope.world().loop().wallMicros() / 1000;
    List<ClockOwner> heard =
        answers.keySet().stream().map(asked::get).filter(Objects::nonNull).toList();
    int answered = heard.size();
    boolean several = hostsOf(heard.stream()) >= ClockTuning.HOSTS_ENOUGH;
    // However many nodes one host has, they read one clock.
    boolean witnessed =
        !spansHosts
            || hostsOf(
                    Stream.concat(Stream.of(address()), answers.keySet().stream())
                        .map(this::ownerOf))
                > 1;
    int expected = Math.min(workers, ClockTuning.WORKERS_ASKED);
    boolean most = witnessed && (several || 2 * answered > expected);
    boolean all = witnessed && expected > 0 && answered >= expected;
    if (!clock.isSet() && firstWorkerAtMs != NEVER) {
      // Until it is set, the cluster's clock is the machine's as that was at the start.
      maybeSet(votesAround(clock.millis()), most, all);
    } else if (clock.isGuess() && clock.isLeading() && most) {
      maybeCorrect(machineMs, all);
    }
    // Half will do here, so that retention goes on when one of two workers is lost.
    if (clock.isSet() && witnessed && answered > 0 && (several || 2 * answered >= expected)) {
      clock.confirm(machineMs + votesAround(machineMs).reached());
    }
  }

  private void maybeSet(ClockVotes votes, boolean most, boolean all) {
    long nowMs = scope.millis();
    mostAtMs = most && workers > 0 ? Math.min(mostAtMs, nowMs) : mostAtMs;
    OptionalLong agreed = votes.agreed();
    boolean decided = agreed.isPresent() && (most || votes.isCarried(agreed.getAsLong()));
    boolean overdue =
        nowMs - firstWorkerAtMs >= ClockTuning.WAIT_FOR_MOST_MS
            || (mostAtMs != NEVER && nowMs - mostAtMs >= ClockTuning.WAIT_FOR_REST_MS);
    long stepMs = agreed.orElse(0);
    stepAtMs = stepMs == 0 || !(decided || all) ? NEVER : Math.min(stepAtMs, nowMs);
    boolean exact = stepMs == 0 || nowMs - stepAtMs >= ClockTuning.REFINING_MS;
    if (((decided || all) && exact) || overdue) {
      clock.set(clock.millis() + stepMs, !decided && !all);
      if (stepMs != 0) {
        tell(
            "its machine's clock was off by %s, so it takes the time of most nodes"
                .formatted(span(stepMs)));
      }
    }
  }

  /** Only moves the time ahead. Set back, it would have jobs wait for their last batch's time. */
  private void maybeCorrect(long machineMs, boolean all) {
    ClockVotes votes = votesAround(machineMs);
    long behindMs = machineMs + votes.reached() - clock.millis();
    // The other coordinators may come a little after the last worker.
    allAtMs = all ? Math.min(allAtMs, scope.millis()) : NEVER;
    if (votes.machinesAgree() && behindMs > ClockTuning.TOLERATED_MS) {
      clock.set(clock.millis() + behindMs, false);
      tell(
          "the first nodes' clocks were behind by %s, so it takes the time of most"
              .formatted(span(behindMs)));
    } else if (allAtMs != NEVER && scope.millis() - allAtMs >= ClockTuning.WAIT_FOR_MOST_MS) {
      clock.set(clock.millis(), false);
    }
  }

  /** The answers, as seen from a clock that shows this time now. */
  private ClockVotes votesAround(long ownMs) {
    long shiftMs = scope.millis() - ownMs;
    List<ClockVotes.Reading> readings = new ArrayList<>();
    readings.add(new ClockVotes.Reading(ownerOf(address()), 0, OptionalLong.empty()));
    answers.forEach(
        (address, one) ->
            readings.add(
                new ClockVotes.Reading(
                    ownerOf(address),
                    one.machineMs() + shiftMs,
                    one.clusterMs().stream().map(ms -> ms + shiftMs).findAny())));
    return new ClockVotes(readings);
  }

  private ClockOwner ownerOf(String address) {
    return asked.getOrDefault(
        address, coordinators.getOrDefault(address, new ClockOwner(address, address)));
  }

  private static long hostsOf(Stream<ClockOwner> nodes) {
    return nodes.map(ClockOwner::host).distinct().count();
  }

  private String address() {
    return context.messenger().address();
  }

  private void report() {
    long machineMs = scope.world().loop().wallMicros() / 1000;
    long offMs = clock.millis() - machineMs - votesAround(machineMs).reached();
    String trouble = "";
    if (!clock.isConfirmed()) {
      if (workers > 0 && scope.millis() - startedAtMs > ClockTuning.SLOW_ROUND_MS) {
        trouble =
            "no output expires until half of the workers and a second host, or three hosts, have told their time; start them, or retire those that are gone";
      }
    } else if (!answers.isEmpty() && Math.abs(offMs) > ClockTuning.TOLERATED_MS) {
      trouble =
          "the cluster's time is %s most machines' clocks. If those are right, stop all coordinators together and start them again"
              .formatted(offMs > 0 ? "ahead of" : "behind");
    }
    if (!trouble.equals(told) && !trouble.isEmpty()) {
      tell(trouble);
    }
    told = trouble;
  }

  private void tell(String text) {
    context.events().add(ClusterView.Kind.LEADER, "", context.config().id() + ": " + text);
  }

  private static String span(long ms) {
    return Duration.ofMillis(Math.abs(ms)).toSeconds() + " s";
  }
}
