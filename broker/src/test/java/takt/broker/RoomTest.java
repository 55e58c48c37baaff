package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoomTest {
  @Test
  void theReserveIsATenthOfTheDiskAndFourGibAtMost() {
    assertThat(LongStream.of(800, 799, 399, 99).mapToObj(free -> Room.of(free, 8_000)))
        .containsExactly(Room.ENOUGH, Room.SHORT, Room.SCARCE, Room.NONE);
    assertThat(Room.of(4L << 30, 1L << 40)).isEqualTo(Room.ENOUGH);
  }

  @Test
  void inputIsRefusedBeforeOutputAndOnlyUntilThereIsRoom() {
    try (RoomWatch watch = new RoomWatch()) {
      watch.note(2, Room.SHORT);
      watch.admit(false);
      assertThatThrownBy(() -> watch.admit(true))
          .hasMessageStartingWith("no room: the disk of broker 2");

      watch.note(1, Room.SCARCE);
      assertThatThrownBy(() -> watch.admit(false)).hasMessageContaining("broker 1");

      watch.note(1, Room.ENOUGH);
      watch.note(2, Room.ENOUGH);
      assertThatCode(() -> watch.admit(true)).doesNotThrowAnyException();
    }
  }
}
