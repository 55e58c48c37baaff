package takt.server.publish;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Position;
import takt.base.Disk;
import takt.base.Metastore;
import takt.base.World;
import takt.client.JobReader;
import takt.client.MetastoreReads;
import takt.client.Reading;
import takt.engine.job.JobRecord;
import takt.engine.job.SinkRoute;
import takt.engine.log.Head;
import takt.engine.log.LogReader;
import takt.engine.log.Published;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.worker.host.LogFollowers.Place;
import takt.runtime.JobFailedException;
import takt.store.Blocks;

/** A job's commit log and record, for threads that may block. */
final class JobLog {
  private static final long PATIENCE_S = 5;

  private final World world;
  private final Blocks blocks;
  private final MetastoreReads catalog;
  private volatile JobRecord job;
  private volatile Consumer<Exception> failJob = cause -> {};
  private volatile long inheritedThrough = -1;
  private volatile boolean runsNoBatch;

  JobLog(World world, Blocks blocks, MetastoreReads catalog, JobRecord job) {
    this.world = world;
    this.blocks = blocks;
    this.catalog = catalog;
    this.job = job;
  }

  /** The record of the attempt that gave this worker its place. */
  JobRecord job() {
    return job;
  }

  void enter(JobRecord attempt, Place place) {
    failJob = place.failJob();
    inheritedThrough = place.inheritedThrough();
    runsNoBatch = place.runsNoBatch();
    job = attempt;
  }

  /**
   * Whether no attempt has begun since this worker's, and it is not taken for lost. A paired
   * attempt goes on without a lost member, which may be cut off from all who could tell it so.
   */
  boolean isCurrent() {
    String address = world.network().address();
    return catalog.latestJob(job.spec().name()).filter(this::isOurAttempt).isPresent()
        && catalog.roster().members().stream()
            .anyMatch(member -> member.address().equals(address) && member.standing().answers());
  }

  boolean isActive() {
    return catalog
        .latestJob(job.spec().name())
        .filter(now -> now.id() == job.id() && now.state().isActive())
        .isPresent();
  }

  JobReader read(Reading reading) {
    return new JobReader(world, blocks, job, reading);
  }

  Disk disk() {
    return world.disk();
  }

  Head head() {
    return catalog.head(job);
  }

  /** See {@link Place#runsNoBatch}. */
  boolean runsNoBatch() {
    return runsNoBatch;
  }

  /** See {@link Place#inheritedThrough}. */
  long inheritedThrough() {
    return inheritedThrough;
  }

  Optional<Metastore.Found> latest(String path) throws IOException {
    return await(
        (scope, answer) ->
            new MetastoreCalls(scope)
                .latest(path, found -> answer.accept(Optional.ofNullable(found))));
  }

  /**
   * Writes an entry that is deleted with the job. Such a one is made only while the job is active,
   * since a deletion lists them first.
   *
   * @return false if the entry has changed since it was read, or the outcome is unknown
   */
  boolean replaceOwn(String path, Metastore.@Nullable Found before, byte[] bytes)
      throws IOException {
    if (before != null) {
      return write(MetastoreCalls.put(path, before, bytes));
    }
    return createOwn(List.of(path), bytes);
  }

  /** Like {@link #replaceOwn}, for new entries that are made together or not at all. */
  boolean createOwn(List<String> paths, byte[] bytes) throws IOException {
    return writeWhileActive(
        paths.stream().<Metastore.Change>map(path -> new Metastore.Create(path, bytes)).toList());
  }

  /** Likewise for any changes of such entries. */
  boolean writeWhileActive(List<Metastore.Change> own) throws IOException {
    String jobPath = MetastorePaths.job(job.spec().name());
    Metastore.Found record = recent(jobPath).orElse(null);
    if (record == null || !JobRecord.FORMAT.decode(record.data()).state().isActive()) {
      return false;
    }
    List<Metastore.Change> changes = new ArrayList<>();
    changes.add(new Metastore.Check(jobPath, record.version()));
    changes.addAll(own);
    return write(changes.toArray(Metastore.Change[]::new));
  }

  private boolean write(Metastore.Change... own) throws IOException {
    List<Metastore.Change> changes = new ArrayList<>(List.of(own));
    changes.add(MetastorePaths.stillExists(job.id()));
    Metastore.Outcome outcome = await((scope, answer) -> world.metastore().write(changes, answer));
    return outcome == Metastore.Outcome.DONE;
  }

  void failJob(String why) {
    Consumer<Exception> fail = failJob;
    new Scope(world).execute(() -> fail.accept(new JobFailedException(why)));
  }

  /** Where the partitions stood after a committed batch; none if it is no longer kept. */
  List<Position> cutsAfter(long batch) throws IOException {
    LogReader.Result found =
        await((scope, answer) -> LogReader.ofLineage(scope, blocks, job.id()).read(batch, answer));
    return found instanceof LogReader.Batches batches
        ? batches.manifests().get(0).cuts()
        : List.of();
  }

  /**
   * Whether a committed batch, as users count them, may be from a release that stored no bounds.
   * One that is no longer kept may.
   */
  boolean mayBeOfEarlierRelease(long batch) throws IOException {
    long zero = head().shownZero(job.mode());
    if (zero == Long.MAX_VALUE) {
      throw new IOException("this worker has not heard of batch " + batch + " yet");
    }
    LogReader.Result found =
        await(
            (scope, answer) ->
                new LogReader(scope, blocks, job.id()).readLatest(zero + batch, answer));
    return !(found instanceof LogReader.Batches batches
        && batches.manifests().get(0).committedBy() > 0);
  }

  /** What a sink's {@link Published} entry says, or -1 without one. */
  long published(SinkRoute route) throws IOException {
    return recent(route.publishedPath(job.id()))
        .map(found -> Published.FORMAT.decode(found.data()).throughBatch())
        .orElse(-1L);
  }

  /** Raises a sink's {@link Published} entry; false if this attempt is over, or lost a race. */
  boolean storePublished(SinkRoute route, long throughBatch) throws IOException {
    String jobPath = MetastorePaths.job(job.spec().name());
    String path = route.publishedPath(job.id());
    Optional<Metastore.Found> record = recent(jobPath);
    if (record.filter(found -> isOurAttempt(JobRecord.FORMAT.decode(found.data()))).isEmpty()) {
      return false;
    }
    Metastore.Found before = recent(path).orElse(null);
    if (before != null && Published.FORMAT.decode(before.data()).throughBatch() >= throughBatch) {
      return true;
    }
    return write(
        new Metastore.Check(jobPath, record.orElseThrow().version()),
        MetastoreCalls.put(path, before, Published.FORMAT.encode(new Published(throughBatch))));
  }

  private boolean isOurAttempt(JobRecord stored) {
    return stored.id() == job.id() && !job.fence().isBelow(stored.fence());
  }

  private Optional<Metastore.Found> recent(String path) throws IOException {
    return await(
        (scope, answer) ->
            new MetastoreCalls(scope)
                .recent(path, found -> answer.accept(Optional.ofNullable(found))));
  }

  private <T> T await(BiConsumer<Scope, Consumer<T>> question) throws IOException {
    CompletableFuture<T> answer = new CompletableFuture<>();
    Scope scope = new Scope(world).containing(answer::completeExceptionally);
    scope.execute(() -> question.accept(scope, answer::complete));
    try {
      return answer.get(PATIENCE_S, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      throw new IOException("the commit log is out of reach", e);
    } catch (ExecutionException e) {
      throw new IOException("the commit log cannot be read: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      scope.close();
    }
  }
}
