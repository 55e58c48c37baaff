package takt.engine.coordinator.admission;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.base.EventLoop;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.job.StoredFile;
import takt.engine.meta.Scope;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.ClusterClock;
import takt.engine.shuffle.Parcels;
import takt.runtime.Activity;
import takt.runtime.ErrorBudget;
import takt.runtime.Errors;
import takt.runtime.GateBudget;
import takt.runtime.JobFailedException;
import takt.runtime.Lane;
import takt.runtime.Parcel;
import takt.runtime.Program;
import takt.runtime.Routing;
import takt.runtime.Skip;
import takt.runtime.StageResult;
import takt.runtime.Step;
import takt.store.Blocks;

/**
 * Runs new code on a job's recent input, from empty state, and throws all its results away.
 *
 * <p>It takes up to 20,000 records and 3 s. The code is refused if it meets an I/O failure, if its
 * other exceptions pass their budget, or if its first stage rejects over half of the records more
 * than the old code did.
 */
final class UpgradeTrial {
  private final JobRecord job;
  private final RecentInput input;
  private final EventLoop loop;
  private final ClusterClock clock;
  private final ByteBufAllocator allocator;
  private final Map<String, String> parameters;
  private final Map<String, byte[]> files = new TreeMap<>();
  private volatile @Nullable Lane running;
  private Errors errors = Errors.NONE;
  private long records;

  /** The rejects of the first stage, which do not depend on the trial's empty state. */
  private long firstStageRejects;

  UpgradeTrial(LeaderTerm term, JobRecord job, RecentInput input) {
    this.job = job;
    this.input = input;
    loop = term.scope().world().loop();
    clock = term.context().clock();
    allocator = term.scope().world().allocator();
    parameters = new TreeMap<>(Parameter.valuesAt(job.parameters(), Long.MAX_VALUE));
    // The recent input may have records whose skips have ended.
    job.parameters().stream()
        .map(Parameter::name)
        .filter(Skip::isParameter)
        .forEach(skip -> parameters.put(skip, Skip.PARAMETER_VALUE));
  }

  /**
   * Fetches the parameters' files, for which the trial itself waits only briefly. It goes on
   * without those that do not come, and the trial then names them.
   */
  void fetchFiles(Scope parent, Blocks blocks, Runnable then) {
    Set<String> references =
        parameters.values().stream().filter(StoredFile::isReference).collect(Collectors.toSet());
    if (references.isEmpty()) {
      then.run();
      return;
    }
    Scope scope = parent.child();
    Runnable end =
        () -> {
          scope.close();
          then.run();
        };
    scope.after(WarmUpTuning.TRIAL_FILES_MS, end);
    for (String reference : references) {
      new JarBlocks(scope, blocks)
          .fetch(
              StoredFile.of(reference).blocks(),
              bytes -> {
                files.put(reference, bytes);
                if (files.size() == references.size()) {
                  end.run();
                }
              });
    }
  }

  private byte[] file(String reference) throws IOException {
    byte[] file = files.get(reference);
    if (file == null) {
      throw new IOException("its file has not come from the store");
    }
    return file.clone();
  }

  /** May be called on any thread. */
  @Nullable Activity activity() {
    Lane lane = running;
    return lane == null ? null : lane.activity();
  }

  /** Blocks, and throws {@link IllegalArgumentException} if the code fails. */
  void check(LoadedJob code) {
    List<RecentInput.Sample> samples;
    try {
      samples =
          input.read(code.source(), new ReaderContext(job.originMs(), clock::millis, () -> {}));
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "the new code cannot be tried, since recent input cannot be read: " + e.getMessage(), e);
    }
    code.program().readFilesFrom(this::file);
    try (Lane lane = code.program().newLane(1, code.source(), allocator)) {
      running = lane;
      runAll(code.program(), lane, samples);
    } catch (IOException | JobFailedException e) {
      throw refusal(String.valueOf(e.getMessage()));
    } catch (UncheckedIOException e) {
      throw refusal(String.valueOf(requireNonNull(e.getCause()).getMessage()));
    }
    GateBudget ofSteps = new GateBudget();
    errors = ofSteps.allowingForFanOut(errors);
    // Even a few records show code that is broken, if it throws on all of them.
    if (ErrorBudget.isExceeded(ErrorBudget.debtAfter(0, records, errors))
        || (errors.records() > 1 && errors.records() >= records && input.rejectedShare() < 0.5)) {
      throw refusal(ErrorBudget.complaint(errors));
    }
    if (ofSteps.isExceededAfter(errors)) {
      throw refusal(GateBudget.complaint(errors));
    }
    if (records >= WarmUpTuning.TRIAL_FEW_RECORDS
        && firstStageRejects > (input.rejectedShare() + 0.5) * records) {
      throw refusal(
          "it rejects %d of %d records in its first stage, of which the old code took most"
              .formatted(firstStageRejects, records));
    }
  }

  /**
   * Runs the samples in batches that start small and grow, so that even slow code stops near the
   * time limit. Without any it runs an empty batch, which opens the parameters' files.
   */
  private void runAll(Program program, Lane lane, List<RecentInput.Sample> samples)
      throws IOException {
    lane.discardRows();
    lane.assign(BitSet.valueOf(new long[] {1}), new Routing(new int[1], 1), false);
    long startedNanos = loop.nanos();
    byte[] carry = program.firstCarry();
    long batch = samples.isEmpty() ? 0 : input.manifests().get(0).batch();
    int at = 0;
    do {
      int end = Math.min(samples.size(), at + Math.min(WarmUpTuning.TRIAL_STEP_RECORDS, at + 8));
      Step step =
          new Step(
              batch,
              job.spec().settings().intervalMs(),
              carry,
              parameters,
              Step.UNDATED,
              Step.Purpose.TRIAL);
      byte[] partial = run(program, lane, step, samples.subList(at, end));
      if (!readsATable(program)) {
        carry = program.advance(step, partial, false).carry();
        lane.committed(batch);
      }
      batch++;
      at = end;
    } while (at < samples.size() && loop.nanos() - startedNanos < WarmUpTuning.TRIAL_LIMIT_NANOS);
  }

  /** Then only the first stage runs, since an empty table would fail code that relies on it. */
  private static boolean readsATable(Program program) {
    return !program.replaysInPart();
  }

  /** Returns the batch's partial. */
  private byte[] run(Program program, Lane lane, Step step, List<RecentInput.Sample> samples)
      throws IOException {
    var byPartition =
        samples.stream()
            .collect(
                Collectors.groupingBy(
                    RecentInput.Sample::partition, TreeMap::new, Collectors.toList()));
    Lane.Input feed =
        sinks ->
            byPartition.forEach(
                (partition, its) -> {
                  RecordSink sink = sinks.apply(partition);
                  its.forEach(
                      sample ->
                          sink.accept(
                              sample.offset(),
                              sample.metadata(),
                              sample.bytes(),
                              0,
                              sample.bytes().length));
                });
    byte[] partial = {};
    List<Parcel> made = new ArrayList<>();
    try {
      List<Parcel> parcels = List.of();
      int stages = readsATable(program) ? 1 : program.stages(step.carry()).size();
      for (int stage = 0; stage < stages; stage++) {
        StageResult result =
            stage == 0 ? lane.runFirst(step, feed) : lane.run(step, stage, parcels);
        result.rows().release();
        parcels = result.parcels();
        made.addAll(parcels);
        partial = program.merge(step.carry(), partial, result.partial());
        errors = errors.plus(result.errors());
        records += result.records();
        firstStageRejects += stage == 0 ? result.rejects() : 0;
      }
    } finally {
      Parcels.release(made);
    }
    return partial;
  }

  private static IllegalArgumentException refusal(String why) {
    return new IllegalArgumentException(
        "the new code fails on the job's recent input, so the job keeps its old code: " + why);
  }
}
