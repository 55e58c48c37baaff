package takt.engine.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.base.Roster;
import takt.engine.protocol.AttemptLayout;
import takt.engine.protocol.Heartbeat;
import takt.runtime.input.PartitionSet;

/** Four workers of four lanes. A lane has 32 groups, and is 29% busy unless one is hot. */
class LaneLoadsTest {
  private static final int LANES = 16;
  private static final int GROUPS = 512;
  private static final int HOT_GROUP = 0;

  @Test
  void aKeyThatSaturatesItsLaneGetsTheLaneToItselfInOneMove() {
    assertThat(moves(630_000).keySet())
        .containsExactlyElementsOf(IntStream.range(1, 32).mapToObj(i -> i * LANES).toList());
  }

  @Test
  void aLaneWithTimeToSpareGivesAwayOnlyWhatAShortPauseAllows() {
    assertThat(moves(300_000)).hasSize(6).doesNotContainKey(HOT_GROUP);
  }

  @Test
  void aWorkerNeverGivesMoreThanAFrameHolds() {
    LaneLoads loads = loads(300, group -> group % LANES < 4 ? 18_000 : 9_000);
    assertThat(loads.even(0)).hasSize(2);
  }

  @Test
  void workersThatComeToAJobInABacklogGetTheirShareOfPartitionsAndGroupsInOneMove() {
    LaneLoads loads = loads(2, group -> 9_000, 2);
    BitSet reading = PartitionSet.of(8).groups(GROUPS);
    loads.fillLanesBelow(0.8, reading, group -> new int[0]);
    Map<Integer, Integer> moves = loads.moves();
    assertThat(reading.stream().filter(moves::containsKey).map(group -> moves.get(group) / 4))
        .containsExactlyInAnyOrder(2, 2, 3, 3);
    assertThat(moves.size()).isBetween(GROUPS / 2 - LANES, GROUPS / 2);
  }

  private static Map<Integer, Integer> moves(long hotMicrosASecond) {
    return loads(4, group -> group == HOT_GROUP ? hotMicrosASecond : 9_000).even(0);
  }

  private static LaneLoads loads(long mibAGroup, IntToLongFunction microsASecond) {
    return loads(mibAGroup, microsASecond, 4);
  }

  private static LaneLoads loads(long mibAGroup, IntToLongFunction microsASecond, int holders) {
    int[] seats = {0, 1, 2, 3};
    Roster roster =
        new Roster(
            1,
            3,
            IntStream.of(seats)
                .mapToObj(i -> new Roster.Member("w" + i, "a" + i, "h", 4, 1, Roster.Standing.UP))
                .toList());
    int[] laneOfGroup = IntStream.range(0, GROUPS).map(group -> group % (4 * holders)).toArray();
    AttemptLayout layout = new AttemptLayout(seats, seats, 4, 0, 4, laneOfGroup, new BitSet());
    Heartbeat.Load all =
        new Heartbeat.Load(
            IntStream.range(0, GROUPS).toArray(),
            IntStream.range(0, GROUPS).mapToLong(microsASecond).toArray(),
            IntStream.range(0, GROUPS).mapToLong(group -> mibAGroup << 20).toArray(),
            0,
            0);
    return new LaneLoads(
        roster, layout, new int[0], seat -> false, seat -> all, new MovePartners(true));
  }
}
