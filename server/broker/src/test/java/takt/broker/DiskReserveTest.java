package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.server.LogAppendResult;
import org.junit.jupiter.api.Test;

class DiskReserveTest {
  @Test
  void theReserveIsATenthOfTheDiskAndFourGibAtMost() {
    assertThat(LongStream.of(800, 799, 399, 99).mapToObj(free -> DiskReserve.of(free, 8_000)))
        .containsExactly(
            DiskReserve.ENOUGH, DiskReserve.SHORT, DiskReserve.SCARCE, DiskReserve.NONE);
    assertThat(DiskReserve.of(4L << 30, 1L << 40)).isEqualTo(DiskReserve.ENOUGH);
  }

  @Test
  void aProducerIsToldWhy() throws IOException {
    Patches.apply();
    var refusal = new KafkaStorageException("no room: the disk is nearly full");
    assertThat(new LogAppendResult(null, Optional.of(refusal), false).errorMessage())
        .isEqualTo(refusal.getMessage());
  }

  @Test
  void inputIsRefusedBeforeOutputAndOnlyUntilThereIsRoom() {
    try (RoomWatch watch = new RoomWatch()) {
      watch.note(2, DiskReserve.SHORT);
      watch.admit(false);
      assertThatThrownBy(() -> watch.admit(true))
          .hasMessageStartingWith("no room: the disk of broker 2");

      watch.note(1, DiskReserve.SCARCE);
      assertThatThrownBy(() -> watch.admit(false)).hasMessageContaining("broker 1");

      watch.note(1, DiskReserve.ENOUGH);
      watch.note(2, DiskReserve.ENOUGH);
      assertThatCode(() -> watch.admit(true)).doesNotThrowAnyException();
    }
  }
}
