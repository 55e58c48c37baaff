package takt.engine.code;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.LogSink;
import takt.api.connector.Position;
import takt.api.connector.Semantics;
import takt.api.connector.TendedSinks.Amendment;
import takt.api.connector.TendedSinks.Standing;
import takt.api.connector.WholeBatch;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.Strand;
import takt.base.World;
import takt.engine.job.ArchiveStore;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobLoader;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.SinkRoute;
import takt.engine.job.SinkTopics;
import takt.engine.job.StoredFile;
import takt.engine.job.Submission;
import takt.engine.meta.Scope;
import takt.runtime.Program;
import takt.store.Blocks;

/**
 * Loads jobs so that they read their file parameters from the store, and has them open a new file
 * ahead of its first batch. Make it on the loop.
 */
public final class FileLoader implements JobLoader {
  private static final Logger LOG = LoggerFactory.getLogger(FileLoader.class);

  /** A lane then reports what it waits for, and tries again. The fetch goes on meanwhile. */
  private static final long WAIT_MS = 3000;

  private static final long FETCH_MS = 120_000;

  /** A coordinator asks a worker to open a file, again and again until it hears {@link Opened}. */
  @Message(tag = 126)
  public record Open(long job, String parameter, String reference) {}

  /** The worker has done what it could. */
  @Message(tag = 127)
  public record Opened(String reference, String address) {}

  private final JobLoader loader;
  private final World world;
  private final Messenger messenger;
  private final Blocks blocks;
  private final Map<Program, Long> jobOfProgram = Collections.synchronizedMap(new WeakHashMap<>());
  private final Map<String, CompletableFuture<byte[]>> fetches = new ConcurrentHashMap<>();

  /** The requests of the last while, and whether each is done. Used on the loop. */
  private final Map<Open, Boolean> opening = new HashMap<>();

  public FileLoader(JobLoader loader, World world, Messenger messenger, Blocks blocks) {
    this.loader = loader;
    this.world = world;
    this.messenger = messenger;
    this.blocks = blocks;
    messenger.on(Open.class, this::open);
  }

  @Override
  public Pinned pin(long jobId, Submission submission) throws IOException {
    return loader.pin(jobId, submission);
  }

  @Override
  public Pinned pin(long jobId, Submission submission, Semantics semantics) throws IOException {
    return loader.pin(jobId, submission, semantics);
  }

  @Override
  public Pinned repin(
      JobRecord job,
      byte[] jar,
      Map<String, String> sources,
      Map<String, String> sinks,
      Map<String, Standing> standings)
      throws IOException {
    return loader.repin(job, jar, sources, sinks, standings);
  }

  @Override
  public Endpoint fitSources(JobSpec next, byte[] jar, Semantics before, List<Position> reached)
      throws IOException {
    return loader.fitSources(next, jar, before, reached);
  }

  @Override
  public SinkTopics sinkTopics() {
    return loader.sinkTopics();
  }

  @Override
  public long gatheringMs(Endpoint sink) {
    return loader.gatheringMs(sink);
  }

  @Override
  public boolean isTended(SinkRoute sink) {
    return loader.isTended(sink);
  }

  @Override
  public Optional<Amendment> review(JobRecord job, SinkRoute sink, LogSink.Opening reached)
      throws IOException {
    return loader.review(job, sink, reached);
  }

  @Override
  public String widen(JobSpec spec, byte[] jar, SinkRoute before, SinkRoute after)
      throws IOException {
    return loader.widen(spec, jar, before, after);
  }

  @Override
  public void checkSinks(JobSpec spec, byte[] jar, List<SinkRoute> sinks) throws IOException {
    loader.checkSinks(spec, jar, sinks);
  }

  @Override
  public Export.Connectors facts(JobRecord job, byte[] jar, Map<Integer, LogSink.Opening> reached)
      throws IOException {
    return loader.facts(job, jar, reached);
  }

  @Override
  public boolean needsFieldsOfCode(List<Endpoint.Member> sources, boolean isAsSubmitted) {
    return loader.needsFieldsOfCode(sources, isAsSubmitted);
  }

  @Override
  public List<String> fieldsOfCode(JobSpec spec, byte[] jar) throws IOException {
    return loader.fieldsOfCode(spec, jar);
  }

  @Override
  public long firstUnlisted(JobSpec spec, byte[] jar, List<SinkRoute> sinks) throws IOException {
    return loader.firstUnlisted(spec, jar, sinks);
  }

  @Override
  public List<WholeBatch> listed(
      JobSpec restoredJob, byte[] jar, SinkRoute sink, LogSink.Opening reached) throws IOException {
    return loader.listed(restoredJob, jar, sink, reached);
  }

  @Override
  public @Nullable InputCuts cutsOf(Endpoint source) throws IOException {
    return loader.cutsOf(source);
  }

  @Override
  public boolean lacksPinOfCuts(Endpoint source) {
    return loader.lacksPinOfCuts(source);
  }

  @Override
  public Endpoint pinCuts(Endpoint source) throws IOException {
    return loader.pinCuts(source);
  }

  @Override
  public void recallCuts(Submission submission, List<Endpoint> others) throws IOException {
    loader.recallCuts(submission, others);
  }

  @Override
  public List<String> landmarks(Endpoint source, List<Position> cuts) throws IOException {
    return loader.landmarks(source, cuts);
  }

  @Override
  public ArchiveStore archive(String address) throws IOException {
    return loader.archive(address);
  }

  @Override
  public LoadedJob load(JobSpec spec, byte[] jar) throws IOException {
    LoadedJob job = loader.load(spec, jar);
    job.program().readFilesFrom(this::read);
    jobOfProgram.put(job.program(), spec.id());
    return job;
  }

  private byte[] read(String reference) throws IOException {
    StoredFile file = StoredFile.of(reference);
    CompletableFuture<byte[]> fresh = new CompletableFuture<>();
    CompletableFuture<byte[]> running = fetches.putIfAbsent(reference, fresh);
    CompletableFuture<byte[]> fetch = requireNonNullElse(running, fresh);
    if (running == null) {
      fetch(reference, file);
    }
    try {
      byte[] bytes = fetch.get(WAIT_MS, TimeUnit.MILLISECONDS);
      // The bytes go to one reader, who may change them.
      return fetches.remove(reference, fetch) ? bytes : read(reference);
    } catch (TimeoutException | ExecutionException e) {
      throw new IOException("its file has not come from the store yet");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("its file has not come from the store yet");
    }
  }

  private void fetch(String reference, StoredFile file) {
    world
        .loop()
        .execute(
            () -> {
              Scope scope = new Scope(world);
              new JarBlocks(scope, blocks)
                  .fetch(file.blocks(), bytes -> complete(reference, bytes));
              scope.after(
                  FETCH_MS,
                  () -> {
                    scope.close();
                    fetches.remove(reference);
                  });
            });
  }

  private void complete(String reference, byte[] bytes) {
    CompletableFuture<byte[]> fetch = fetches.get(reference);
    if (fetch != null) {
      fetch.complete(bytes);
    }
  }

  private void open(Messenger.Route from, Open request) {
    Boolean done = opening.putIfAbsent(request, false);
    if (done == null) {
      Strand strand = world.strand("parameter");
      strand.execute(
          () -> {
            openInAll(request);
            world
                .loop()
                .execute(
                    () -> {
                      opening.put(request, true);
                      new Scope(world).after(FETCH_MS, () -> opening.remove(request));
                    });
          });
      strand.close();
    } else if (done) {
      messenger.send(from, new Opened(request.reference, messenger.address()));
    }
  }

  /** A failure is left to the lanes, which meet it again and report it. */
  private void openInAll(Open request) {
    List<Program> programs;
    synchronized (jobOfProgram) {
      programs =
          jobOfProgram.entrySet().stream()
              .filter(entry -> entry.getValue() == request.job)
              .map(Map.Entry::getKey)
              .toList();
    }
    for (Program program : programs) {
      JobCode.run(
          () -> program.prepareFile(request.parameter, request.reference),
          thrown ->
              LOG.warn(
                  "Cannot open parameter {} ahead: {}",
                  request.parameter,
                  JobCode.describe(thrown)));
    }
  }
}
