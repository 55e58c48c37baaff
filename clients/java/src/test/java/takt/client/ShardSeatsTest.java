package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.store.BlockId;
import takt.store.BlockRef;

class ShardSeatsTest {
  private final ShardSeats seats = new ShardSeats(2);

  @Test
  void bothMembersOfAPlaceAreFollowedUntilOneIsReplaced() {
    seats.had(List.of(block(0, 10), block(2, 12)));
    seats.had(List.of(block(0, 20), block(2, 12)));
    seats.had(List.of(block(0, 20), block(2, 12)));
    assertThat(IntStream.range(0, 40).filter(seats)).containsExactly(10, 12, 20);
    seats.had(List.of(block(0, 30), block(1, 11)));
    assertThat(IntStream.range(0, 40).filter(seats)).containsExactly(11, 20, 30);
  }

  @Test
  void allAreFollowedUntilTheShardIsKnown() {
    assertThat(IntStream.range(0, 40).filter(seats)).hasSize(40);
    seats.had(List.of());
    assertThat(IntStream.range(0, 40).filter(seats)).isEmpty();
  }

  private static BlockRef block(int place, int seat) {
    int index = BlockId.indexOfMember(place, seat);
    return new BlockRef(new BlockId(1, new Fence(1, 1), BlockId.Kind.OUTPUT, 0, 0, index), 1, 0);
  }
}
