package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LeavingWorkerTest {
  @Test
  void aWorkerHandsItsStateOverWhileTheSinkIsAway() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 70);
    var workers = run.trial.cluster().workers();
    workers.forEach(worker -> run.sink.setCutOff(worker.machine().address(), true));
    run.await("the wait", () -> !Runs.clusterView(run.trial).jobs().get(0).waitingFor().isEmpty());

    AtomicBoolean hasEnded = new AtomicBoolean();
    run.trial.cluster().terminate(workers.get(1), () -> hasEnded.set(true));
    run.await("the worker's end", hasEnded::get);
    run.runFor(3_000);

    assertThat(Runs.clusterView(run.trial).events())
        .noneMatch(event -> event.text().contains("rebuilding"));
  }
}
