package takt.engine.coordinator.job;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.engine.job.JobRecord;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.Members;
import takt.engine.protocol.Trail;
import takt.runtime.Lane;

/**
 * Tells from workers' {@link Trail}s whether a job ends their processes. A kill comes at any
 * moment, but a job's code ends each attempt on the same record.
 */
final class TrailEvidence {
  // The oldest go beyond these.
  private static final int MOST_ENDS = 64;
  private static final int MOST_FAILED = 1000;

  /** Ends on one record, with no attempt between them that may have survived it. */
  private record Row(Trail.Place place, @Nullable Fence afterSurvived) {}

  /** The end of a worker's process, with all its trails, of any job. */
  private record End(String worker, List<Trail> trails) {}

  /** Partners each meet the record in one attempt. */
  private record Try(Fence attempt, String worker) {}

  /** What the attempts that were told of a suspect have made of it. */
  private record Watch(NavigableSet<Fence> toldTo, NavigableSet<Fence> outlivedIn) {
    boolean hasNotMet(Fence attempt) {
      return toldTo.contains(attempt) && !outlivedIn.contains(attempt);
    }
  }

  /** Only for the places of {@link #ends}. */
  private final Map<Trail.Place, Watch> watches = new LinkedHashMap<>();

  private final Set<End> ends = new LinkedHashSet<>();

  /** The attempts in which a worker has reported a failure. */
  private final NavigableSet<Fence> failed = new TreeSet<>();

  void failed(Fence attempt) {
    if (Fence.NONE.isBelow(attempt)) {
      addTo(failed, attempt);
    }
  }

  void outlived(Trail trail) {
    Watch watch = watches.get(trail.place());
    if (watch != null) {
      addTo(watch.outlivedIn(), trail.fence());
    }
  }

  /** The suspects that the job's present attempt is told of. */
  List<Trail.Place> watch(JobRecord job, long committed) {
    List<Trail.Place> suspects =
        ends.stream()
            .map(End::trails)
            .flatMap(List::stream)
            .map(Trail::place)
            .filter(place -> liesAhead(place, job, committed))
            .distinct()
            .toList();
    watches.keySet().retainAll(suspects);
    for (Trail.Place place : suspects) {
      Watch watch =
          watches.computeIfAbsent(place, any -> new Watch(new TreeSet<>(), new TreeSet<>()));
      addTo(watch.toldTo(), job.fence());
    }
    return suspects;
  }

  private static void addTo(NavigableSet<Fence> latest, Fence attempt) {
    if (latest.add(attempt) && latest.size() > MOST_FAILED) {
      latest.pollFirst();
    }
  }

  void heard(long job, String worker, List<Trail> trails) {
    if (trails.stream().anyMatch(trail -> trail.place().job() == job)) {
      ends.add(new End(worker, trails));
      if (ends.size() > MOST_ENDS) {
        ends.remove(ends.iterator().next());
      }
    }
  }

  /** Why the job must fail, if it must. */
  Optional<String> verdict(JobRecord job, long committed) {
    NavigableSet<Fence> survived = survived(job.id());
    // Nothing is known of the failures before the first, as after a change of leader.
    Fence knownFrom = failed.isEmpty() ? Fence.NONE : failed.first();
    Map<Row, Set<Try>> met = new LinkedHashMap<>();
    ends.forEach(
        end -> {
          for (Trail trail : end.trails()) {
            if (!trail.fence().isBelow(knownFrom)
                && liesAhead(trail.place(), job, committed)
                && !hasOtherSuspect(end.trails(), job.id())) {
              Row row = new Row(trail.place(), lastToSurvive(trail, survived));
              Set<Try> tries = met.computeIfAbsent(row, any -> new LinkedHashSet<>());
              if (tries.stream().filter(its -> its.attempt().equals(trail.fence())).count()
                  < Members.SIDES) {
                tries.add(new Try(trail.fence(), end.worker()));
              }
            }
          }
        });
    return met.entrySet().stream()
        .filter(each -> each.getValue().size() >= FailureTuning.TRAILS_TO_FAIL)
        .findFirst()
        .map(
            each ->
                describe(
                    each.getKey().place(), each.getValue().stream().map(Try::worker).toList()));
  }

  /**
   * The attempts that have failed and left no trail. A job that waits out an outage comes to the
   * same record in every try, so kills can find it there.
   */
  private NavigableSet<Fence> survived(long job) {
    NavigableSet<Fence> survived = new TreeSet<>(failed);
    ends.stream()
        .map(End::trails)
        .flatMap(List::stream)
        .filter(trail -> trail.place().job() == job)
        .forEach(trail -> survived.remove(trail.fence()));
    return survived;
  }

  /**
   * An outage may cut a try short before the record, and that try says nothing of it. Only an
   * attempt that was told of the record can show this.
   */
  private @Nullable Fence lastToSurvive(Trail end, NavigableSet<Fence> survived) {
    Watch watch = watches.get(end.place());
    return survived.headSet(end.fence(), false).descendingSet().stream()
        .filter(attempt -> watch == null || !watch.hasNotMet(attempt))
        .findFirst()
        .orElse(null);
  }

  private static boolean liesAhead(Trail.Place place, JobRecord job, long committed) {
    return place.job() == job.id()
        && place.restarts() == job.restarts()
        && place.revision() == job.spec().code().revision()
        && place.batch() > committed;
  }

  /** Jobs recover together, so the end that one causes may find another on one record each time. */
  private boolean hasOtherSuspect(List<Trail> trails, long job) {
    return trails.stream()
        .map(Trail::place)
        .filter(place -> place.job() != job)
        .anyMatch(
            place -> ends.stream().map(End::trails).filter(end -> has(end, place)).count() > 1);
  }

  private static boolean has(List<Trail> trails, Trail.Place place) {
    return trails.stream().anyMatch(trail -> trail.place().equals(place));
  }

  private static String describe(Trail.Place place, List<String> workers) {
    Set<String> names = new TreeSet<>(workers);
    return ("The job has ended the process of a worker %d times (%s), each time in stage %d, on %s."
            + " In mapBlocks, that is only the first of its block."
            + " Look for a signal, an abort or a lack of native memory in its code, upgrade it, and resume it")
        .formatted(
            workers.size(),
            String.join(", ", names),
            place.stage(),
            Lane.Tracker.describe(place.partition(), place.offset()));
  }
}
