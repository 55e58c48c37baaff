package takt.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class StoredFormatTest {
  private static final StoredFormat<Fence> FORMAT = new StoredFormat<>("fence", 1, Fence.class);
  private static final Fence VALUE = new Fence(3, 1000);
  private static final String GOLDEN = "0106d00f2191e630";

  @Test
  void theGoldenBytesAreWrittenAndOpen() {
    assertThat(HexFormat.of().formatHex(FORMAT.encode(VALUE))).isEqualTo(GOLDEN);
    assertThat(FORMAT.decode(HexFormat.of().parseHex(GOLDEN))).isEqualTo(VALUE);
  }

  @Test
  void everyFlippedBitAndEveryCutIsNoticed() {
    byte[] whole = FORMAT.encode(VALUE);
    for (int bit = 0; bit < whole.length * 8; bit++) {
      byte[] flipped = whole.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      byte[] cut = Arrays.copyOf(whole, bit / 8);
      assertThatThrownBy(() -> FORMAT.decode(flipped)).hasMessageContaining("fence is damaged");
      assertThatThrownBy(() -> FORMAT.decode(cut)).isInstanceOf(DamagedException.class);
    }
  }

  record Growing(long epoch, long count, @Since(2) String note) {}

  @Test
  void theOldestVersionThatHoldsAValueIsWritten() {
    Growing value = new Growing(3, 1000, "new");
    var reading = new StoredFormat<>("fence", 1, 2, Growing.class);
    var writing = new StoredFormat<>("fence", 2, Growing.class);
    assertThat(FORMAT.decode(reading.encode(new Growing(3, 1000, "")))).isEqualTo(VALUE);
    assertThat(reading.encode(value)).isEqualTo(writing.encode(value));
    assertThat(reading.decode(writing.encode(value))).isEqualTo(value);
  }

  @Test
  void aLaterVersionIsRefusedWithBothNumbers() {
    byte[] later = new StoredFormat<>("fence", 2, Fence.class).encode(VALUE);
    assertThatThrownBy(() -> FORMAT.decode(later))
        .hasMessageContainingAll("format version 2", "reads version 1");
  }
}
