package takt.server.job;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import takt.api.connector.Sink;
import takt.api.connector.SinkProvider;
import takt.api.connector.Source;
import takt.api.connector.SourceProvider;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.SinkRoute;
import takt.runtime.Program;

/** A job that the {@link Loader} has loaded. */
public final class OpenJob implements LoadedJob {
  private final CompiledJob code;
  private final JobSpec loadedFor;
  private final Source source;
  private final Loader.Rehearser rehearser;
  private final Closeable afterSource;

  OpenJob(
      CompiledJob code,
      JobSpec loadedFor,
      Source source,
      Loader.Rehearser rehearser,
      Closeable afterSource) {
    this.rehearser = rehearser;
    this.afterSource = afterSource;
    this.loadedFor = loadedFor;
    this.code = code;
    this.source = source;
  }

  @Override
  public Program program() {
    return code.program();
  }

  @Override
  public Source source() {
    return source;
  }

  @Override
  public List<String> inputFields() {
    return InputFields.stored(loadedFor, new JobSources(code).contexts(loadedFor));
  }

  @Override
  public List<String> inputFieldsAfter(List<String> earlierFields) {
    return InputFields.storedAfter(
        earlierFields, loadedFor, new JobSources(code).contexts(loadedFor));
  }

  @Override
  public boolean bringsConnectors() {
    return Stream.concat(
            providers(SourceProvider.class).stream(), providers(SinkProvider.class).stream())
        .anyMatch(provider -> Proxy.isProxyClass(provider.getClass()));
  }

  @Override
  public Optional<Future<?>> rehearse() {
    return rehearser.begin(loadedFor);
  }

  /** The implementations of a service that Takt and the job's jar hold. */
  public <P> List<P> providers(Class<P> type) {
    return code.providers(type);
  }

  /**
   * Opens one of the job's outside sinks.
   *
   * @param writer see {@link takt.api.connector.SinkContext#writer}
   */
  public Sink openSink(JobSpec spec, SinkRoute route, long writer) throws IOException {
    return new JobSinks(code).open(spec, route, writer);
  }

  @Override
  public void close() throws IOException {
    try (afterSource) {
      source.close();
    }
  }
}
