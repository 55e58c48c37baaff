package takt.server.job;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogSink;
import takt.api.connector.Position;
import takt.api.connector.RestorableCuts;
import takt.api.connector.RestorableLogs;
import takt.api.connector.Semantics;
import takt.api.connector.SourceProvider;
import takt.api.connector.TendedSinks.Amendment;
import takt.api.connector.TendedSinks.Standing;
import takt.api.connector.WholeBatch;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.SinkRoute;
import takt.engine.job.SinkTopics;
import takt.engine.job.Submission;
import takt.kafka.KafkaAddress;
import takt.kafka.sink.KafkaSinkProvider;
import takt.parquet.write.ParquetSinkProvider;
import takt.platform.Access;
import takt.runtime.input.PartitionSet;
import takt.s3.S3Address;

/** Loads built-in jobs and users' jars, and finds their connectors by an address's scheme. */
public final class Loader implements JobLoader {
  /** Begins a job's {@link LoadedJob#rehearse rehearsal}. */
  public interface Rehearser {
    Rehearser NONE = spec -> Optional.empty();

    Optional<Future<?>> begin(JobSpec spec);
  }

  private final Path scratch;
  private final Rehearser rehearser;
  private final @Nullable Access cluster;

  /** The scratch folder holds each jar while it is loaded. */
  public Loader(Path scratch, Rehearser rehearser) {
    this(scratch, rehearser, null);
  }

  /** With the cluster on which jobs may read other jobs' output. */
  public Loader(Path scratch, Rehearser rehearser, @Nullable Access cluster) {
    this.cluster = cluster;
    this.scratch = scratch;
    this.rehearser = rehearser;
  }

  public Loader(Path scratch) {
    this(scratch, Rehearser.NONE);
  }

  @Override
  public Pinned pin(long jobId, Submission submission) throws IOException {
    return pin(jobId, submission, Semantics.LATEST);
  }

  @Override
  public Pinned pin(long jobId, Submission submission, Semantics semantics) throws IOException {
    try (CompiledJob code =
        CompiledJob.open(
            jobId,
            Code.untried(submission.code(), submission.options(), 0).with(semantics),
            submission.jar(),
            scratch)) {
      return pin(code, jobId, submission, cluster);
    }
  }

  @Override
  public @Nullable InputCuts cutsOf(Endpoint source) throws IOException {
    var providers = CompiledJob.providers(SourceProvider.class, Loader.class.getClassLoader());
    for (int index = 0; index < source.parts().size(); index++) {
      Endpoint.Member part = source.parts().get(index);
      for (SourceProvider provider : providers) {
        if (provider instanceof RestorableCuts.Provider heritable
            && provider.scheme().equals(part.scheme())) {
          Optional<RestorableCuts> cuts = heritable.cutsOf(part.pinned());
          if (cuts.isPresent()) {
            return new InputCuts(cuts.get(), PartitionSet.number(index, 0));
          }
        }
      }
    }
    return null;
  }

  @Override
  public boolean lacksPinOfCuts(Endpoint source) {
    return StoredCuts.lackPin(source);
  }

  @Override
  public Endpoint pinCuts(Endpoint source) throws IOException {
    return StoredCuts.pin(source);
  }

  @Override
  public void recallCuts(Submission submission, List<Endpoint> others) throws IOException {
    StoredCuts.recall(submission, others);
  }

  @Override
  public List<String> landmarks(Endpoint source, List<Position> cuts) throws IOException {
    return Mirrors.landmarks(source, cuts);
  }

  @Override
  public ArchiveStore archive(String address) throws IOException {
    return S3Address.parse(address).open();
  }

  static Pinned pin(CompiledJob code, long jobId, Submission submission, @Nullable Access cluster)
      throws IOException {
    Export from = submission.from();
    if (from != null) {
      Optional<String> refusal =
          from.code()
              .refusalOf(submission.options().keySet(), name -> code.asksFor(name, submission));
      if (refusal.isPresent()) {
        throw new IllegalArgumentException(refusal.get());
      }
    }
    JobSources sources = new JobSources(code, cluster);
    Endpoint source = sources.pin(jobId, submission);
    Moved moved = from == null ? null : Mirrors.find(from, source, sources.addresses(submission));
    return new JobSinks(code).pin(jobId, submission, source, moved);
  }

  @Override
  public OpenJob load(JobSpec spec, byte[] jar) throws IOException {
    CompiledJob code = open(spec, jar);
    try {
      return new OpenJob(code, spec, new JobSources(code, cluster).open(spec), rehearser, code);
    } catch (IOException | RuntimeException | Error e) {
      code.close();
      throw e;
    }
  }

  @Override
  public Pinned repin(
      JobRecord job,
      byte[] jar,
      Map<String, String> sources,
      Map<String, String> sinks,
      Map<String, Standing> standings)
      throws IOException {
    try (CompiledJob code = open(job.spec(), jar)) {
      return new Pinned(
          new JobSources(code, cluster).repin(job.spec(), sources),
          new JobSinks(code).repin(job, sinks, standings));
    }
  }

  @Override
  public Endpoint fitSources(JobSpec next, byte[] jar, Semantics before, List<Position> reached)
      throws IOException {
    if (!SourceSchemas.areUsedBy(next.source())) {
      return next.source();
    }
    try (CompiledJob code = open(next, jar)) {
      return SourceSchemas.fitted(
          next.source(), new JobSources(code).contexts(next), before, reached);
    }
  }

  @Override
  public SinkTopics sinkTopics() {
    return new KafkaSinkTopics();
  }

  @Override
  public long gatheringMs(Endpoint sink) {
    return sink.partsOf(ParquetSinkProvider.SCHEME).stream()
        .mapToLong(part -> ParquetSinkProvider.gatheringMs(part.pinned()))
        .max()
        .orElse(0);
  }

  @Override
  public boolean isTended(SinkRoute sink) {
    return sink.sink().scheme().equals(KafkaAddress.SCHEME);
  }

  @Override
  public Optional<Amendment> review(JobRecord job, SinkRoute sink, LogSink.Opening reached)
      throws IOException {
    var context =
        JobSinks.context(job.spec(), sink.sink().name(), sink.outputs(), job.traits().outputs());
    return new KafkaSinkProvider().review(sink.sink().pinned(), context, reached);
  }

  @Override
  public String widen(JobSpec spec, byte[] jar, SinkRoute before, SinkRoute after)
      throws IOException {
    try (CompiledJob code = open(spec, jar)) {
      return new JobSinks(code).widen(spec, before, after);
    }
  }

  @Override
  public void checkSinks(JobSpec spec, byte[] jar, List<SinkRoute> sinks) throws IOException {
    if (sinks.isEmpty()) {
      return;
    }
    try (CompiledJob code = open(spec, jar)) {
      for (SinkRoute route : sinks) {
        try {
          new JobSinks(code).open(spec, route).close();
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException(
              "the new code cannot fill the job's sink %s: %s"
                  .formatted(route.sink(), e.getMessage()),
              e);
        }
      }
    }
  }

  @Override
  public long firstUnlisted(JobSpec spec, byte[] jar, List<SinkRoute> sinks) throws IOException {
    long first = 0;
    try (CompiledJob code = open(spec, jar)) {
      for (SinkRoute route : sinks) {
        try (LogSink sink = (LogSink) new JobSinks(code).open(spec, route)) {
          first = Math.max(first, sink.filled().nextBatch());
        }
      }
    }
    return first;
  }

  @Override
  public List<WholeBatch> listed(
      JobSpec restoredJob, byte[] jar, SinkRoute route, LogSink.Opening reached)
      throws IOException {
    try (CompiledJob code = open(restoredJob, jar);
        LogSink sink = (LogSink) new JobSinks(code).open(restoredJob, route);
        RestorableLogs logs = (RestorableLogs) sink.open(reached.plan())) {
      return new SinkListing(logs).from(restoredJob.firstBatch(), reached);
    }
  }

  @Override
  public Export.Connectors facts(JobRecord job, byte[] jar, Map<Integer, LogSink.Opening> reached)
      throws IOException {
    return ConnectorFacts.of(job, jar, reached, scratch);
  }

  @Override
  public boolean needsFieldsOfCode(List<Endpoint.Member> sources, boolean isAsSubmitted) {
    return sources.stream().anyMatch(source -> InputFields.areOnlyInCode(source, isAsSubmitted));
  }

  @Override
  public List<String> fieldsOfCode(JobSpec spec, byte[] jar) throws IOException {
    try (CompiledJob code = open(spec, jar)) {
      return InputFields.learned(spec, new JobSources(code).contexts(spec));
    }
  }

  private CompiledJob open(JobSpec spec, byte[] jar) throws IOException {
    return CompiledJob.open(spec.id(), spec.code(), jar, scratch);
  }
}
