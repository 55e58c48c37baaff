package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.platform.metastore.Inquiry.Phase.ELECTING;
import static takt.platform.metastore.Inquiry.Phase.FOLLOWING;
import static takt.platform.metastore.Inquiry.Phase.JOINING;
import static takt.platform.metastore.Inquiry.Phase.LEADING;
import static takt.platform.metastore.Inquiry.Phase.UNREADABLE;
import static takt.platform.metastore.Inquiry.Phase.WAITING;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import takt.platform.metastore.Inquiry.Phase;
import takt.platform.metastore.Inquiry.Report;
import takt.testsupport.KnownBug;

class FloorTest {
  private final Map<Integer, Report> reports = new HashMap<>();

  private void hear(int member, Phase phase, long epoch, long zxid) {
    MemberProgress progress = new MemberProgress(epoch, zxid);
    reports.put(member, new Report(phase, progress, epoch, HistoryOrigin.BLANK, 0, ""));
  }

  @Test
  void ofFiveMembersThreeOthersThatCaughtUpAreEnough() {
    hear(0, WAITING, 0, 0);
    hear(1, LEADING, 2, 9);
    hear(2, FOLLOWING, 2, 8);
    hear(3, JOINING, 1, 5);
    assertThat(Floor.of(0, 5, reports, Set.of())).isEmpty();
    hear(3, ELECTING, 1, 5);
    assertThat(Floor.of(0, 5, reports, Set.of())).hasValue(new Floor(new MemberProgress(2, 9), 2));
  }

  @Test
  void anUnreadableFolderIsWaitedForUnlessAnotherReachesAsFar() {
    hear(0, UNREADABLE, 1, 9);
    hear(1, WAITING, 1, 7);
    hear(2, WAITING, 0, 0);
    assertThat(Floor.of(1, 3, reports, Set.of())).isEmpty();
    assertThat(Floor.of(0, 3, reports, Set.of())).isEmpty();
    hear(2, WAITING, 1, 6);
    assertThat(Floor.of(1, 3, reports, Set.of())).isEmpty();
    hear(1, JOINING, 1, 9);
    hear(2, UNREADABLE, 1, 9);
    assertThat(Floor.of(0, 3, reports, Set.of())).hasValue(new Floor(new MemberProgress(1, 9), 1));
  }

  /**
   * The second lags by a few seconds and the third is an old copy, which looks like last writes
   * that none took.
   */
  @Test
  void anUnreadableFolderIsWaitedForBesideTwoThatAreBehind() {
    hear(0, UNREADABLE, 1, 9);
    hear(1, WAITING, 1, 7);
    hear(2, WAITING, 1, 2);
    assertThat(Floor.of(1, 3, reports, Set.of()))
        .as("the floor without the only current folder")
        .isEmpty();
  }

  @Test
  void anUnreadableMemberOffersItsLastWritesToTheFurthestOnceAllHaveAnswered() {
    hear(0, UNREADABLE, 1, 9);
    hear(1, ELECTING, 1, 7);
    Census census = new Census(0, 3, reports);
    assertThat(census.restoredJob(Set.of())).isEmpty();
    assertThat(census.restoredJob(Set.of(2))).hasValue(1);
    hear(2, WAITING, 1, 8);
    assertThat(census.restoredJob(Set.of())).hasValue(2);
    hear(2, ELECTING, 1, 8);
    assertThat(census.restoredJob(Set.of())).isEmpty();
    hear(2, WAITING, 1, 9);
    assertThat(census.restoredJob(Set.of())).isEmpty();
  }

  /** {@link OldDiskTest} shows a start that looks the same to both, and in which they must wait. */
  @Test
  @KnownBug(id = "E18", failsWith = "the floor of a member whose disk is current")
  void aMemberThatRestartsJoinsTheOnlyOtherThatRuns() {
    hear(0, WAITING, 1, 9);
    hear(1, ELECTING, 1, 9);
    assertThat(Floor.of(0, 3, reports, Set.of()))
        .as("the floor of a member whose disk is current")
        .isPresent();
  }

  /** Of five members, two can promise epochs that the three others never hear of. */
  @Test
  void aLeaderMakesWayForAnyMemberThatSeeksOneAndHasPromisedALaterEpoch() {
    MemberProgress progress = new MemberProgress(1, 9);
    for (Phase phase : Phase.values()) {
      Report promised = new Report(phase, progress, 3, HistoryOrigin.BLANK, 0, "");
      assertThat(promised.isShutOutOf(2))
          .as(phase.name())
          .isEqualTo(Set.of(JOINING, ELECTING).contains(phase));
      assertThat(promised.isShutOutOf(3)).isFalse();
    }
  }

  @Test
  void aColdStartHearsFromAllAndTheHighestEpochGoesFirst() {
    hear(0, WAITING, 1, 9);
    hear(1, WAITING, 2, 7);
    assertThat(Floor.of(1, 3, reports, Set.of())).isEmpty();
    assertThat(Floor.of(1, 3, reports, Set.of(2))).isPresent();
    hear(2, WAITING, 0, 0);
    assertThat(Floor.of(0, 3, reports, Set.of())).isEmpty();
    assertThat(Floor.of(1, 3, reports, Set.of())).hasValue(new Floor(new MemberProgress(2, 7), 2));
    hear(1, JOINING, 2, 7);
    assertThat(Floor.of(0, 3, reports, Set.of())).hasValue(new Floor(new MemberProgress(2, 7), 2));
  }
}
