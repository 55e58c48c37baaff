package takt.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import takt.base.Wire;
import takt.runtime.Teams;

class OwnersTest {
  private static final int[] OF_GROUP = {0, 2, 2, 5};
  private static final int[] OF_HELPER = {0, 2, 5};

  @Test
  void thoseThatAnEarlierReleasePackedHaveOneTeam() {
    Owners owners = Owners.unpack(HexFormat.of().parseHex("789ce3606061e1626360e1020000e1002f"));
    assertThat(owners.seatOfGroup()).isEqualTo(OF_GROUP);
    assertThat(owners.seatOfHelper()).isEqualTo(OF_HELPER);
    assertThat(owners.teams()).isEqualTo(Teams.ONE);
  }

  @Test
  void oneTeamIsPackedAsEarlierReleasesReadIt() {
    byte[] packed = new Owners(OF_GROUP, OF_HELPER).pack();
    assertThat(Wire.unpack(Owners.OfOneTeam.class, packed).seatOfHelper()).isEqualTo(OF_HELPER);
  }

  @Test
  void teamsOutlastPacking() {
    int[] cellOfSeat = {3, 0, 1, 0, 0, 2};
    byte[] packed = new Owners(OF_GROUP, OF_HELPER, cellOfSeat, new int[] {2, 4}).pack();
    Teams teams = Owners.unpack(packed).teams();
    assertThat(teams.cellOfGroup()).containsExactly(3, 1, 1, 2);
    assertThat(teams.cellOfHelper()).containsExactly(3, 1, 2);
    assertThat(teams.spans()).containsExactly(2, 4);
  }
}
