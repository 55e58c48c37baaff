package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import takt.engine.job.Parameter;
import takt.engine.job.Settings.Shuffling;
import takt.engine.worker.batch.AttemptContext;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Tallies;
import takt.simworld.Simulation;

/**
 * The simulator has one thread, so this takes an attempt's context from it, and calls that from
 * two.
 */
class StepRaceTest {
  private static final int CALLS = 3_000_000;

  @Test
  void everyLaneGetsTheParametersOfTheBatchThatItAsksFor() throws InterruptedException {
    AttemptContext context = contextOfAReplayAcrossASet();
    long from = context.job.parameters().get(0).fromBatch();
    LongAdder wrong = new LongAdder();
    List<Thread> lanes = new ArrayList<>();
    for (long batch : new long[] {from - 1, from}) {
      Map<String, String> right = Parameter.valuesAt(context.job.parameters(), batch);
      lanes.add(
          new Thread(
              () -> {
                for (int i = 0; i < CALLS; i++) {
                  wrong.add(context.step(batch, new byte[0]).parameters().equals(right) ? 0 : 1);
                }
              }));
    }
    lanes.forEach(Thread::start);
    for (Thread lane : lanes) {
      lane.join();
    }
    assertThat(wrong.sum()).as("steps with another batch's parameters").isZero();
  }

  private static AttemptContext contextOfAReplayAcrossASet() {
    Trial trial = new Trial(new Simulation(1), Shape.of(4).splittingEagerly());
    List<AttemptContext> seen = new ArrayList<>();
    Spy.onLanes(
        trial,
        (call, args) -> {
          if (call.equals("runFirst")) {
            find(args[1], 2, seen);
          }
          return true;
        });
    Run run =
        Runs.paced(
            trial,
            new Tallies(2),
            Traffic.steady(8, 100, 3),
            Runs.settings(50, 60_000, Shuffling.DIRECT));
    run.until(10).owner().setParameter("factor", "5");
    run.until(20);
    trial.cluster().workers().get(1).machine().kill();
    run.until(30);
    return seen.get(seen.size() - 1);
  }

  /** A replay's input is a lambda of its batch range, which has the context. */
  private static void find(Object in, int depth, List<AttemptContext> into) {
    if (in instanceof AttemptContext context) {
      into.add(context);
    } else if (in != null && depth > 0 && in.getClass().getName().startsWith("takt.engine")) {
      for (Field field : in.getClass().getDeclaredFields()) {
        field.setAccessible(true);
        try {
          find(field.get(in), depth - 1, into);
        } catch (IllegalAccessException e) {
          throw new AssertionError(e);
        }
      }
    }
  }
}
