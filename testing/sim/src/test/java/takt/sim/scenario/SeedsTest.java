package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.simworld.Simulation;

class SeedsTest {
  /** A seed draws its storm from a list of kinds, so a further kind gives it another storm. */
  private static final List<Fault> KINDS_OF_PINNED_SEEDS =
      List.copyOf(
          EnumSet.complementOf(
              EnumSet.of(Fault.WRONG_METASTORE, Fault.WRONG_CLOCK_AT_START, Fault.REUSE_NAME)));

  @Test
  void everyPromiseHoldsThroughHundredsOfStorms() {
    LongStream.range(0, 300).parallel().forEach(seed -> new Seed(seed, Scenario.ANY_SIZE).run());
  }

  @Test
  void everyPromiseHoldsWhenFramesGoInPieces() {
    LongStream.range(1000, 1060)
        .filter(Scenario::cutsFrames)
        .parallel()
        .forEach(seed -> new Seed(seed, Scenario.ANY_SIZE).run());
  }

  @Test
  void everyDescriptionThatAStormWritesGivesTheSameJob() {
    LongStream.range(1060, 1160)
        .filter(Scenario::hasArchives)
        .parallel()
        .forEach(seed -> new Seed(seed, Scenario.ANY_SIZE).run());
  }

  /** Each once found a job that was slow to go on, or a batch that closed early. */
  @ParameterizedTest
  @ValueSource(longs = {351_022, 352_374, 364_266, 2_013_070, 9_100_810, 9_304_742})
  void everyPromiseHoldsInStormsThatOnceBrokeOne(long seed) {
    new Scenario(new Simulation(seed), Scenario.ANY_SIZE).run(KINDS_OF_PINNED_SEEDS);
    new Seed(seed, Scenario.ANY_SIZE).run();
  }

  @Test
  void everyPromiseHoldsOnAGridOfFortyWorkers() {
    new Seed(1, 40).run();
  }

  @Test
  void aSeedRepeatsItsRunWithOrWithoutALog() {
    for (long number = 0; number < 5; number++) {
      Seed seed = new Seed(number, 4);
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      Simulation logged = seed.run(sim -> sim.logTo(first::add));
      seed.run(sim -> sim.logTo(second::add));
      assertThat(second).isNotEmpty().isEqualTo(first);
      assertThat(seed.run().eventsRun()).isEqualTo(logged.eventsRun());
    }
  }
}
