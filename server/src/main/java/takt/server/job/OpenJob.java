package takt.server.job;

import java.io.IOException;
import java.util.List;
import takt.api.connector.SinkContext;
import takt.api.connector.Source;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.runtime.Program;

/** A job that the {@link Loader} has loaded. */
public final class OpenJob implements LoadedJob {
  private final JobCode code;
  private final Source source;

  OpenJob(JobCode code, Source source) {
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

  /** The implementations of a service that Takt and the job's jar hold. */
  public <P> List<P> providers(Class<P> type) {
    return code.providers(type);
  }

  /** What a sink is to know of this job. */
  public SinkContext sinkContext(JobSpec spec) {
    return code.sinkContext(spec.name(), spec.firstId());
  }

  @Override
  public void close() throws IOException {
    try (code) {
      source.close();
    }
  }
}
