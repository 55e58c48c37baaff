package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.sim.scenario.ArchivedRun.NAME;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.base.Messenger;
import takt.engine.log.Checkpoint;
import takt.engine.log.LayerChecks;
import takt.engine.meta.Scope;
import takt.engine.policy.RecomputeTuning;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.client.BlockClient;

/** The state that a job has imported, which nothing can make again. */
class ImportedStateTest {
  /**
   * {@link ArchivedRun} imports on one side, as the command of c9991584 does for a restored job.
   */
  @Test
  void workersThatStartCopyItToTheOtherSide() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 100);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    Trial restoredJob = run.restoredJob();
    Checkpoint.Layer imported = restoredJob.cluster().head(NAME).checkpoint().layers().get(0);
    assertThat(run.awaitEnd(restoredJob)).isEmpty();

    restoredJob.cluster().workers().forEach(worker -> worker.machine().kill());
    restoredJob.cluster().workers().forEach(worker -> worker.start());
    restoredJob.sim().runFor(2 * RecomputeTuning.MIRROR_AFTER_MS + 20_000);

    List<Boolean> isMirrored = new ArrayList<>();
    restoredJob
        .cluster()
        .add(
            "reader",
            "reader",
            world -> {
              Blocks blocks = new BlockClient(world, new Messenger(world));
              blocks.use(restoredJob.cluster().roster());
              LayerChecks.chunksOf(
                  new Scope(world),
                  blocks,
                  imported,
                  chunks ->
                      blocks.check(
                          chunks.orElseThrow().stream().map(BlockRef::mirror).toList(),
                          () -> true,
                          isMirrored::add));
            });
    restoredJob.sim().runFor(30_000);
    assertThat(isMirrored).containsExactly(true);
  }
}
