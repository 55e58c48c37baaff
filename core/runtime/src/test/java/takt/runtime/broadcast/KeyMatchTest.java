package takt.runtime.broadcast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import takt.runtime.DamagedDataException;

class KeyMatchTest {
  @Test
  void aWordGivesItsMarkOrDamage() {
    for (KeyMatch match : KeyMatch.values()) {
      assertThat(KeyMatch.of(match.word())).isEqualTo(match);
    }
    for (long word : new long[] {-1, KeyMatch.values().length, 1L << 32}) {
      assertThatThrownBy(() -> KeyMatch.of(word)).isInstanceOf(DamagedDataException.class);
    }
  }
}
