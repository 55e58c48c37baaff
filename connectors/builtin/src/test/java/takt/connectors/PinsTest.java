package takt.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PinsTest {
  public record Pin(long firstOffset, boolean isOwn) {
    public boolean isAtStart() {
      return firstOffset == 0;
    }
  }

  @Test
  void onlyComponentsAreStored() throws IOException {
    String stored = Pins.write(1, new Pin(3, true));

    assertThat(stored).isEqualTo("{\"version\":1,\"first_offset\":3,\"is_own\":true}");
    assertThat(Pins.read(stored, 1, Pin.class)).isEqualTo(new Pin(3, true));
  }
}
