package takt.sim.drill;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import takt.base.Fence;
import takt.base.Metastore;
import takt.base.Roster;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.JobRecord;
import takt.engine.meta.MetastorePaths;
import takt.sim.check.CommitJudge;
import takt.sim.check.Writes;
import takt.sim.cluster.SimCluster;
import takt.simworld.Simulation;

/** Counts the coordinator's {@link Remedies}, and collects what it says of them. */
final class RemedyWatch {
  private static final long ASK_MS = 500;

  /** Only the coordinator's events tell an eviction from another new attempt. */
  private static final Pattern EVICTION = Pattern.compile("goes on without|short of CPU time");

  private static final Set<ClusterView.Kind> TOLD =
      Set.of(ClusterView.Kind.WORKER, ClusterView.Kind.RECOVERY, ClusterView.Kind.MOVE);

  private final SimCluster cluster;
  private final CommitJudge ledger;
  private final Predicate<String> isStruck;
  private final Set<ClusterView.Event> seen = new HashSet<>();
  private final Set<Fence> attempts = new HashSet<>();
  private final List<String> events = new ArrayList<>();
  private final long sinceUnixMs;
  private List<List<String>> pairs = List.of();
  private Roster roster;
  private Remedies counted = Remedies.NONE;

  RemedyWatch(SimCluster cluster, CommitJudge ledger, Predicate<String> isStruck) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.isStruck = isStruck;
    roster = cluster.roster();
    sinceUnixMs = cluster.sim().unixMs();
    cluster.sim().metastore().observe((writer, changes) -> written(changes));
    ask();
  }

  /** Those since the last call. */
  Remedies takeCount() {
    Remedies taken = counted;
    counted = Remedies.NONE;
    return taken;
  }

  /** The members of each place, as of the last look. */
  List<List<String>> pairs() {
    return pairs;
  }

  List<String> takeEvents() {
    List<String> taken = List.copyOf(events);
    events.clear();
    return taken;
  }

  private void written(List<Metastore.Change> changes) {
    byte[] stored = Writes.dataByPath(changes).get(MetastorePaths.ROSTER);
    if (stored != null) {
      Roster next = MetastorePaths.ROSTER_FORMAT.decode(stored);
      for (int seat : roster.seats(Roster.Standing::answers)) {
        Roster.Member member = next.member(seat);
        if (member.standing() == Roster.Standing.DOWN && !isStruck.test(member.id())) {
          counted = counted.plus(new Remedies(1, 0, 0));
        }
      }
      roster = next;
    }
    JobRecord job = ledger.record();
    if (job != null && job.hasSchedule() && attempts.add(job.fence())) {
      counted = counted.plus(new Remedies(0, 0, 1));
    }
  }

  private void ask() {
    cluster.ask(
        Admin::clusterView,
        (view, failure) -> {
          if (view != null) {
            view.events().forEach(this::heard);
            view.jobs().forEach(job -> pairs = job.pairs());
          }
          cluster.sim().after(ASK_MS, this::ask);
        });
  }

  private void heard(ClusterView.Event event) {
    if (event.atMs() >= sinceUnixMs && TOLD.contains(event.kind()) && seen.add(event)) {
      double seconds = (event.atMs() - Simulation.START_UNIX_MS) / 1000.0;
      events.add(String.format(Locale.ROOT, "%.1f %s", seconds, event.text()));
      if (EVICTION.matcher(event.text()).find()) {
        counted = counted.plus(new Remedies(0, 1, 0));
      }
    }
  }
}
