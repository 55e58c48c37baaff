package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.Position;
import takt.base.Messenger;
import takt.base.Roster;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.job.Settings;
import takt.engine.log.Manifest;
import takt.engine.meta.Rosters;
import takt.engine.meta.Scope;
import takt.engine.pick.BatchFinder;
import takt.engine.pick.RecordId;
import takt.engine.pick.RowPicks;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.Fraud;
import takt.store.Blocks;
import takt.store.client.BlockClient;

/** A client asks for the rows of every seventh record, as a gateway does. */
class RowPicksTest {
  private static final int PARTITIONS = 6;
  private static final int BATCHES = 40;

  private final List<RecordId> answered = new ArrayList<>();
  private final List<RecordId> wanted = new ArrayList<>();

  /** Thirty workers are asked in groups. The dead makers' blocks are picked by others. */
  @ParameterizedTest
  @CsvSource({"4, OFF", "8, ON", "30, OFF"})
  void eachRecordGetsItsOneRowAndNoOtherThoughMakersHaveDied(int workers, Settings.Twin twin) {
    Trial trial = Runs.cluster(1, workers);
    Settings settings = Runs.settings(10, 1_000, Settings.Shuffling.AUTOMATIC).withTwin(twin);
    Run run =
        Runs.paced(trial, new Fraud(5_000), Traffic.steady(PARTITIONS, BATCHES, 100), settings);
    run.until(BATCHES / 2);
    for (Position cut : run.manifests().get(BATCHES / 2).cuts()) {
      LongStream.iterate(0, offset -> offset < cut.offset() * 3 / 2, offset -> offset + 7)
          .forEach(offset -> wanted.add(new RecordId(cut.partition(), offset)));
    }
    assertThat(run.manifests().get(1).blocks()).hasSizeGreaterThanOrEqualTo(workers == 30 ? 25 : 4);

    JobRecord job = run.ledger().record();
    World gateway = trial.sim().addMachine("gateway").start();
    gateway.loop().execute(() -> ask(gateway, job, () -> trial.cluster().roster()));
    trial.cluster().workers().get(1).machine().kill();

    trial.await(() -> answered.size() >= wanted.size(), Trial.PATIENCE_MS, () -> "answers lack");
    assertThat(wanted).hasSizeGreaterThan(100);
    assertThat(Set.copyOf(answered)).isEqualTo(Set.copyOf(wanted));
  }

  private void ask(World world, JobRecord job, Supplier<Roster> roster) {
    Scope scope = new Scope(world);
    Messenger messenger = new Messenger(world);
    Blocks blocks = new BlockClient(world, messenger);
    Rosters.follow(world, blocks::use);
    RowPicks picks = new RowPicks(world, messenger, blocks, roster);
    BatchFinder.Listener listener =
        new BatchFinder.Listener() {
          @Override
          public void found(Scope work, Manifest batch, List<RecordId> records, Runnable done) {
            picks.pick(
                work,
                batch,
                records,
                picked -> {
                  note(job, batch, records, picked.rows());
                  done.run();
                });
          }

          @Override
          public void gone(List<RecordId> records) {
            throw new AssertionError("nothing is trimmed");
          }
        };
    new BatchFinder(scope, blocks, job.id(), listener).find(wanted);
  }

  private void note(JobRecord job, Manifest batch, List<RecordId> records, byte[] rows) {
    List<RecordId> owners = new ArrayList<>();
    for (OutputSchema output : job.traits().outputs()) {
      for (RowReader row = new RowReader(output).open(rows); row.next(); ) {
        assertThat(row.getLong(0)).isEqualTo(batch.batch());
        owners.add(new RecordId((int) row.getLong(1), row.getLong(2)));
      }
    }
    assertThat(owners).containsExactlyInAnyOrderElementsOf(records);
    answered.addAll(records);
  }
}
