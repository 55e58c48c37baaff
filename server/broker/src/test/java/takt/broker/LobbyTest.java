package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LobbyTest {
  @Test
  void theOldestOfTheMostCrowdedAddressMakesRoom() throws IOException {
    List<Integer> ended = new CopyOnWriteArrayList<>();
    try (Lobby lobby = new Lobby()) {
      for (int i = 0; i < Lobby.MOST_WAITING + 3; i++) {
        int guest = i;
        var from = InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) (i == 0 ? 2 : 1)});
        lobby.enter(guest, from, () -> ended.add(guest));
        lobby.leave(1);
      }
      assertThat(ended).containsExactly(2, 3);
    }
  }
}
