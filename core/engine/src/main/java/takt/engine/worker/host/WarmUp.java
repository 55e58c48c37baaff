package takt.engine.worker.host;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.SourceReader;
import takt.base.Roster;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.log.LogReader;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.WarmUpTuning;
import takt.engine.protocol.Control;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.worker.WorkerContext;
import takt.runtime.Lane;
import takt.runtime.Routing;
import takt.runtime.Splitting;
import takt.runtime.StageResult;
import takt.runtime.Step;
import takt.runtime.input.PartitionSet;

/**
 * Gets a job's code compiled on a worker before that worker takes part, since every batch would
 * wait for its cold code. It runs some {@link WarmUpSamples} through a lane of its own, and throws
 * the results away. A failure ends the warm-up, and not the job.
 *
 * <p>The code may keep or act on what it sees, so it gets only calls that the job makes too: each
 * batch has its own number, parameters and skips. Only stage 0 runs, since the others need state
 * that is not here.
 *
 * <p>It takes place only where it delays no record: while others run the job. A new job has no
 * samples. Its workers only wait for their rehearsals, and say whether it needs a {@linkplain
 * takt.engine.protocol.DryRounds dry run}.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private final WorkerContext node;
  private final Scope scope;
  private final JobSpec spec;
  private final int oldestRevision;
  private final LoadedJob code;
  private final Lanes lanes;
  private final ReaderContext context;
  private final Runnable done;
  private final ByteBufAllocator allocator;
  private final int routedLanes;
  private final int cores;
  private final long manyRecordsABatch;
  private final long originMs;
  private final boolean isNew;
  private List<Parameter> parameters = List.of();
  private boolean needed;
  private boolean awaitsRehearsal;
  private @Nullable Future<?> ownRehearsal;

  // These belong to the first lane's thread.
  private @Nullable Lane lane;
  private @Nullable SourceReader reader;
  private Map<String, String> values = Map.of();
  private long records;

  /**
   * @param oldestRevision batches that earlier code ran are left out
   */
  WarmUp(
      WorkerContext node,
      Scope scope,
      Control.Load load,
      int oldestRevision,
      LoadedJob code,
      Lanes lanes,
      Runnable done) {
    this.oldestRevision = oldestRevision;
    this.node = node;
    this.scope = scope;
    this.done = done;
    spec = load.spec();
    this.code = code;
    this.lanes = lanes;
    allocator = scope.world().allocator();
    isNew = isNew(load);
    originMs = isNew ? node.clock().millis() : load.originMs();
    context = new ReaderContext(originMs, node.clock()::millis, () -> {});
    int allLanes = members().mapToInt(Roster.Member::lanes).sum();
    routedLanes =
        Math.min(spec.settings().keyGroups(), Math.max(WarmUpTuning.LEAST_LANES, allLanes));
    cores = Math.max(node.config().lanes(), node.config().machine().cores().cardinality());
    manyRecordsABatch =
        WarmUpTuning.COLD_RATE * (1 + cores) / 2 * spec.settings().intervalMs() / 1000;
    if (isNew || isDispensable()) {
      ownRehearsal = code.rehearse().orElse(null);
    }
    if (ownRehearsal != null) {
      needed = true;
      scope.execute(node.coordinators()::report);
    }
    afterOwnRehearsal(load.warmUp() ? this::sampleCommitted : this::judgeNewJob);
  }

  /**
   * Whether a warm-up would delay no record: others run the job, or it is new and its clock has not
   * started.
   */
  static boolean suits(Control.Load load, LoadedJob code) {
    return load.warmUp() || (isNew(load) && code.source().paced());
  }

  private static boolean isNew(Control.Load load) {
    return load.originMs() == JobRecord.NO_ORIGIN && load.spec().descent() == null;
  }

  /** Whether the job has turned out to be too heavy for cold code. */
  boolean isNeeded() {
    return needed;
  }

  void close() {
    if (scope.isOpen()) {
      scope.close();
      if (ownRehearsal != null) {
        ownRehearsal.cancel(false);
      }
      lanes.change(0, unused -> release());
    }
  }

  private void afterOwnRehearsal(Runnable next) {
    if (ownRehearsal == null || ownRehearsal.isDone()) {
      next.run();
    } else {
      scope.after(Intervals.QUICK_LOOK_MS, () -> afterOwnRehearsal(next));
    }
  }

  private void finish() {
    if (awaitsRehearsal && scope.world().isRehearsing()) {
      scope.after(Intervals.QUICK_LOOK_MS, this::finish);
    } else {
      end();
    }
  }

  private void end() {
    close();
    done.run();
  }

  private void sampleCommitted() {
    Scope sampling = scope.child();
    sampling.after(WarmUpTuning.LATE_LIMIT_MS, this::finish);
    LogReader log = new LogReader(sampling, node.blocks(), spec.id());
    log.read(
        Long.MAX_VALUE,
        result -> {
          if (result instanceof LogReader.NotYet end) {
            long last = end.head().committed();
            long first = Math.max(end.head().firstKept(), last - WarmUpTuning.SAMPLE_BATCHES);
            log.readAll(
                end.head(),
                first,
                last,
                manifests ->
                    withParameters(
                        sampling,
                        () ->
                            begin(
                                WarmUpSamples.committed(manifests, oldestRevision)
                                    .withLatestValuesOf(parameters),
                                isDispensable())));
          }
        });
  }

  private void judgeNewJob() {
    begin(WarmUpSamples.NONE, true);
  }

  /**
   * Ends the sampling. A record that is read after the log has the parameters of all its batches.
   */
  private void withParameters(Scope sampling, Runnable then) {
    new MetastoreCalls(sampling)
        .latest(
            MetastorePaths.job(spec.name()),
            found -> {
              sampling.close();
              JobRecord job = found == null ? null : JobRecord.FORMAT.decode(found.data());
              if (job == null || job.id() != spec.id()) {
                finish();
              } else {
                parameters = job.parameters();
                then.run();
              }
            });
  }

  /**
   * Whether this worker may finish a rehearsal before it joins. The job must have many others, and
   * none on this machine, whose cores the rehearsal would take.
   */
  private boolean isDispensable() {
    String own = node.coordinators().self().machine();
    return members().count() >= WarmUpTuning.MANY_WORKERS
        && members().filter(member -> member.machine().equals(own)).count() == 1;
  }

  private Stream<Roster.Member> members() {
    Roster roster = node.coordinators().roster();
    return IntStream.of(roster.placed())
        .mapToObj(roster::member)
        .filter(member -> member.standing().answers());
  }

  private void begin(WarmUpSamples samples, boolean afterRehearsal) {
    long expected =
        isNew ? code.source().expectedRate().orElse(0) * spec.settings().intervalMs() / 1000 : 0;
    if (!needed && Math.max(expected, samples.recordsABatch()) >= Math.max(1, manyRecordsABatch)) {
      needed = true;
      if (afterRehearsal) {
        scope.world().wantRehearsal();
      }
      node.coordinators().report();
    }
    awaitsRehearsal = needed && afterRehearsal;
    if (samples.batches().isEmpty()) {
      finish();
    } else if (awaitsRehearsal && cores == 1 && scope.world().isRehearsing()) {
      scope.after(Intervals.QUICK_LOOK_MS, () -> begin(samples, true));
    } else {
      scope.after(WarmUpTuning.LATE_LIMIT_MS, this::finish);
      run(samples, needed, 0);
    }
  }

  /**
   * Runs one batch, and then rests for as long as that took, so that the compiler gets its share of
   * a single core.
   */
  private void run(WarmUpSamples samples, boolean thorough, int turn) {
    long startedMs = scope.millis();
    lanes.run(
        0,
        scope,
        List.of(),
        unused -> tryTurn(samples.batches(), thorough, turn),
        more -> {
          if (more) {
            long workedMs = scope.millis() - startedMs;
            scope.after(workedMs, () -> run(samples, thorough, turn + 1));
          } else {
            finish();
          }
        },
        more -> {});
  }

  /** Returns whether to go on. A warm-up that is not thorough runs each batch once. */
  private boolean tryTurn(List<WarmUpSamples.Batch> batches, boolean thorough, int turn) {
    try {
      if (turn % batches.size() == 0) {
        closeLane(); // A lane runs no batch twice.
      }
      runBatch(batches.get(turn % batches.size()), turn);
    } catch (IOException | RuntimeException e) {
      LOG.info("Job {} starts here without warming up: {}", spec.name(), e.toString());
      return false;
    }
    return (turn + 1) % batches.size() != 0
        || (thorough && (records < WarmUpTuning.ENOUGH_RECORDS || scope.world().isCompiling()));
  }

  /**
   * Runs a sample. Every other batch reads only one partition, since real lanes often get few
   * records.
   */
  private void runBatch(WarmUpSamples.Batch sample, int turn) throws IOException {
    Map<Integer, Position> from =
        sample.from().stream().collect(Collectors.toMap(Position::partition, start -> start));
    List<Position> to = turn % 2 == 0 ? sample.to() : sample.to().stream().limit(1).toList();
    if (reader == null) {
      reader = code.source().open(sample.to(), context);
    }
    if (lane == null) {
      lane = newLane();
    }
    SourceReader input = reader;
    Step step =
        new Step(
            sample.number(),
            spec.settings().intervalMs(),
            sample.carry(),
            valuesAt(sample.number()),
            originMs);
    StageResult result =
        lane.runFirst(
            step,
            sinks -> {
              for (Position end : to) {
                Position start = from.get(end.partition());
                if (start != null && end.offset() > start.offset()) {
                  input.reread(start, end, sinks.apply(end.partition()));
                }
              }
            });
    records += result.records();
    result.rows().release();
    ShuffleBuffers.release(result.shuffleBuffers());
  }

  /** The same instance while they are equal, so that the lane does not parse them again. */
  private Map<String, String> valuesAt(long batch) {
    Map<String, String> its = Parameter.valuesAt(parameters, batch);
    values = its.equals(values) ? values : its;
    return values;
  }

  private Lane newLane() {
    int keyGroups = spec.settings().keyGroups();
    BitSet all = new BitSet();
    all.set(0, keyGroups);
    Lane made = Lanes.newLane(spec, code, allocator);
    int[] laneOfGroup = IntStream.range(0, keyGroups).map(group -> group % routedLanes).toArray();
    Routing routing = new Routing(laneOfGroup, routedLanes);
    made.assign(all, routing, false);
    // It looks for hot keys as a real lane does, and finds none.
    made.allow(Splitting.over(routing, PartitionSet.of(1), Integer.MAX_VALUE));
    return made;
  }

  private void closeLane() {
    if (lane != null) {
      lane.close();
      lane = null;
    }
  }

  private void release() {
    closeLane();
    try {
      if (reader != null) {
        reader.close();
      }
    } catch (IOException e) {
      LOG.warn("A reader of the source did not close cleanly", e);
    }
  }
}
