package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SittersTest {
  private static final long LATE = 20;

  @Test
  void ofTwoThatAreInExactlyOneIsSpared() {
    for (long trail : new long[] {0, 30, 31, 900}) {
      var sitters = new Sitters(Map.of(1, 30L, 2, trail), LATE);
      assertThat(sitters.standsIn(1, 2, true)).isEqualTo(trail >= 30);
      assertThat(sitters.standsIn(2, 1, true)).isEqualTo(trail < 30);
      assertThat(sitters.standsIn(2, 2, true)).isFalse();
      assertThat(sitters.standsIn(0, 2, true)).isTrue();
    }
  }

  @Test
  void oneThatIsOutComesBackOnlyForAMuchSlowerOne() {
    assertThat(new Sitters(Map.of(1, 30L, 2, 60L), LATE).standsIn(2, 1, false)).isTrue();
    assertThat(new Sitters(Map.of(1, 30L, 2, 200L), LATE).standsIn(2, 1, false)).isFalse();
  }
}
