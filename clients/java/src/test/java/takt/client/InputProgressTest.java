package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.api.connector.Position;
import takt.base.World;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.SinkRoute;
import takt.engine.log.Manifest;
import takt.engine.log.Published;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.runtime.input.PartitionSet;
import takt.simworld.Simulation;

class InputProgressTest {
  private final Simulation sim = new Simulation(5);
  private final World world = sim.addMachine("coordinator").start();
  private final FakeLog log = new FakeLog(sim, world, false);

  @Test
  void withoutAnOutsideSinkAllThatIsCommittedIsDone() {
    assertThat(progress()).isEqualTo(InputProgress.NONE);
    log.commitUpTo(at(10));
    Manifest last = log.commitUpTo(at(20));
    log.append(last.emptyUntil(9));
    assertThat(progress()).isEqualTo(new InputProgress(9, at(20)));
  }

  @Test
  void withOneOnlyWhatItHasIsDone() {
    addOutsideSink();
    log.commitUpTo(at(10));
    log.commitUpTo(at(20));
    assertThat(progress()).isEqualTo(InputProgress.NONE);
    byte[] first = Published.FORMAT.encode(new Published(0));
    log.put(MetastorePaths.PUBLISHED, new byte[0]);
    log.put(SinkRoute.publishedPath(log.job.id(), 0), first);
    assertThat(progress().positions()).isEqualTo(at(10));
  }

  @Test
  void aJobFromAnExportHasDoneAllBeforeItsLog() {
    addOutsideSink();
    List.of(10, 20, 30).forEach(offset -> log.commitUpTo(at(offset)));
    log.trimBefore(1);
    assertThat(progress().positions()).isEqualTo(at(20));
  }

  @Test
  void eachSourceGetsItsOwnPartitions() {
    var second = new Position(PartitionSet.number(1, 3), 8, 0);
    var both = new InputProgress(0, List.of(new Position(3, 7, 0), second));
    assertThat(both.in(0, 2)).containsExactly(new Position(3, 7, 0));
    assertThat(both.in(1, 2)).containsExactly(new Position(3, 8, 0));
    assertThat(both.in(0, 1)).isEqualTo(both.positions());
  }

  private static List<Position> at(long offset) {
    return List.of(new Position(0, offset, 0));
  }

  private void addOutsideSink() {
    JobRecord job = log.job;
    JobSpec old = job.spec();
    Endpoint sink = new Endpoint("kafka", "out", "");
    var spec = new JobSpec(old.id(), "j", old.code(), old.source(), sink, old.settings(), null);
    log.update(JobRecord.of(spec, job.traits(), job.fence(), job.state()));
  }

  private InputProgress progress() {
    List<InputProgress> answers = new ArrayList<>();
    Scope scope = new Scope(world);
    sim.runFor(500);
    scope.execute(() -> InputProgress.NONE.renew(scope, log, log.job, answers::add));
    sim.runFor(500);
    assertThat(answers).hasSize(1);
    return answers.get(0);
  }
}
