package takt.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.Roster;
import takt.base.StoredFormat;
import takt.base.World;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.Shadowing;
import takt.engine.job.Submission;
import takt.engine.log.Archived;
import takt.engine.log.Head;
import takt.engine.log.LogSegment;
import takt.engine.meta.Coordinators;
import takt.engine.meta.Leader;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.runtime.time.EventTime;

/**
 * Blocking reads of what the metastore holds, for any thread but the loop. They need no
 * coordinator, and throw {@link UnavailableException} if the metastore stays silent.
 *
 * <p>{@link #latestJob}, {@link #latestLeader} and {@link #jobs} see every write made before the
 * call. The others are cheaper and may lag by a moment, but never behind an earlier answer.
 */
public final class MetastoreReads {
  private final World world;
  private final Duration patience;
  private final Breakdown breakdown;

  public MetastoreReads(World world, Duration patience) {
    this(world, patience, new Breakdown());
  }

  MetastoreReads(World world, Duration patience, Breakdown breakdown) {
    this.world = world;
    this.patience = patience;
    this.breakdown = breakdown;
  }

  public MetastoreReads withPatience(Duration limit) {
    return new MetastoreReads(world, limit, breakdown);
  }

  public Optional<Leader> leader() {
    return read(MetastorePaths.LEADER, Leader.FORMAT);
  }

  public Optional<Leader> latestLeader() {
    return readLatest(MetastorePaths.LEADER, Leader.FORMAT);
  }

  public Roster roster() {
    return read(MetastorePaths.ROSTER, MetastorePaths.ROSTER_FORMAT).orElse(Roster.EMPTY);
  }

  public List<Coordinators.Entry> coordinators() {
    return read(MetastorePaths.COORDINATORS, Coordinators.FORMAT)
        .map(Coordinators::all)
        .orElse(List.of());
  }

  /**
   * Tells of the {@link #coordinators} and of each change, on the loop, as long as the client
   * lasts.
   */
  public void followCoordinators(Consumer<List<Coordinators.Entry>> listener) {
    MetastoreCalls meta = new MetastoreCalls(new Scope(world));
    Consumer<Metastore.@Nullable Found> tell =
        found ->
            listener.accept(
                found == null ? List.of() : Coordinators.FORMAT.decode(found.data()).all());
    Runnable read = () -> meta.recent(MetastorePaths.COORDINATORS, tell);
    world
        .loop()
        .execute(
            () -> {
              world.metastore().watch(MetastorePaths.COORDINATORS, read);
              read.run();
            });
  }

  /** In the order of their names. */
  public List<JobRecord> jobs() {
    return readAll(names().stream().map(MetastorePaths::job).toList(), JobRecord.FORMAT).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  public Optional<JobRecord> job(String name) {
    return read(jobPath(name), JobRecord.FORMAT);
  }

  public Optional<JobRecord> latestJob(String name) {
    return readLatest(jobPath(name), JobRecord.FORMAT);
  }

  /** Like {@link #latestJob}, but a missing job is a {@link NotFoundException}. */
  public JobRecord jobOrThrow(String name) {
    return latestJob(name).orElseThrow(() -> unknown(name));
  }

  /** The job that a shadow follows, as it is now. */
  public JobRecord liveJobOf(JobRecord shadow) {
    Shadowing shadowOf = Shadowing.of(shadow.spec());
    return latestJob(shadowOf.liveName())
        .filter(live -> live.id() == shadowOf.liveId())
        .orElseThrow(() -> new NotFoundException(shadowOf.orphaned()));
  }

  public Head head(JobRecord job) {
    return read(MetastorePaths.head(job.id()), Head.FORMAT).orElse(Head.EMPTY);
  }

  /** Empty for a job without an archive. */
  public Optional<Archived> archived(JobRecord job) {
    return job.spec().archiving() == null
        ? Optional.empty()
        : read(MetastorePaths.archived(job.id()), Archived.FORMAT);
  }

  /** See {@link JobStatus#silentSource}. The carry of the last batch names it. */
  public String silentSource(JobRecord job, Head head) {
    List<Endpoint.Member> sources = job.spec().source().parts();
    long[] tail = head.tail();
    if (sources.size() < 2
        || tail.length == 0
        || job.mode().iterates()
        || !job.state().isActive()) {
      return "";
    }
    return read(MetastorePaths.tail(job.id(), tail[tail.length - 1]), LogSegment.FORMAT)
        .map(LogSegment::manifests)
        .map(all -> EventTime.awaitedSource(all.get(all.size() - 1).carry()))
        .filter(index -> index >= 0)
        .map(index -> sources.get(index).name())
        .orElse("");
  }

  List<Head> heads(List<JobRecord> jobs) {
    return readAll(jobs.stream().map(job -> MetastorePaths.head(job.id())).toList(), Head.FORMAT)
        .stream()
        .map(head -> head.orElse(Head.EMPTY))
        .toList();
  }

  private List<String> names() {
    return await((meta, answer) -> meta.list(MetastorePaths.JOBS, answer));
  }

  private NotFoundException unknown(String name) {
    List<String> names = names();
    String others = names.size() <= 10 ? "its jobs are " + names : "'takt status' lists its jobs";
    return new NotFoundException(
        "the cluster has no job '" + name + "'; " + (names.isEmpty() ? "it has none yet" : others));
  }

  private static String jobPath(String name) {
    Submission.checkName(name);
    return MetastorePaths.job(name);
  }

  private <M extends Record> Optional<M> read(String path, StoredFormat<M> format) {
    Optional<Metastore.Found> found =
        await((meta, answer) -> meta.recent(path, f -> answer.accept(Optional.ofNullable(f))));
    return found.map(f -> format.decode(f.data()));
  }

  private <M extends Record> List<Optional<M>> readAll(List<String> paths, StoredFormat<M> format) {
    Map<String, Metastore.Found> found = await((meta, answer) -> meta.recentOf(paths, answer));
    return paths.stream()
        .map(path -> Optional.ofNullable(found.get(path)).map(f -> format.decode(f.data())))
        .toList();
  }

  /** Any entry, with every write made before the call. */
  public <M extends Record> Optional<M> readLatest(String path, StoredFormat<M> format) {
    return latest(path).map(f -> format.decode(f.data()));
  }

  Optional<Metastore.Found> latest(String path) {
    return await((meta, answer) -> meta.latest(path, f -> answer.accept(Optional.ofNullable(f))));
  }

  <T> T await(BiConsumer<MetastoreCalls, Consumer<T>> question) {
    Scope scope = new Scope(world);
    CompletableFuture<T> answer = breakdown.guard(new CompletableFuture<>());
    scope.execute(() -> question.accept(new MetastoreCalls(scope), answer::complete));
    try {
      return Waits.atMost(patience, answer)
          .orElseThrow(
              () ->
                  new UnavailableException(
                      "the metastore has not answered for "
                          + patience.toSeconds()
                          + " s; check with 'takt status' that most of its members run"));
    } finally {
      scope.close();
      answer.cancel(false);
    }
  }
}
