package takt.engine.coordinator.admission;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
import takt.engine.recompute.TrialVerdict;
import takt.engine.shuffle.ShuffleBuffers;
import takt.runtime.Activity;
import takt.runtime.Errors;
import takt.runtime.JobFailedException;
import takt.runtime.Lane;
import takt.runtime.Routing;
import takt.runtime.Skip;
import takt.runtime.StageResult;
import takt.runtime.Step;
import takt.store.Blocks;

/**
 * Runs the first stage of new code on a job's recent input, and throws all its results away.
 *
 * <p>The code may keep or act on what it sees, so it gets only calls that the job could make too:
 * each record has its batch's own number, parameters and skips. The later stages need state that is
 * not here, and are left to a {@link TrialRequest}.
 *
 * <p>It takes up to 20,000 records and 3 s. The code is refused if it meets an I/O failure, if its
 * other exceptions pass their budget, or if it rejects over half of the records more than the old
 * code did.
 */
final class UpgradeTrial {
  private final JobRecord job;
  private final RecentInput input;
  private final EventLoop loop;
  private final ClusterClock clock;
  private final ByteBufAllocator allocator;
  private final Map<String, String> parameters;
  private final Map<String, byte[]> files = new TreeMap<>();
  private final Map<Long, Map<String, String>> valuesByBatch = new TreeMap<>();
  private volatile @Nullable Lane running;
  private Errors errors = Errors.NONE;
  private long records;
  private long rejects;

  UpgradeTrial(LeaderTerm term, JobRecord job, RecentInput input) {
    this.job = job;
    this.input = input;
    loop = term.scope().world().loop();
    clock = term.context().clock();
    allocator = term.scope().world().allocator();
    parameters = Parameter.valuesAt(job.parameters(), Long.MAX_VALUE);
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
    try {
      runAll(code, samples.stream().filter(this::hasLatestValues).toList());
    } catch (IOException | JobFailedException e) {
      throw refusal(String.valueOf(e.getMessage()));
    } catch (UncheckedIOException e) {
      throw refusal(String.valueOf(requireNonNull(e.getCause()).getMessage()));
    }
    Optional<String> thrown = TrialVerdict.of(errors, records, input.rejectedShare());
    if (thrown.isPresent()) {
      throw refusal(thrown.get());
    }
    if (records >= WarmUpTuning.TRIAL_FEW_RECORDS
        && rejects > (input.rejectedShare() + 0.5) * records) {
      throw refusal(
          "it rejects %d of %d records in its first stage, of which the old code took most"
              .formatted(rejects, records));
    }
  }

  /** The new code need not take a value that has been replaced. */
  private boolean hasLatestValues(RecentInput.Sample sample) {
    return withoutSkips(valuesAt(sample.batch())).equals(withoutSkips(parameters));
  }

  private Map<String, String> valuesAt(long batch) {
    return valuesByBatch.computeIfAbsent(batch, its -> Parameter.valuesAt(job.parameters(), its));
  }

  private static Map<String, String> withoutSkips(Map<String, String> values) {
    Map<String, String> own = new TreeMap<>(values);
    own.keySet().removeIf(Skip::isParameter);
    return own;
  }

  /**
   * Runs the samples in steps that start small and grow, so that even slow code stops near the time
   * limit. Without any it runs an empty batch, which opens the parameters' files.
   */
  private void runAll(LoadedJob code, List<RecentInput.Sample> samples) throws IOException {
    byte[] firstCarry = code.program().firstCarry();
    long startedNanos = loop.nanos();
    int at = 0;
    do {
      try (Lane lane = code.program().newLane(1, code.source(), allocator)) {
        running = lane;
        lane.discardRows();
        lane.assign(BitSet.valueOf(new long[] {1}), new Routing(new int[1], 1), false);
        if (samples.isEmpty()) {
          run(lane, step(0, firstCarry, parameters, Step.UNDATED), samples);
        }
        // A lane runs no batch twice, so the rest of a batch goes to a new one.
        long last = -1;
        while (at < samples.size() && samples.get(at).batch() > last && hasTime(startedNanos)) {
          long batch = samples.get(at).batch();
          List<RecentInput.Sample> some =
              samples.subList(at, samples.size()).stream()
                  .limit(Math.min(WarmUpTuning.TRIAL_STEP_RECORDS, at + 8))
                  .takeWhile(sample -> sample.batch() == batch)
                  .toList();
          byte[] carry = input.carryInto(batch).map(this::plain).orElse(firstCarry);
          run(lane, step(batch, carry, valuesAt(batch), job.originMs()), some);
          at += some.size();
          last = batch;
        }
      }
    } while (at < samples.size() && hasTime(startedNanos));
  }

  /**
   * Code that is being tried has no counts of drops yet, and so expects none in a watermark's
   * carry.
   */
  private byte[] plain(byte[] carry) {
    return job.mode().iterates() ? carry : job.spec().code().dropCounts().readCarry(carry);
  }

  private boolean hasTime(long startedNanos) {
    return records == 0 || loop.nanos() - startedNanos < WarmUpTuning.TRIAL_LIMIT_NANOS;
  }

  private Step step(long batch, byte[] carry, Map<String, String> values, long originMs) {
    long intervalMs = job.spec().settings().intervalMs();
    return new Step(batch, intervalMs, carry, values, originMs, Step.Purpose.TRIAL);
  }

  private void run(Lane lane, Step step, List<RecentInput.Sample> samples) throws IOException {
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
    StageResult result = lane.runFirst(step, feed);
    result.rows().release();
    ShuffleBuffers.release(result.shuffleBuffers());
    errors = errors.plus(result.errors());
    records += result.records();
    rejects += result.rejects();
  }

  static IllegalArgumentException refusal(String why) {
    return new IllegalArgumentException(
        "the new code fails on the job's recent input, so the job keeps its old code: " + why);
  }
}
