package takt.sim.drill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The two collapses of large clusters, on few workers. Each has controls on the same cores. */
class OverloadTest {
  /** A quarter of a core for each worker, of which the job's records need about a fifth. */
  private static final String FROM_KAFKA =
      "--one-machine 4 --rate 125000 --cards 5000000 --drill calm --seconds 2 --patience 1";

  /** All 16 workers can take this surge, and half of them cannot. */
  private static final String SURGE =
      "--rate 1000000 --drill surge --surge-rate 5000000 --surge-hot 0.15 --patience 10";

  @Test
  void manyWorkersKeepUpFromKafkaToKafka() {
    requireSinkOnTime(FROM_KAFKA + " --kafka 24 --spread all --twin on");
  }

  @Test
  void fewOfThoseWorkersKeepUp() {
    requireSinkOnTime(FROM_KAFKA + " --kafka 24 --spread 4 --twin off");
  }

  @Test
  void allOfThemKeepUpWithFewPublishers() {
    requireSinkOnTime(FROM_KAFKA + " --kafka 2 --spread all --twin on");
  }

  @Test
  void aCrowdsJobTakesItsSparesBeforeItIsLate() {
    Period calm =
        Drills.run(
            1, 16, "--one-machine 12 --rate 4500000 --cards 5000000 --drill calm --seconds 30");
    assertThat(calm.events()).anyMatch(event -> event.contains("on 12 workers, moving"));
    assertThat(calm.latency().worst()).isLessThan(400);
  }

  @Test
  void aSurgeLeavesNoLag() {
    for (long seed = 3; seed <= 5; seed++) {
      requireCatchUp(seed, SURGE);
    }
  }

  @Test
  void theSameSurgeLeavesNoLagWithNoPairsAndNoStarvedWorker() {
    requireCatchUp(3, SURGE + " --twin off --stolen 0");
  }

  private static void requireSinkOnTime(String options) {
    Period calm = Drills.run(1, 16, options);
    assertThat(calm.caughtUp() && calm.latency().p99() < 400)
        .withFailMessage(() -> "the sink falls behind: " + calm)
        .isTrue();
  }

  private static void requireCatchUp(long seed, String options) {
    Period after = Drills.run(seed, 16, options);
    assertThat(after.caughtUp())
        .withFailMessage(() -> "the lag outlasts the surge in seed " + seed + ": " + after)
        .isTrue();
  }
}
