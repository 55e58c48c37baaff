package takt.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.engine.job.Settings.Shuffling;

class PairingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "288 | 1 | AUTOMATIC | [6, 4, 4, 3]",
        "288 | 8 | AUTOMATIC | [8, 6, 6]",
        "64 | 1 | AUTOMATIC | [4, 4, 4]",
        "64 | 8 | AUTOMATIC | [8, 8]",
        "24 | 1 | AUTOMATIC | [24]",
        "24 | 1 | GRID | [3, 2, 2, 2]",
        "288 | 1 | DIRECT | [288]"
      })
  void smallWorkersTakeAHopMoreToSendFewerFrames(
      int places, int lanes, Shuffling shuffling, String sides) {
    assertThat(Arrays.toString(Pairing.sidesOf(places, lanes, shuffling))).isEqualTo(sides);
  }
}
