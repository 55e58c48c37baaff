package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.protocol.Trail;
import takt.engine.worker.host.Trails;
import takt.runtime.Lane;
import takt.simworld.SimMachine;
import takt.simworld.SimProcess;
import takt.simworld.Simulation;

/** What a worker's process leaves for the next one. */
class TrailsTest {
  private static final JobRecord JOB =
      JobRecord.of(
          new JobSpec(
              7,
              "pay",
              Code.untried("pay", Map.of(), 4),
              Endpoint.STORE,
              Endpoint.STORE,
              Settings.DEFAULT,
              null),
          new JobRecord.Traits(List.of(), false, true, false, 0, "", Map.of(), true),
          new Fence(2, 3),
          JobState.RUNNING);

  private final Simulation sim = new Simulation(1);
  private final SimMachine machine = sim.addMachine("w0");
  private final SimProcess process = machine.start();
  private Lane.Tracker tracker;

  @Test
  void theRecordInHandIsToldOnce() throws IOException {
    long[] words = new long[16];
    inAStage(
        () -> {
          tracker.entered(9, 1000);
          sim.runFor(1000);
          tracker.entered(9, 1001);
          process.lastingWords().get(words);
          machine.kill();
        });

    assertThat(words).startsWith(1, 0, 0, 0, 0, 0, 0, 0, 7, 2, 3, 4, 5, 0x6_0000_0009L, 1001);
    assertThat(leftForTheNext())
        .containsExactly(new Trail(new Fence(2, 3), new Trail.Place(7, 0, 4, 5, 6, 9, 1001)));
    assertThat(leftForTheNext()).isEmpty();
  }

  @Test
  void aKillDuringASlowRecordLeavesNone() throws IOException {
    inAStage(
        () -> {
          tracker.entered(9, 1000);
          sim.runFor(250);
          machine.kill();
        });

    assertThat(leftForTheNext()).isEmpty();
  }

  @Test
  void aKillBeforeTheFirstRecordLeavesNone() throws IOException {
    inAStage(machine::kill);

    assertThat(leftForTheNext()).isEmpty();
  }

  @Test
  void aKillAfterTheStageLeavesNone() throws IOException {
    inAStage(() -> tracker.entered(9, 1000));

    assertThat(leftForTheNext()).isEmpty();
  }

  private List<Trail> leftForTheNext() {
    machine.kill();
    return new Trails(machine.start(), () -> {}).left();
  }

  private void inAStage(Runnable work) throws IOException {
    Lane lane =
        (Lane)
            Proxy.newProxyInstance(
                Lane.class.getClassLoader(),
                new Class<?>[] {Lane.class},
                (proxy, track, arguments) -> tracker = (Lane.Tracker) arguments[0]);
    new Trails(process, () -> {})
        .follow(
            JOB,
            List.of(),
            5,
            6,
            lane,
            its -> {
              work.run();
              return true;
            });
  }
}
