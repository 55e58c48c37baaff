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
import takt.engine.policy.RemakeTuning;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.client.BlockClient;

/** The state that a job has imported, which nothing can make again. */
class ImportedStateTest {
  /** {@link ArchivedRun} imports on one side, as the command of c9991584 does for an heir. */
  @Test
  void workersThatStartCopyItToTheOtherSide() {
    ArchivedRun run = new ArchivedRun(1);
    run.until(run.trial, 100);
    run.trial.cluster().nodes().forEach(node -> node.machine().kill());
    Trial heir = run.heir();
    Checkpoint.Layer imported = heir.cluster().head(NAME).checkpoint().layers().get(0);
    assertThat(run.awaitEnd(heir)).isEmpty();

    heir.cluster().workers().forEach(worker -> worker.machine().kill());
    heir.cluster().workers().forEach(worker -> worker.start());
    heir.sim().runFor(2 * RemakeTuning.MIRROR_AFTER_MS + 20_000);

    List<Boolean> isMirrored = new ArrayList<>();
    heir.cluster()
        .add(
            "reader",
            "reader",
            world -> {
              Blocks blocks = new BlockClient(world, new Messenger(world));
              blocks.use(heir.cluster().roster());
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
    heir.sim().runFor(30_000);
    assertThat(isMirrored).containsExactly(true);
  }
}
