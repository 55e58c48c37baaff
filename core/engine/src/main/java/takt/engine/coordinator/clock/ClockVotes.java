package takt.engine.coordinator.clock;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import takt.engine.policy.ClockTuning;

/**
 * What some nodes' clocks say, the asker's among them, each as the milliseconds that it is ahead of
 * the asker's machine. A node that still has a leader's time votes twice, with that and with its
 * machine's. Nodes that share a machine share its clock, and so its vote.
 */
record ClockVotes(List<Reading> readings) {
  /** Covers the rounding of shared votes, so that a tie is no majority. */
  private static final double SLACK = 1e-9;

  record Reading(ClockOwner owner, long machineMs, OptionalLong clusterMs) {}

  private record Vote(long aheadMs, double weight) {}

  /**
   * What most votes agree on: 0 if that is near enough to the asker's, and empty if there is none.
   * Where the machines do not agree, most nodes decide.
   */
  OptionalLong agreed() {
    OptionalLong ofMachines = agreed(votes(ClockOwner::machine, true));
    return ofMachines.isPresent() ? ofMachines : agreed(votes(ClockOwner::address, true));
  }

  /** Whether most machines' own clocks agree. */
  boolean machinesAgree() {
    return agreed(votes(ClockOwner::machine, false)).isPresent();
  }

  /** Whether a node still has a leader's time, and that is near this. */
  boolean isCarried(long aheadMs) {
    return readings.stream()
        .flatMapToLong(reading -> reading.clusterMs().stream())
        .anyMatch(vote -> Math.abs(vote - aheadMs) <= ClockTuning.TOLERATED_MS);
  }

  /** The latest time that more than half of the machines have reached, and of the hosts too. */
  long reached() {
    return Math.min(
        reached(votes(ClockOwner::machine, false)), reached(votes(ClockOwner::host, false)));
  }

  private static OptionalLong agreed(List<Vote> votes) {
    if (areMostNear(votes, 0, ClockTuning.TOLERATED_MS)) {
      return OptionalLong.of(0);
    }
    long middle = reached(votes);
    long withinMs = Math.max(ClockTuning.AGREEING_MS, Math.abs(middle) / 100);
    return areMostNear(votes, middle, withinMs) ? OptionalLong.of(middle) : OptionalLong.empty();
  }

  private static long reached(List<Vote> votes) {
    return votes.stream()
        .mapToLong(Vote::aheadMs)
        .filter(time -> areMost(votes.stream().filter(v -> v.aheadMs() >= time).toList(), votes))
        .max()
        .orElseThrow();
  }

  private List<Vote> votes(Function<ClockOwner, String> voter, boolean withCarried) {
    Map<String, Long> sizes =
        readings.stream().map(Reading::owner).collect(groupingBy(voter, counting()));
    List<Vote> votes = new ArrayList<>();
    for (Reading reading : readings) {
      double weight = 1.0 / sizes.getOrDefault(voter.apply(reading.owner()), 1L);
      votes.add(new Vote(reading.machineMs(), weight));
      if (withCarried) {
        reading.clusterMs().ifPresent(ms -> votes.add(new Vote(ms, weight)));
      }
    }
    return votes;
  }

  private static boolean areMostNear(List<Vote> votes, long time, long withinMs) {
    return areMost(
        votes.stream().filter(vote -> Math.abs(vote.aheadMs() - time) <= withinMs).toList(), votes);
  }

  private static boolean areMost(List<Vote> some, List<Vote> all) {
    return 2 * weight(some) > weight(all) + SLACK;
  }

  private static double weight(List<Vote> votes) {
    return votes.stream().mapToDouble(Vote::weight).sum();
  }
}
