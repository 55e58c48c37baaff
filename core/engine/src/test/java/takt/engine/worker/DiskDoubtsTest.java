package takt.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.base.Roster;
import takt.base.Roster.Member;
import takt.base.Roster.Standing;
import takt.engine.policy.CheckpointTuning;
import takt.store.placement.BlockPlacement;
import takt.store.placement.Shelves;

class DiskDoubtsTest {
  private static final int KEY_GROUPS = 2400;

  private DiskDoubts doubts = new DiskDoubts();
  private Roster roster = Roster.EMPTY;
  private long nowMs;

  @Test
  void aFaultEveryThirteenSecondsAmongSixHundredWorkersIsSeldomADoubt() {
    settle(600, 1, 3);
    SplittableRandom random = new SplittableRandom(1);
    int doubted = 0;
    for (int fault = 0; fault < 500; fault++) {
      int seat = random.nextInt(600);
      nowMs += 8000;
      goDown(seat);
      doubted += isDoubted() ? 1 : 0;
      nowMs += 5000;
      restart(seat);
    }
    assertThat(doubted).isLessThan(100);
  }

  /** The block is stored while some are down, so it may lie with those who stand in for them. */
  @ParameterizedTest
  @CsvSource({
    "5, 1, 3",
    "8, 1, 3",
    "12, 4, 3",
    "12, 6, 3",
    "23, 5, 2",
    "60, 1, 3",
    "60, 20, 3",
    "61, 7, 5",
    "40, 1, 1",
    "200, 3, 3"
  })
  void theLossOfAllWhoHoldABlockIsAlwaysADoubt(int workers, int perHost, int copies) {
    SplittableRandom random = new SplittableRandom(workers);
    for (int round = 0; round < 200; round++) {
      settle(workers, perHost, copies);
      int shelf =
          round % 4 == 0
              ? Shelves.wide(random.nextInt(workers))
              : Shelves.ofGroup(random.nextInt(KEY_GROUPS), round % 2);
      int[] down =
          IntStream.concat(Arrays.stream(holders(shelf)), random.ints(2, 0, workers))
              .filter(seat -> random.nextBoolean())
              .distinct()
              .limit(workers - copies)
              .toArray();
      Arrays.stream(down).forEach(this::goDown);
      nowMs += random.nextInt(1_000_000);
      int[] holding = holders(shelf);
      Arrays.stream(down).filter(seat -> random.nextBoolean()).forEach(this::restart);
      nowMs += random.nextInt(180_000);

      for (int seat : holding) {
        nowMs += 1 + random.nextInt(10_000);
        restart(seat);
      }

      assertThat(isDoubted()).as("round %d", round).isTrue();
    }
  }

  @Test
  void aJobIsNotDoubtedForAKeyGroupThatItLacks() {
    settle(600, 1, 3);
    nowMs++;
    Arrays.stream(holders(Shelves.ofGroup(1000, 1))).forEach(this::goDown);
    assertThat(doubts.latest(1001).atMs()).isEqualTo(nowMs);
    assertThat(doubts.latest(1).atMs()).isLessThan(nowMs);
  }

  @Test
  void anyThreeLossesAreADoubtSoonAfterAWorkerHasJoined() {
    settle(600, 1, 3);
    List<Member> members = new ArrayList<>(roster.members());
    members.add(member(600, 1));
    use(new Roster(roster.version() + 1, 3, members));
    IntStream.of(7, 200, 431).forEach(this::goDown);
    assertThat(isDoubted()).isTrue();
  }

  @Test
  void anyThreeLossesPutOutputInDoubt() {
    settle(600, 1, 3);
    IntStream.of(7, 200, 431).forEach(this::goDown);
    assertThat(isDoubted()).isFalse();
    assertThat(doubts.latestOfAnyBlock().atMs()).isEqualTo(nowMs);
  }

  @Test
  void anyThreeLossesAreADoubtSoonAfterAMissedRoster() {
    settle(600, 1, 3);
    IntStream.of(7, 200, 431).forEach(this::goDown);
    assertThat(isDoubted()).isFalse();
    use(new Roster(roster.version() + 2, 3, roster.members()));
    restart(7);
    assertThat(isDoubted()).isTrue();
  }

  /** Starts anew, with a cluster that has been calm for long. */
  private void settle(int workers, int perHost, int copies) {
    doubts = new DiskDoubts();
    roster = Roster.EMPTY;
    use(
        new Roster(
            1,
            copies,
            IntStream.range(0, workers).mapToObj(seat -> member(seat, perHost)).toList()));
    doubts.doubtAll(roster, nowMs);
    nowMs += CheckpointTuning.REGAINED_HOST_MS;
  }

  private static Member member(int seat, int perHost) {
    return new Member("w" + seat, "w" + seat, "h" + seat / perHost, 1, 0, Standing.UP);
  }

  private boolean isDoubted() {
    return doubts.latest(KEY_GROUPS).atMs() == nowMs;
  }

  private int[] holders(int shelf) {
    return new BlockPlacement(roster).holders(shelf);
  }

  private void goDown(int seat) {
    set(seat, roster.member(seat).with(Standing.DOWN));
  }

  private void restart(int seat) {
    Member was = roster.member(seat);
    set(
        seat,
        new Member(was.id(), was.address(), was.host(), 1, was.incarnation() + 1, Standing.UP));
  }

  private void set(int seat, Member member) {
    List<Member> members = new ArrayList<>(roster.members());
    members.set(seat, member);
    use(new Roster(roster.version() + 1, roster.copies(), members));
  }

  private void use(Roster next) {
    doubts.rosterChanged(roster, next, nowMs);
    roster = next;
  }
}
