package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import takt.base.Fence;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JobRecord;
import takt.engine.policy.BalanceTuning;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.CopyAhead;

/** A move whose key groups are {@linkplain CopyAhead copied ahead} while the attempt goes on. */
final class PlannedMove {
  private final LeaderTerm term;
  private final JobRecord job;
  private final RestartRequest request;
  private final long sinceMs;
  private final Map<Integer, List<CopyAhead.Target>> byGiver = new TreeMap<>();
  private final Set<Integer> ready = new HashSet<>();

  PlannedMove(LeaderTerm term, JobRecord job, AttemptLayout layout, RestartRequest request) {
    this.term = term;
    this.job = job;
    this.request = request;
    sinceMs = term.scope().millis();
    request
        .moves()
        .forEach(
            (group, lane) ->
                byGiver
                    .computeIfAbsent(layout.placeOfGroup(group), seat -> new ArrayList<>())
                    .add(
                        new CopyAhead.Target(
                            group, layout.placeOfLane(lane), lane % layout.laneStride())));
  }

  RestartRequest request() {
    return request;
  }

  /** Waits while a taker still runs an earlier attempt, since it would drop the pieces. */
  void sendOrders(ReadyWorkers workers) {
    if (takers()
        .mapToObj(workers::attemptOn)
        .anyMatch(its -> !its.equals(Fence.NONE) && !its.equals(job.fence()))) {
      return;
    }
    byGiver.forEach(
        (seat, targets) ->
            term.send(
                seat, new CopyAhead.Order(term.epoch(), job.id(), job.fence(), sinceMs, targets)));
  }

  void heard(CopyAhead.Ready answer) {
    if (answer.fence().equals(job.fence()) && answer.number() == sinceMs) {
      ready.add(answer.seat());
    }
  }

  /** Whether all who are to take key groups still can. */
  boolean hasItsTakers(ReadyWorkers workers) {
    return takers()
        .allMatch(seat -> workers.sessionOn(seat) != 0 && !term.membership().isLeaving(seat));
  }

  private IntStream takers() {
    return byGiver.values().stream()
        .flatMap(List::stream)
        .mapToInt(CopyAhead.Target::seat)
        .distinct();
  }

  /** Whether the copies are ready, or have taken so long that the move is made without them. */
  boolean isDue() {
    return ready.containsAll(byGiver.keySet())
        || term.scope().millis() - sinceMs >= BalanceTuning.LONGEST_COPY_MS;
  }
}
