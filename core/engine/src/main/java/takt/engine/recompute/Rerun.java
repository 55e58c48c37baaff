package takt.engine.recompute;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.api.connector.SourceReader;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.job.Promotion;
import takt.engine.job.Settings;
import takt.engine.log.Digests;
import takt.engine.log.Manifest;
import takt.runtime.LocalRun;

/**
 * Runs committed batches again in their order, each with the code, parameters and cuts that it had.
 * At an upgrade the state passes to the next code as it did in the cluster, by a checkpoint.
 */
public final class Rerun implements Closeable {
  /** Loads one revision of the job's code. Empty if an earlier release has forgotten it. */
  public interface Revisions {
    Optional<LoadedJob> load(int revision) throws IOException;
  }

  /** A batch cannot be run as it was committed. The message is for the user. */
  public static final class Mismatch extends RuntimeException {
    private static final long serialVersionUID = 1;

    Mismatch(String message) {
      super(message);
    }
  }

  private final JobRecord job;
  private final Revisions revisions;
  private final LongSupplier clockMs;
  private final Map<Integer, Position> positions = new TreeMap<>();
  private @Nullable Revision current;

  public Rerun(JobRecord job, Revisions revisions, LongSupplier clockMs) {
    this.job = job;
    this.revisions = revisions;
    this.clockMs = clockMs;
  }

  /**
   * Starts after a checkpoint, whose chunks go to {@link #restore} next.
   *
   * @param last the manifest that covers the checkpoint's batch
   * @param revision of the batch after it
   */
  public void startAfter(long batch, Manifest last, int revision) throws IOException {
    last.cuts().forEach(cut -> positions.put(cut.partition(), cut));
    use(revision).run.restore(new LocalRun.Checkpoint(batch, last.carry(), Map.of(), List.of()));
  }

  public void restore(int group, byte[] chunk) {
    requireNonNull(current).run.restore(new LocalRun.Chunk(group, chunk));
  }

  /**
   * Runs the next batch that is not part of a run of empty ones, and gives its rows.
   *
   * @param name the batch, for people
   */
  public byte[] confirm(Manifest manifest, String name) throws IOException {
    return run(manifest, name).rows();
  }

  /** Notes a run of empty batches, since state expires up to the one at which an upgrade comes. */
  public void passOver(Manifest run) {
    if (current != null && current.number == run.revision()) {
      current.run.skipTo(run.lastBatch() + 1);
    }
  }

  /** The state after a batch, which is the last that was run or an empty one after that. */
  public LocalRun.Checkpoint stateAfter(long batch) {
    LocalRun run = requireNonNull(current).run;
    run.skipTo(batch + 1);
    return run.fullCheckpoint();
  }

  private LocalRun.Batch run(Manifest manifest, String name) throws IOException {
    Revision revision = use(manifest.revision());
    LocalRun run = revision.run;
    run.skipTo(manifest.batch());
    run.useParameters(Parameter.valuesAt(job.parameters(), manifest.batch()));
    List<String> stages = revision.code.program().stages(run.carry());
    LocalRun.Batch made = revision.run(manifest);
    if (made.inputDigest() != manifest.replay().input()) {
      throw new Mismatch(
          "the input of "
              + name
              + " has changed since it was committed; restore "
              + job.spec().source().label()
              + " as it was");
    }
    if (!job.mode().iterates()) {
      // A watermark also depends on what input was unread, which only the carry records.
      run.setCarry(manifest.carry());
    }
    long[] work = made.workDigests().stream().mapToLong(Long::longValue).toArray();
    int stage = manifest.replay().firstStageUnlike(new Digests(made.inputDigest(), work));
    if (stage >= 0
        || made.outputDigest() != manifest.digest()
        || !Arrays.equals(run.carry(), manifest.carry())) {
      String where =
          stage >= 0 && stage < stages.size()
              ? "stage " + stage + " (" + stages.get(stage) + ")"
              : "the job";
      throw new Mismatch(
          "%s came out differently from the same input, so %s is not deterministic: the output's digest is %016x, and %016x was committed; %s"
              .formatted(
                  name, where, made.outputDigest(), manifest.digest(), Digests.DETERMINISM_RULE));
    }
    return made;
  }

  @Override
  public void close() throws IOException {
    if (current != null) {
      current.close();
    }
  }

  private Revision use(int number) throws IOException {
    Revision before = current;
    if (before != null && before.number == number) {
      return before;
    }
    for (Promotion promotion : job.spec().promotions()) {
      if (before != null
          && before.number < promotion.revision()
          && promotion.revision() <= number) {
        throw new Mismatch(
            "the job took the state of its shadow %s after batch %d, and no replay leads across that; replay the batches before and after it apart"
                .formatted(promotion.shadowName(), promotion.afterBatch()));
      }
    }
    LocalRun.Checkpoint state = before == null ? null : before.run.fullCheckpoint();
    close();
    current = null;
    String gone = forgotten(number) + "; replay batches of a later one";
    Revision next =
        new Revision(number, revisions.load(number).orElseThrow(() -> new Mismatch(gone)));
    current = next;
    if (state != null) {
      next.run.restore(state);
    }
    return next;
  }

  static String forgotten(int revision) {
    return "revision %d of the job's code is no longer kept, after many upgrades under an earlier release"
        .formatted(revision);
  }

  /** One revision of the code, with the state and the source. */
  private final class Revision implements Closeable {
    final int number;
    final LoadedJob code;
    final LocalRun run;
    private final SourceReader reader;

    Revision(int number, LoadedJob code) throws IOException {
      this.number = number;
      this.code = code;
      Settings settings = job.spec().settings();
      run =
          new LocalRun(
              code.program(), code.source(), settings.intervalMs(), settings.keyGroups(), 1);
      run.setOrigin(job.originMs());
      reader =
          code.source()
              .open(
                  job.partitionSet().numbers().mapToObj(this::position).toList(),
                  job.readerContext(clockMs, () -> {}));
    }

    LocalRun.Batch run(Manifest manifest) throws IOException {
      Map<Integer, Position> ends = new HashMap<>();
      manifest.cuts().forEach(cut -> ends.put(cut.partition(), cut));
      LocalRun.Batch made =
          run.run(
              ends.keySet().stream().mapToInt(partition -> partition).sorted().toArray(),
              (partition, into) -> {
                Position from = position(partition);
                Position to = requireNonNull(ends.get(partition));
                if (to.offset() > from.offset()) {
                  reader.reread(from, to, into);
                }
              },
              manifest.inputEnded());
      positions.putAll(ends);
      return made;
    }

    private Position position(int partition) {
      return positions.getOrDefault(partition, code.source().start(partition));
    }

    @Override
    public void close() throws IOException {
      try (code;
          run) {
        reader.close();
      }
    }
  }
}
