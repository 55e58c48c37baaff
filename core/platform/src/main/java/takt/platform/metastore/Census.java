package takt.platform.metastore;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import takt.platform.SetupException;
import takt.platform.metastore.Inquiry.Phase;
import takt.platform.metastore.Inquiry.Report;

/**
 * What a member that has just started hears from all, itself among them. Only histories of one
 * cluster can be compared, so a member with any other counts as silent.
 */
record Census(int self, int members, Map<Integer, Report> reports) {
  /** Whether two members may follow one another. */
  static boolean areKin(Report own, Report other) {
    return own.origin().isBlank() || fits(other, own.origin());
  }

  Optional<Floor> floor(Set<Integer> gone) {
    return ownIsStray() ? Optional.empty() : Floor.of(self, members, kin(), gone);
  }

  /**
   * Whether this member has a history that no coordinator led, beside a cluster's. It comes from a
   * start of all members on empty folders, and may be long enough to win an election.
   */
  boolean ownIsStray() {
    return !fits(own(), origin());
  }

  /**
   * The member that needs this one's {@link LogTail}: the furthest of those with whole folders,
   * once all have answered and they cannot go on by themselves.
   */
  Optional<Integer> restoredJob(Set<Integer> gone) {
    Map<Integer, Report> kin = kin();
    if (!IntStream.range(0, members).allMatch(i -> kin.containsKey(i) || gone.contains(i))
        || kin.values().stream().filter(r -> r.phase().hasCaughtUp()).count() > members / 2) {
      return Optional.empty();
    }
    return kin.keySet().stream()
        .filter(i -> report(i).phase() != Phase.UNREADABLE)
        .max(Comparator.comparing(i -> report(i).progress()))
        .filter(i -> !report(i).progress().reaches(own().progress()));
  }

  /** Throws if most members have another cluster's history. */
  void requireOwnCluster() {
    List<Report> foreign =
        reports.values().stream().filter(r -> r.origin().conflictsWith(own().origin())).toList();
    if (foreign.size() > members / 2) {
      throw new SetupException(
          ("%s belongs to %s, and most members to %s. Start this member on its own folder, or on an"
                  + " empty one. No data was changed")
              .formatted(own().dir(), own().origin(), foreign.get(0).origin()));
    }
  }

  /** Why there is no floor, and what to do. */
  String whyWaiting() {
    Map<Integer, Report> kin = kin();
    for (Map.Entry<Integer, Report> other : reports.entrySet()) {
      if (!kin.containsKey(other.getKey()) && other.getValue().phase() != Phase.UNWRITABLE) {
        return "Waiting for %s: its folder %s belongs to %s, and not to %s. Start each member on its own folder, or one that has none on an empty one"
            .formatted(
                MemberStatus.id(other.getKey()),
                other.getValue().dir(),
                other.getValue().origin(),
                origin());
      }
    }
    List<Integer> silent =
        IntStream.range(0, members).filter(i -> !kin.containsKey(i)).boxed().toList();
    List<Integer> damaged =
        kin.keySet().stream().filter(i -> report(i).phase() == Phase.UNREADABLE).toList();
    if (silent.isEmpty() && !damaged.isEmpty()) {
      return ("Waiting for members %s: they cannot read their folders, and may have confirmed what"
              + " no other has. Restore one of the folders. To accept that loss instead, start"
              + " those members on empty ones")
          .formatted(damaged);
    }
    return ("Waiting for members %s: this one cannot tell whether its disk is current. Start them,"
            + " or make room on their disks. If one is lost for good, start an empty one at its"
            + " address, or restart this member with --without INDEX")
        .formatted(silent);
  }

  private Map<Integer, Report> kin() {
    HistoryOrigin origin = origin();
    Map<Integer, Report> kin = new TreeMap<>(reports);
    kin.values().removeIf(report -> report.phase() == Phase.UNWRITABLE || !fits(report, origin));
    return kin;
  }

  /** This member's own, or else that of the member which has come furthest since its start. */
  private HistoryOrigin origin() {
    return !own().origin().isBlank()
        ? own().origin()
        : reports.values().stream()
            .filter(report -> !report.origin().isBlank())
            .max(Comparator.comparing(Report::phase))
            .map(Report::origin)
            .orElse(HistoryOrigin.BLANK);
  }

  private static boolean fits(Report report, HistoryOrigin origin) {
    return report.origin().isBlank()
        ? origin.isBlank()
            || report.phase() == Phase.UNREADABLE
            || report.progress().equals(MemberProgress.NONE)
        : !report.origin().conflictsWith(origin);
  }

  private Report own() {
    return report(self);
  }

  Report report(int member) {
    return Objects.requireNonNull(reports.get(member));
  }
}
