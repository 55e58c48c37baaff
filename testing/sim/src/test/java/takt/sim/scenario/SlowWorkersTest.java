package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Settings;
import takt.sim.cluster.SimNode;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;

/** Workers that answer, but keep making batches late. */
class SlowWorkersTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 26})
  void oneThatStuttersIsLeftOutWithinSeconds(int workers) {
    Run run = submit(workers, workers, 120, Runs.ONE_ATTEMPT).until(30);
    long sinceMs = run.sim().unixMs();
    worker(run, 1).machine().stutter(400, 100);
    run.until(110);
    assertThat(leftOut(run)).containsExactly(worker(run, 1).id());
    assertThat(run.catchUpMs(sinceMs)).isBetween(1L, 5000L);
  }

  @Test
  void itStaysOutWhileItStuttersAndThenComesBack() {
    Run run = submit(4, 4, 1000, Runs.ONE_ATTEMPT).until(30);
    long sinceMs = run.sim().unixMs();
    Runnable mend = worker(run, 2).machine().stutter(400, 100);
    run.until(700);
    assertThat(job(run).workers()).isEqualTo(3);
    mend.run();
    run.until(950);
    assertThat(job(run).workers()).isEqualTo(4);
    assertThat(run.finish().catchUpMs(sinceMs)).isLessThan(5000);
  }

  @Test
  void itsPartnerHidesItAndALaterFailure() {
    Run run = submit(8, 8, 400, Settings.DEFAULT.withTwin(Settings.Twin.ON)).until(100);
    long sinceMs = run.sim().unixMs();
    worker(run, 1).machine().stutter(400, 100);
    run.until(200);
    assertThat(job(run).twinInStep()).isTrue();
    worker(run, 2).machine().freeze();
    assertThat(run.until(300).catchUpMs(sinceMs)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 200})
  void aSlowOneIsLeftOut(int times) {
    Run run = submit(4, 256, 200, Runs.ONE_ATTEMPT);
    run.owner().job().log().setCost(25_000);
    run.until(30);
    long sinceMs = run.sim().unixMs();
    worker(run, 1).machine().slowDown(times);
    run.until(190);
    assertThat(job(run).workers()).isEqualTo(3);
    assertThat(run.finish().catchUpMs(sinceMs)).isLessThan(10_000);
  }

  @Test
  void noneIsLeftOutForItsLoad() {
    Run run = submit(4, 1, 200, Runs.ONE_ATTEMPT).until(30);
    run.owner().job().log().setCost(40_000_000);
    assertThat(leftOut(run.until(190))).isEmpty();
  }

  @Test
  void aKeyThatMakesAnyWorkerLookSlowCostsOneExclusionAtMost() {
    Traffic traffic = Traffic.steady(4, 1500, 50);
    Run run = Runs.paced(Runs.cluster(1, 6), new Costly(800), traffic, Runs.ONE_ATTEMPT);
    assertThat(leftOut(run.until(1490))).hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void noneIsLeftOutWhereAllStutter() {
    Run run = submit(6, 6, 400, Runs.ONE_ATTEMPT).until(30);
    SplittableRandom random = new SplittableRandom(1);
    for (SimNode worker : run.trial().cluster().workers()) {
      worker.machine().stutter(random.nextLong(220, 300), random.nextLong(400, 900));
    }
    assertThat(leftOut(run.until(390))).isEmpty();
  }

  @Test
  void noneIsLeftOutForARarePause() {
    Run run = submit(4, 4, 400, Runs.ONE_ATTEMPT).until(30);
    worker(run, 1).machine().stutter(400, 6000);
    assertThat(leftOut(run.until(390))).isEmpty();
  }

  private static Run submit(int workers, int partitions, int batches, Settings settings) {
    return Runs.paced(
        Runs.cluster(1, workers), new Fraud(500), Traffic.steady(partitions, batches, 4), settings);
  }

  private static SimNode worker(Run run, int index) {
    return run.trial().cluster().workers().get(index);
  }

  private static ClusterView.Job job(Run run) {
    return Runs.clusterView(run.trial()).jobs().get(0);
  }

  private static List<String> leftOut(Run run) {
    return Runs.clusterView(run.trial()).events().stream()
        .map(ClusterView.Event::text)
        .filter(text -> text.startsWith("goes on without "))
        .map(text -> text.substring("goes on without ".length(), text.indexOf(',')))
        .toList();
  }
}
