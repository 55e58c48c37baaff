package takt.sim.scenario;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import takt.base.Messenger;
import takt.engine.coordinator.Admin;
import takt.engine.job.ArchiveStore.Versioned;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;
import takt.engine.job.Pack;
import takt.sim.archive.ArchiveJudge;
import takt.sim.check.RestoredJobJudge;
import takt.sim.check.Violation;
import takt.sim.cluster.SimJob;
import takt.simworld.Simulation;
import takt.store.BlockId;
import takt.store.Blocks;
import takt.store.client.BlockClient;

/** Starts jobs from what an archive has held, each on a cluster of its own. */
final class Restores {
  /** Of each restored job. A storm writes up to some hundreds of descriptions. */
  private static final int JUDGED_COMMITS = 10;

  private Restores() {}

  /** Throws unless each description gives a job whose batches are the plain loop's. */
  static void tryAll(Simulation lost, SimJob job, ArchiveJudge archive) {
    for (ArchiveJudge.Snapshot snapshot : archive.snapshots()) {
      try {
        tryOne(lost, job, snapshot, archive.history());
      } catch (Violation e) {
        throw new Violation(
            "restored after batch %d: %s"
                .formatted(snapshot.export().descent().checkpointBatch(), e.getMessage()));
      }
    }
  }

  static void tryOne(
      Simulation lost,
      SimJob archived,
      ArchiveJudge.Snapshot snapshot,
      List<RestoredJobJudge.Past> history) {
    Export from = snapshot.export();
    Simulation sim = new Simulation(lost.seed());
    sim.runFor(lost.millis());
    Trial trial = new Trial(sim, Shape.of(3));
    SimJob job =
        new SimJob(
            archived.name(),
            archived.workload(),
            archived.log().calmIn(sim),
            archived.settings(),
            archived.jarBytes());
    trial.cluster().loader().add(job);
    ask(trial, admin -> admin.submit(job.submission().startingFrom(from, "")));
    RestoredJobJudge judge = new RestoredJobJudge(trial.cluster(), job, from, history);
    trial.await(
        importInto(trial, job.name(), from, snapshot.objects()),
        Trial.PATIENCE_MS,
        () -> "its state was not stored");
    ask(trial, admin -> admin.imported(job.name()));
    trial.await(
        () -> judge.ownCommits() >= JUDGED_COMMITS || trial.cluster().head(job.name()).ended(),
        Trial.PATIENCE_MS,
        () ->
            "it is at batch %d after %d commits; %s"
                .formatted(
                    trial.cluster().head(job.name()).committed(),
                    judge.ownCommits(),
                    requireNonNull(trial.cluster().job(job.name())).failure()));
  }

  private static void ask(Trial trial, Function<Admin, CompletableFuture<Void>> request) {
    boolean[] answered = {false};
    trial
        .cluster()
        .ask(
            request,
            (none, refusal) -> {
              Violation.unless(refusal == null, () -> "it is refused: " + refusal);
              answered[0] = true;
            });
    trial.await(() -> answered[0], Trial.PATIENCE_MS, () -> "a request has no answer");
  }

  /** Begins to store the state of a job that is importing. The result tells when that is done. */
  static BooleanSupplier importInto(
      Trial restoredJob, String name, Export from, Map<String, Versioned> objects) {
    int[] lacking = {from.chunks().size()};
    JobRecord job = requireNonNull(restoredJob.cluster().job(name));
    restoredJob
        .cluster()
        .add(
            "importer",
            "importer",
            world -> {
              Blocks blocks = new BlockClient(world, new Messenger(world));
              blocks.use(restoredJob.cluster().roster());
              store(blocks, job, from, objects, () -> lacking[0]--);
            });
    return () -> lacking[0] == 0;
  }

  private static void store(
      Blocks blocks, JobRecord job, Export from, Map<String, Versioned> objects, Runnable stored) {
    int index = 0;
    for (Pack pack : from.packsOf(Pack.STATE)) {
      ByteBuffer bytes = ByteBuffer.wrap(requireNonNull(objects.get(pack.name())).bytes());
      for (int place = 0; place < pack.blocks().size(); place++) {
        Export.Chunk chunk = Export.Chunk.of(pack.blocks().get(place));
        byte[] own = new byte[chunk.sizeBytes()];
        bytes.get(own);
        if (!pack.passedOver().get(place)) {
          long batch = from.descent().checkpointBatch();
          BlockId id =
              new BlockId(
                  job.id(), job.fence(), BlockId.Kind.CHECKPOINT, batch, chunk.group(), index++);
          blocks.put(id, Unpooled.wrappedBuffer(own), durable -> {}, stored);
        }
      }
    }
  }
}
