package takt.engine.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.base.Kernel;
import takt.base.Roster;
import takt.base.Roster.Member;
import takt.engine.protocol.Machine;

/** Sixteen workers of one lane, each of which may run on eight cores. */
class SpareChoiceTest {
  private static final int WORKERS = 16;

  @Test
  void containersOfOneKernelShareItsCores() {
    Roster roster = choose(Roster.EMPTY, members(i -> i), false, i -> on(new Kernel(7, i, i)));
    assertThat(roster.placed()).hasSize(4);
  }

  @Test
  void machinesOfTheirOwnDoNot() {
    Roster roster = choose(Roster.EMPTY, members(i -> 0), false, i -> on(new Kernel(1 + i, 1, 1)));
    assertThat(roster.placed()).hasSize(WORKERS);
  }

  @Test
  void norDoClonesOfARunningMachine() {
    Roster roster = choose(Roster.EMPTY, members(i -> i), false, i -> on(new Kernel(7, 1, i)));
    assertThat(roster.placed()).hasSize(WORKERS);
  }

  @Test
  void hostsThatShareAKernelTakeTurnsForItsPlaces() {
    Roster roster = choose(Roster.EMPTY, members(i -> i / 8), false, SpareChoiceTest::together);
    assertThat(roster.placed()).containsExactly(0, 1, 8, 9);
  }

  @Test
  void aSecondHostGetsAPlaceThoughJobsKeepTheFirstsTaken() {
    List<Member> all = members(i -> i / 12);
    Roster first = choose(Roster.EMPTY, all.subList(0, 12), false, SpareChoiceTest::together);
    assertThat(choose(first, all, true, SpareChoiceTest::together).placed())
        .containsExactly(0, 1, 2, 3, 12);
  }

  @Test
  void aLeaderThatHasHeardOnlySomeKeepsTheSpares() {
    List<Member> all = members(i -> i);
    Roster first = choose(Roster.EMPTY, all, false, SpareChoiceTest::together);
    Roster next = choose(first, all, true, i -> i < 6 ? together(i) : Machine.UNKNOWN);
    assertThat(next.spares()).isEqualTo(first.spares());
  }

  private static Machine together(int seat) {
    return on(new Kernel(7, seat, seat));
  }

  private static Machine on(Kernel kernel) {
    return new Machine(BitSet.valueOf(new long[] {0xff}), Long.MAX_VALUE, kernel);
  }

  private static List<Member> members(IntUnaryOperator host) {
    return IntStream.range(0, WORKERS)
        .mapToObj(
            i ->
                new Member(
                    "w" + i,
                    "10.0.0." + i + ":1",
                    "h" + host.applyAsInt(i),
                    1,
                    0,
                    Roster.Standing.UP))
        .toList();
  }

  private static Roster choose(
      Roster before, List<Member> members, boolean jobsRun, IntFunction<Machine> machine) {
    BitSet spares =
        new SpareChoice(before, members, member -> machine.apply(members.indexOf(member)), jobsRun)
            .spares();
    return new Roster(before.version() + 1, 3, members, spares, new BitSet());
  }
}
