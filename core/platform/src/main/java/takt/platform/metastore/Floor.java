package takt.platform.metastore;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import takt.platform.metastore.Inquiry.Phase;
import takt.platform.metastore.Inquiry.Report;

/**
 * The most that a restarted member can have confirmed or promised before, whatever its disk says.
 * It may help no leader that has less.
 */
record Floor(MemberProgress progress, long acceptedEpoch) {
  /**
   * Works the floor out from the reports of a member and of the others that answered, or is empty
   * if the member must go on waiting.
   *
   * <p>Whatever the member confirmed, a majority did. A majority of all members that have caught up
   * since their own start, and do not include this one, shares a member with that majority. Short
   * of such a majority any disk may be old, and only the reports of all members will do.
   *
   * <p>A folder that cannot be read may hold the last copy of what was confirmed, so another must
   * reach as far, if need be with its {@link LogTail}.
   *
   * @param gone members that the operator has declared lost for good
   */
  static Optional<Floor> of(
      int self, int members, Map<Integer, Report> reports, Set<Integer> gone) {
    Collection<Report> heard = reports.values();
    boolean majority = heard.stream().filter(r -> r.phase().hasCaughtUp()).count() > members / 2;
    boolean all =
        IntStream.range(0, members).allMatch(i -> reports.containsKey(i) || gone.contains(i));
    if (!majority && !all) {
      return Optional.empty();
    }
    MemberProgress highest =
        heard.stream().map(Report::progress).max(Comparator.naturalOrder()).orElseThrow();
    // Members that lag would only elect each other and be refused, so they let the highest go
    // first.
    boolean electable =
        reports.entrySet().stream()
            .filter(e -> e.getKey() == self || e.getValue().phase() != Phase.WAITING)
            .filter(e -> e.getValue().phase() != Phase.UNREADABLE)
            .anyMatch(e -> e.getValue().progress().reaches(highest));
    long accepted = heard.stream().mapToLong(Report::acceptedEpoch).max().orElseThrow();
    return electable ? Optional.of(new Floor(highest, accepted)) : Optional.empty();
  }
}
