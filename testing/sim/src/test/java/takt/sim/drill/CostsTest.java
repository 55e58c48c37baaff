package takt.sim.drill;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import takt.simworld.Work;

/** A drill's costs follow from what the code does. */
class CostsTest {
  private static final String CALM =
      "--rate 1000000 --stolen 0 --twin off --drill calm --seconds 2";

  /** Shuffle buffers are too small to be packed at both scales. */
  @Test
  void bytesAndStagesDoNotDependOnTheScale() {
    Period coarse = Drills.run(1, 8, CALM + " --scale 1250");
    Period fine = Drills.run(1, 8, CALM + " --scale 625");

    assertThat((double) coarse.volume().bytes() / fine.volume().bytes()).isCloseTo(1, within(0.15));
    assertThat(percent(coarse.median(), Work.STAGES) / percent(fine.median(), Work.STAGES))
        .isCloseTo(1, within(0.2));
  }

  @Test
  void aHotMerchantsOwnerPaysForItsRecordsAndTheirBytes() {
    Period hot = Drills.run(1, 16, CALM + " --hot 0.3");

    // 300,000 records a second take 7.5% of a core in one stage.
    assertThat(percent(hot.busiest(), Work.STAGES) - percent(hot.median(), Work.STAGES))
        .isCloseTo(7.5, within(2.5));
    // Even packed, each has over 20 bytes.
    assertThat(percent(hot.busiest(), Work.BYTES) - percent(hot.median(), Work.BYTES))
        .isGreaterThan(1.5);
  }

  @Test
  void aKillCostsALoadAndAReplayAndNoSoundWorker() {
    Period kill =
        Drills.run(1, 6, "--rate 1000000 --stolen 0 --twin off --drill calm,kill --seconds 12");

    assertThat(kill.caughtUp()).as("%s", kill).isTrue();
    assertThat(percent(kill.median(), Work.LOADING)).as("%s", kill).isGreaterThan(0);
    assertThat(percent(kill.median(), Work.REPLAY)).as("%s", kill).isGreaterThan(0);
    assertThat(kill.remedies()).isEqualTo(new Remedies(0, 0, 1));
  }

  private static double percent(Period.Cpu cpu, Work kind) {
    return requireNonNull(cpu.percents().get(kind));
  }
}
