package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.base.Metastore;
import takt.engine.meta.MetastorePaths;
import takt.sim.check.Violation;
import takt.simworld.Simulation;

/** Takes one safeguard away from outside the product, and sees the ordinary seeds notice. */
class SabotageTest {
  private static final int SEEDS = 60;

  @Test
  void theLossOfTheFenceIsCaught() {
    assertCaught(
        "stale fence",
        trial ->
            trial
                .sim()
                .metastore()
                .ignoreVersions(
                    change ->
                        change instanceof Metastore.Check check
                            && check.path().startsWith(MetastorePaths.JOBS)));
  }

  @Test
  void theLossOfTheUndoIsCaught() {
    assertCaught(
        "is not the plain loop's",
        trial -> Spy.onLanes(trial, (call, args) -> !call.equals("undoAfter")));
  }

  @Test
  void theLossOfFsyncIsCaught() {
    assertCaught(
        "waits for the block",
        trial -> trial.cluster().workers().forEach(worker -> worker.machine().disk().ignoreSync()));
  }

  private static void assertCaught(String symptom, Consumer<Trial> sabotage) {
    Optional<String> caught =
        LongStream.range(0, SEEDS)
            .mapToObj(seed -> violation(seed, sabotage))
            .filter(message -> message.contains(symptom))
            .findFirst();
    assertThat(caught).as("a violation that says '%s'", symptom).isPresent();
  }

  private static String violation(long seed, Consumer<Trial> sabotage) {
    Scenario scenario = new Scenario(new Simulation(seed), Scenario.ANY_SIZE);
    sabotage.accept(scenario.trial());
    try {
      scenario.run();
      return "";
    } catch (Violation e) {
      return e.getMessage();
    }
  }
}
