package takt.engine.coordinator.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.WholeBatch;
import takt.base.Metastore;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.Reign;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Export;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.Pack;
import takt.engine.job.SinkRoute;
import takt.engine.log.Head;
import takt.engine.log.LogSegment;
import takt.engine.log.Manifest;
import takt.engine.log.Precedents;
import takt.engine.log.Precedents.Run;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.publish.AppendProgress;

/**
 * The time until a restored job has made again all batches that its originals are known to have
 * made. It begins when their {@link Precedents} are stored, and ends when those are deleted.
 * Meanwhile the restored job takes no change and leaves the archive as it found it, so another can
 * still follow. Used on the loop.
 */
final class Probation {
  static final String REFUSAL =
      "the job has yet to make batches again that the job before it has committed; try again once"
          + " it has caught up. If it is held or has failed in such a batch, mend the cause, or"
          + " submit it again";

  private final LeaderTerm term;
  private final Scope scope;
  private final MetastoreCalls meta;
  private final String path;
  private boolean isKnown;
  private @Nullable Precedents stored;

  Probation(LeaderTerm term, Scope scope, JobSpec job) {
    this.term = term;
    this.scope = scope;
    meta = new MetastoreCalls(scope);
    path = MetastorePaths.precedents(job.id());
    isKnown = requireNonNull(job.archiving()).originalJob() == null;
  }

  /** As of the last {@link #review}. */
  boolean lasts() {
    return stored != null;
  }

  /** The original job's, while it lasts. */
  String fingerprint() {
    return requireNonNull(stored).fingerprint();
  }

  /** For a restored job that has taken the archive over, and has yet to describe itself. */
  void begin(JobRecord restoredJob, Runnable done, Consumer<String> failed) {
    Consumer<Precedents> store =
        found -> {
          isKnown = false;
          meta.write(
              () -> asLeader(new Metastore.Create(path, Precedents.FORMAT.encode(found))),
              path,
              entry -> entry != null,
              isStored -> {
                if (isStored) {
                  done.run();
                } else {
                  failed.accept("the metastore has refused a write");
                }
              });
        };
    JobAtRoundStart.read(
        scope,
        restoredJob,
        term.context().clock().millis(),
        now ->
            new JarBlocks(scope, term.context().blocks())
                .fetch(
                    restoredJob.spec().code(),
                    jar -> StoreCall.run(scope, () -> gather(now, jar), store, failed)));
  }

  /** Ends it if the restored job has come far enough. */
  void review(Head head, Runnable done) {
    if (!isKnown) {
      meta.latest(
          path,
          found -> {
            stored = found == null ? null : Precedents.FORMAT.decode(found.data());
            isKnown = true;
            review(head, done);
          });
    } else if (stored != null && head.committed() >= stored.lastBatch()) {
      stored = null;
      meta.write(() -> asLeader(new Metastore.Delete(path)), applied -> done.run());
    } else {
      done.run();
    }
  }

  private List<Metastore.Change> asLeader(Metastore.Change change) {
    return List.of(
        new Metastore.Check(MetastorePaths.LEADER, Reign.leaderVersion(term.epoch())), change);
  }

  /** There are none in a mirror, or on input that each job cuts in its own way. Blocks. */
  private Precedents gather(JobAtRoundStart now, byte[] jar) throws IOException {
    JobLoader loader = term.context().loader();
    JobRecord restoredJob = now.job();
    JobSpec spec = restoredJob.spec();
    Export taken = ArchiveOwnership.taken(loader, spec);
    List<Run> outputs = new ArrayList<>();
    List<Run> replays = new ArrayList<>();
    if (requireNonNull(taken.growth()).repeatable()
        && restoredJob
            .traits()
            .input()
            .entrySet()
            .containsAll(taken.source().identity().entrySet())) {
      ArchiveStore store =
          loader.archive(requireNonNull(requireNonNull(spec.archiving()).originalJob()).address());
      for (Pack page : taken.packsOf(Pack.LINEAGE)) {
        for (Manifest made : manifestsIn(page, store)) {
          outputs.add(Run.ofOutput(made));
          replays.add(Run.ofReplay(made));
        }
      }
      // A listing counts an iterative job's batches from the end of its load.
      long zero = now.head().shownZero(restoredJob.mode());
      for (SinkRoute sink :
          now.head().isLoading(restoredJob.mode()) ? List.<SinkRoute>of() : now.openedRoutes()) {
        byte[] progress = requireNonNull(now.sinks().get(sink.index()));
        for (WholeBatch listed :
            loader.listed(spec, jar, sink, AppendProgress.FORMAT.decode(progress).reached())) {
          outputs.add(
              Run.ofOutput(
                  zero + listed.batch(),
                  zero + listed.lastBatch(),
                  listed.records(),
                  listed.digest()));
        }
      }
    }
    return Precedents.of(outputs, replays, taken.code().fingerprint());
  }

  /** None if the store lacks the pack, as a replica may. */
  private static List<Manifest> manifestsIn(Pack page, ArchiveStore store) throws IOException {
    byte[] bytes = store.read(page.name(), 0, page.sizeBytes());
    return Export.checksum(bytes) == page.blocks().get(0).checksum()
        ? LogSegment.FORMAT.decode(bytes).manifests()
        : List.of();
  }
}
