package takt.server.replay;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.client.ExportFolder;
import takt.client.JobHistory;
import takt.client.NotFoundException;
import takt.client.TaktException;
import takt.engine.job.Code;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.log.Head;
import takt.engine.log.Manifest;
import takt.engine.recompute.Rerun;
import takt.runtime.LocalRun;
import takt.server.job.Loader;

/**
 * A range of past batches, and the nearest state before it from which they can be made again: one
 * of the cluster's checkpoints, an export, or the job's empty start. It changes nothing in the
 * cluster. Batches are as users count them.
 */
public final class OfflineReplay {
  /** Hears of each batch of the range, once its digests are confirmed. */
  public interface Listener {
    /**
     * @param revision of the code that made it
     * @param rows of all outputs, for {@link takt.runtime.RowReader#open}
     */
    void confirmed(long batch, long records, long digest, int revision, List<byte[]> rows)
        throws IOException;
  }

  private static final long EMPTY_START = -1;

  private final JobHistory history;
  private final JobRecord job;
  private final @Nullable ExportFolder export;
  private final long fromBatch;
  private final long toBatch;

  /** The batch of the log that users see as batch 0. */
  private final long zero;

  /** The batch of the log after which the replay starts. */
  private final long base;

  /** Throws {@link NotFoundException}, saying what is in reach, unless the whole range is. */
  public OfflineReplay(
      JobHistory history, @Nullable ExportFolder export, long fromBatch, long toBatch) {
    this.history = history;
    this.export = export;
    this.fromBatch = fromBatch;
    this.toBatch = toBatch;
    job = history.job();
    Head head = history.head();
    zero = head.shownZero(job.mode());
    long last = head.shownCommitted(job.mode());
    if (last < job.spec().firstBatch()) {
      throw new NotFoundException("job '" + job.spec().name() + "' has committed no batch yet");
    }
    TreeSet<Long> bases = new TreeSet<>(history.checkpoints().keySet());
    if (head.firstLineage() == 0 && job.spec().beganEmpty()) {
      bases.add(EMPTY_START);
    }
    if (export != null && export.export().descent().firstBatch() > 0) {
      bases.add(batchOf(export));
    }
    long first = firstAfter(bases.first());
    if (fromBatch < first || toBatch > last) {
      throw outOfReach(first, last);
    }
    // An iterative job's batch 0 includes its load.
    base = fromBatch == 0 ? EMPTY_START : requireNonNull(bases.lower(zero + fromBatch));
  }

  /** Where the replay starts, for people. */
  public String start() {
    if (base == EMPTY_START) {
      return "the job's start";
    }
    return (startsFromExport() ? "the export" : "the checkpoint")
        + " before batch "
        + firstAfter(base);
  }

  /**
   * Runs every batch from the start to the range's end, and confirms each, also before the range.
   *
   * @param scratch a folder for jars
   * @param progress hears of each batch that is run before the range
   * @throws TaktException if one comes out differently, naming the cause
   */
  public void run(Path scratch, Listener listener, LongConsumer progress) throws IOException {
    var unused = run(scratch, listener, progress, rerun -> true);
  }

  /** Like {@link #run}, for the state after the range's last batch. */
  LocalRun.Checkpoint stateAtEnd(Path scratch) throws IOException {
    return run(
        scratch,
        (batch, records, digest, revision, rows) -> {},
        batch -> {},
        rerun -> rerun.stateAfter(zero + toBatch));
  }

  private <T> T run(
      Path scratch, Listener listener, LongConsumer progress, Function<Rerun, T> atEnd)
      throws IOException {
    Loader loader = new Loader(scratch, Loader.Rehearser.NONE, history.access());
    Rerun.Revisions revisions =
        revision -> {
          Code code = history.code(revision).orElse(null);
          if (code == null) {
            return Optional.empty();
          }
          LoadedJob loaded = loader.load(job.spec().with(code), history.jar(code));
          loaded.program().readFilesFrom(history::file);
          return Optional.of(loaded);
        };
    try (Rerun rerun =
        new Rerun(history.jobFor(base + 1, zero + toBatch), revisions, System::currentTimeMillis)) {
      if (base != EMPTY_START) {
        rerun.startAfter(
            base, history.lineage(base).get(0), history.lineage(base + 1).get(0).revision());
        readState(rerun::restore);
      }
      List<byte[]> rows = new ArrayList<>();
      long digest = 0;
      long end = zero + toBatch;
      for (long next = base + 1; next <= end; ) {
        for (Manifest manifest : history.lineage(next)) {
          if (manifest.batch() > end) {
            break;
          }
          if (manifest.isSkipped() && manifest.lastBatch() <= end) {
            rerun.passOver(manifest);
          }
          byte[] made =
              manifest.isSkipped()
                  ? new byte[0]
                  : rerun.confirm(manifest, nameOf(manifest.batch()));
          next = manifest.lastBatch() + 1;
          if (fromBatch > 0 && next <= zero + fromBatch) {
            progress.accept(Math.max(0, manifest.lastBatch() - zero));
            continue;
          }
          rows.add(made);
          digest += manifest.digest();
          for (long batch = Math.max(manifest.batch(), zero + fromBatch);
              batch < next && batch <= end;
              batch++) {
            listener.confirmed(
                batch - zero,
                manifest.totals().records(),
                digest,
                manifest.revision(),
                List.copyOf(rows));
            rows.clear();
            digest = 0;
          }
        }
      }
      return atEnd.apply(rerun);
    } catch (Rerun.Mismatch e) {
      throw new TaktException(String.valueOf(e.getMessage()), e);
    } catch (InputLostException e) {
      Long later = history.checkpoints().higherKey(base);
      throw new TaktException(
          "the replay from "
              + start()
              + " needs input that has changed or gone: "
              + e.getMessage()
              + (later == null
                  ? ""
                  : ". Batches from " + firstAfter(later) + " on start from a later checkpoint"),
          e);
    }
  }

  private void readState(JobHistory.ChunkSink into) throws IOException {
    if (startsFromExport()) {
      requireNonNull(export).readState(into);
    } else {
      history.readCheckpoint(requireNonNull(history.checkpoints().get(base)), into);
    }
  }

  private boolean startsFromExport() {
    return export != null && export.export().descent().checkpointBatch() == base;
  }

  private long batchOf(ExportFolder folder) {
    Export given = folder.export();
    if (given.jobId() != job.id() && !given.descent().equals(job.spec().descent())) {
      throw new TaktException(
          "%s was exported from another job, named '%s'; give an export of this job, or the one that it started from"
              .formatted(folder.store(), given.job()));
    }
    long batch = given.descent().checkpointBatch();
    if (batch < history.head().firstLineage()) {
      throw new NotFoundException(
          "%s goes on at batch %d, and retention has removed the lineage before batch %d; give a later export, and submit with a longer --retain to keep more"
              .formatted(
                  folder.store(),
                  given.descent().firstBatch(),
                  history.head().firstLineage() - zero));
    }
    return batch;
  }

  private long firstAfter(long batch) {
    return batch == EMPTY_START ? 0 : Math.max(1, batch + 1 - zero);
  }

  private String nameOf(long batch) {
    return batch < zero ? "part " + batch + " of the load" : "batch " + (batch - zero);
  }

  private NotFoundException outOfReach(long first, long last) {
    String why;
    long firstOwn = job.spec().firstBatch();
    long firstWithLineage = Math.max(firstOwn, firstAfter(history.head().firstLineage()));
    if (fromBatch >= first) {
      why = "later ones are not committed";
    } else if (fromBatch < firstOwn) {
      why = "those before " + firstOwn + " belong to the job that was exported";
    } else if (fromBatch >= firstWithLineage) {
      why =
          "no older checkpoint is kept, but the lineage is: with --from, an export of an earlier"
              + " batch reaches back as far as batch "
              + firstWithLineage;
    } else {
      why = "retention has removed the lineage that batches before " + firstWithLineage + " need";
    }
    String reach = first > last ? "no batch" : "batches " + first + " to " + last;
    return new NotFoundException(
        "a replay of job '" + job.spec().name() + "' can reach " + reach + "; " + why);
  }
}
