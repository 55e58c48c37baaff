package takt.server.job;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import takt.api.connector.LogSink;
import takt.api.connector.Position;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkProvider;
import takt.api.connector.SourceProvider;
import takt.client.Exporter;
import takt.client.JobHistory;
import takt.client.TaktClient;
import takt.connectors.Providers;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.Export.ConnectorNote;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.SinkRoute;
import takt.engine.publish.AppendProgress;
import takt.platform.Daemons;
import takt.runtime.LocalRun;
import takt.server.replay.FinishedState;

/**
 * Asks a job's connectors what a job from its export must keep. It does not define the job, which
 * may need files that only the cluster has.
 */
public final class ConnectorFacts {
  private ConnectorFacts() {}

  /** Asks them in this process, so that an export needs no coordinator. */
  public static Exporter.Connectors beside(TaktClient client) {
    return new Beside(client);
  }

  private record Beside(TaktClient client) implements Exporter.Connectors {
    private static final long PATIENCE_S = 10;

    @Override
    public Export.Connectors of(JobRecord job, byte[] jar) throws IOException {
      Map<Integer, LogSink.Opening> reached = new TreeMap<>();
      for (SinkRoute route : SinkRoute.of(job)) {
        client
            .catalog()
            .readLatest(route.appendedPath(job.id()), AppendProgress.FORMAT)
            .ifPresent(progress -> reached.put(route.index(), progress.reached()));
      }
      return ConnectorFacts.of(job, jar, reached, Path.of(System.getProperty("java.io.tmpdir")));
    }

    @Override
    public LocalRun.Checkpoint stateAfter(JobHistory history, long batch, Consumer<String> notices)
        throws IOException {
      return FinishedState.after(history, batch, notices);
    }

    @Override
    public List<String> landmarks(Endpoint source, List<Position> cuts, Consumer<String> notices) {
      FutureTask<List<String>> reading = new FutureTask<>(() -> Mirrors.landmarks(source, cuts));
      Daemons.start("takt-landmarks", reading);
      try {
        return reading.get(PATIENCE_S, TimeUnit.SECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException | TimeoutException e) {
        reading.cancel(true);
      }
      notices.accept(
          "the job's source cannot be read from here, so a job from this export cannot go on in a mirror");
      return List.of();
    }
  }

  /** The jar is empty for a built-in job. */
  static Export.Connectors of(
      JobRecord job, byte[] jar, Map<Integer, LogSink.Opening> reached, Path scratch)
      throws IOException {
    if (jar.length == 0) {
      return of(job, reached, ConnectorFacts.class.getClassLoader());
    }
    try (JarClassLoader classes =
        JarClassLoader.open(
            job.spec().code().name(), jar, job.spec().code().semantics(), scratch)) {
      classes.belongTo(job.id());
      return of(job, reached, classes);
    }
  }

  private static Export.Connectors of(
      JobRecord job, Map<Integer, LogSink.Opening> reached, ClassLoader classes)
      throws IOException {
    JobSpec spec = job.spec();
    List<SourceProvider> sourceProviders = CompiledJob.providers(SourceProvider.class, classes);
    List<ConnectorNote> sources = new ArrayList<>();
    for (Endpoint.Member part : spec.source().parts()) {
      String facts = Providers.source(sourceProviders, part.scheme()).facts(part.pinned());
      sources.add(new ConnectorNote(part.name(), part.scheme(), facts));
    }
    List<SinkProvider> sinkProviders = CompiledJob.providers(SinkProvider.class, classes);
    List<ConnectorNote> sinks = new ArrayList<>();
    for (Endpoint.Member part : spec.sink().parts()) {
      String facts = "";
      for (SinkRoute route : SinkRoute.of(job)) {
        if (route.sink().equals(part)) {
          SinkContext context =
              JobSinks.context(spec, part.name(), route.outputs(), job.traits().outputs());
          SinkProvider provider = Providers.sink(sinkProviders, part.scheme());
          LogSink.Opening at = reached.get(route.index());
          facts =
              at == null
                  ? provider.facts(part.pinned(), context)
                  : provider.facts(part.pinned(), context, at);
        }
      }
      sinks.add(new ConnectorNote(part.name(), part.scheme(), facts));
    }
    return new Export.Connectors(sources, sinks);
  }
}
