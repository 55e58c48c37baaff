package takt.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.runtime.disk.StateRoom;

class ReprievesTest {
  private final StateRoom room = StateRoom.of(100, null);
  private final StateRoom.Share lane = room.newShare();
  private final Reprieves reprieves = new Reprieves(room);

  @Test
  void collectionsCountOnlyOnceALaneHasHadItsTurn() {
    assertThat(IntStream.range(0, 100).filter(reprieves::areUsedUp)).isEmpty();
    assertThat(reprieves.areUsedUp(60_000)).as("with a lane that is stuck").isTrue();
  }

  @Test
  void theyLastWhileTheStateShrinksAndNoLonger() {
    assertThat(IntStream.range(0, 100).filter(ms -> afterALook(1000 - ms, ms))).isEmpty();
    assertThat(IntStream.range(100, 120).filter(ms -> afterALook(1000, ms))).isNotEmpty();
    reprieves.heapHasRoom();
    assertThat(afterALook(1000, 120)).isFalse();
  }

  private boolean afterALook(long heldBytes, long nowMs) {
    lane.excessBytes(heldBytes, 0);
    return reprieves.areUsedUp(nowMs);
  }
}
