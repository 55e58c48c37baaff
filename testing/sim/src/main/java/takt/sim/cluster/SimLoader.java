package takt.sim.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogSink;
import takt.api.connector.Position;
import takt.api.connector.Semantics;
import takt.api.connector.Source;
import takt.api.connector.TendedSinks.Amendment;
import takt.api.connector.TendedSinks.Standing;
import takt.api.connector.WholeBatch;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.Growth;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.MisreadInputException;
import takt.engine.job.SinkRoute;
import takt.engine.job.Submission;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.sim.input.SimCuts;
import takt.sim.sink.SimSink;
import takt.sim.workload.Workload;
import takt.simworld.Simulation;

/** Finds jobs by their names, for all of a cluster's nodes. */
public final class SimLoader implements JobLoader {
  private static final long LOAD_NANOS = 20_000_000;

  /** Compiling takes longer than a small seed runs, and a program holds no state. */
  private static final Map<Workload, Program> COMPILED = new ConcurrentHashMap<>();

  private record Loaded(Program program, Source source) implements LoadedJob {
    @Override
    public void close() {}
  }

  private final Map<String, SimJob> jobs = new HashMap<>();
  private @Nullable IntSupplier shifts;
  private final Map<String, List<SimSink>> sinks = new HashMap<>();
  private BiFunction<JobSpec, Program, Program> wrapper = (spec, program) -> program;
  private BiFunction<JobSpec, List<LongFunction<Record>>, List<LongFunction<Record>>> decoding =
      (spec, usual) -> usual;
  private byte @Nullable [] otherJar;
  private @Nullable String misreading;

  /** Has each sink want so many changes that give its rows other logs. */
  public void wantShifts(IntSupplier count) {
    shifts = count;
  }

  public void add(SimJob job) {
    jobs.put(job.name(), job);
  }

  /** Gives a job that is not yet submitted one more outside sink. */
  public void add(String job, SimSink sink) {
    sinks.computeIfAbsent(job, any -> new ArrayList<>()).add(sink);
  }

  public List<SimSink> sinksOf(String job) {
    return sinks.getOrDefault(job, List.of());
  }

  /** Puts something between the engine and every program that is loaded from now on. */
  public void wrapPrograms(BiFunction<JobSpec, Program, Program> wrapper) {
    this.wrapper = wrapper;
  }

  public static Program compile(SimJob job) {
    return COMPILED.computeIfAbsent(
        job.workload(),
        w -> Programs.compile(w.job(), w.options(), w.semantics(), Simulation::strandNanos));
  }

  @Override
  public Pinned pin(long jobId, Submission submission) {
    List<Endpoint.Member> parts =
        sinksOf(submission.name()).stream().map(its -> its.route().sink()).toList();
    Endpoint sink = parts.isEmpty() ? Endpoint.STORE : Endpoint.of(parts);
    List<Growth.Progress> taken = takenOver(submission);
    return new Pinned(
        new Endpoint("sim", submission.source(), ""),
        sink,
        !taken.isEmpty(),
        taken,
        null,
        List.of());
  }

  private static List<Growth.Progress> takenOver(Submission submission) {
    Growth growth = submission.from() == null ? null : submission.from().growth();
    return growth == null || submission.fromArchive().isEmpty() ? List.of() : growth.sinks();
  }

  /** For a job with one sink. */
  @Override
  public Pinned repin(
      JobRecord job,
      byte[] jar,
      Map<String, String> sources,
      Map<String, String> addresses,
      Map<String, Standing> standings) {
    Endpoint sink = job.spec().sink();
    return new Pinned(
        job.spec().source(), new Endpoint(sink.scheme(), sink.label(), "!" + sink.pinned()));
  }

  @Override
  public boolean isTended(SinkRoute sink) {
    return shifts != null;
  }

  @Override
  public Optional<Amendment> review(JobRecord job, SinkRoute sink, LogSink.Opening reached) {
    String pinned = sink.sink().pinned();
    return pinned.split("@", -1).length > Objects.requireNonNull(shifts).getAsInt()
        ? Optional.empty()
        : Optional.of(new Amendment("its sink shifts", true, batch -> pinned + "@" + batch));
  }

  @Override
  public ArchiveStore archive(String address) {
    return jobs.values().stream()
        .map(SimJob::archive)
        .filter(its -> address.equals(String.valueOf(its)))
        .findAny()
        .orElseThrow();
  }

  @Override
  public @Nullable InputCuts cutsOf(Endpoint source) {
    SimJob job = jobs.get(source.label().substring("sim:".length()));
    SimCuts cuts = job == null ? null : job.log().cuts();
    return cuts == null ? null : new InputCuts(cuts, 0);
  }

  @Override
  public long firstUnlisted(JobSpec spec, byte[] jar, List<SinkRoute> routes) {
    return sinksOf(spec.name()).stream().mapToLong(SimSink::nextListed).max().orElse(0);
  }

  @Override
  public List<WholeBatch> listed(
      JobSpec restoredJob, byte[] jar, SinkRoute route, LogSink.Opening reached) {
    return sinksOf(restoredJob.name()).get(route.index()).listed();
  }

  @Override
  public Export.Connectors facts(JobRecord job, byte[] jar, Map<Integer, LogSink.Opening> reached) {
    return new Export.Connectors(List.of(), List.of());
  }

  /** Has upgrades find that their job misreads its input. */
  public void findMisreading(String message) {
    misreading = message;
  }

  @Override
  public Endpoint fitSources(JobSpec next, byte[] jar, Semantics before, List<Position> reached)
      throws IOException {
    if (misreading != null) {
      throw new MisreadInputException(misreading);
    }
    return next.source();
  }

  /** Lets an upgrade bring this jar, with the same program. */
  public void allowJar(byte[] jar) {
    otherJar = jar;
  }

  @Override
  public LoadedJob load(JobSpec spec, byte[] jar) throws IOException {
    SimJob job = Objects.requireNonNull(jobs.get(spec.name()));
    if (!Arrays.equals(jar, job.jar()) && !Arrays.equals(jar, otherJar)) {
      throw new AssertionError("the jar of " + job.name() + " is not the one that was submitted");
    }
    Simulation.spend(LOAD_NANOS);
    Program program = compile(job);
    return new Loaded(
        wrapper.apply(spec, program),
        job.log().open(spec.id(), decoding.apply(spec, job.workload().decoders())));
  }

  /** Replaces the decoders of code that is loaded from now on. */
  public void setDecoding(
      BiFunction<JobSpec, List<LongFunction<Record>>, List<LongFunction<Record>>> decoding) {
    this.decoding = decoding;
  }
}
