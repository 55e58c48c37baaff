package takt.sim.drill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What changes cost where all nodes share cores that are over half busy. */
class CrowdedCoresTest {
  /** At the default scale of 5,625 a batch has twice its real bytes, and at 400 its real ones. */
  @ParameterizedTest
  @CsvSource({"1, ''", "2, --scale 400 --seconds 8"})
  void aRestartMakesNoBatchLate(long seed, String options) {
    Period restart =
        Drills.run(
            seed,
            4,
            "--one-machine 3 --rate 1800000 --cards 10000000 --twin off --spread all"
                + " --drill calm,restart "
                + options);
    assertThat(restart.events()).anyMatch(event -> event.contains("it has stopped"));
    assertThat(restart.latency().worst()).as("worst latency in ms").isLessThan(400);
  }

  @Test
  void aFreezeAfterAWideningCostsUnderTenSeconds() {
    Period freeze =
        Drills.run(
            1,
            16,
            "--one-machine 12 --rate 4500000 --cards 5000000"
                + " --drill calm,freeze --seconds 22 --patience 10");
    assertThat(freeze.events()).anyMatch(event -> event.contains("on 11 workers, rebuilding"));
    assertThat(freeze.caughtUp()).as("on time within 10 s").isTrue();
  }
}
