package takt.platform.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MemberProbeTest {
  @Test
  void aSilentMajorityIsAskedAgain() {
    Iterator<Map<Integer, String>> rounds = List.of(Map.of(0, "a"), Map.of(1, "b")).iterator();
    assertThat(MemberProbe.gather(3, limitMs -> rounds.next())).containsOnlyKeys(0, 1);
  }

  @Test
  void aSilentMinorityIsNotWaitedForTwice() {
    Iterator<Map<Integer, String>> rounds = List.of(Map.of(0, "a", 1, "b")).iterator();
    assertThat(MemberProbe.gather(3, limitMs -> rounds.next())).containsOnlyKeys(0, 1);
  }
}
