package takt.client;

import static takt.client.LeaderRequests.about;
import static takt.client.LeaderRequests.encode;
import static takt.client.LeaderRequests.jobPath;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import takt.base.Messenger;
import takt.base.Metastore;
import takt.base.Roster;
import takt.engine.job.ChangeToken;
import takt.engine.job.DeleteOption;
import takt.engine.job.Export;
import takt.engine.job.Findings;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Submission;
import takt.engine.log.Head;
import takt.engine.log.KeyRead;
import takt.engine.log.KeyReader;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Rosters;
import takt.engine.meta.Scope;
import takt.engine.meta.TolerantJobs;
import takt.engine.pick.RowPicks;
import takt.platform.Access;
import takt.platform.RealWorld;
import takt.store.Blocks;
import takt.store.client.BlockClient;

/**
 * A connection to a cluster. Calls block, are thread-safe, and ride out a change of leader. They
 * throw {@link TaktException} or {@link IllegalArgumentException} with a message for the user.
 */
public final class TaktClient implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration BRIEF_PATIENCE = Duration.ofSeconds(3);
  private static final long POLL_MS = 20;

  private final Access access;
  private final Set<JobReader> readers = ConcurrentHashMap.newKeySet();
  private final Breakdown breakdown = new Breakdown();
  private final RealWorld world;
  private final MetastoreReads catalog;
  private final Pinger pinger;
  private final Standstills standstills;
  private final Blocks blocks;
  private final RowPicks picks;
  private final LostCheckpoints lostCheckpoints;
  private final KeyReader keys;
  private final LeaderRequests requests;

  /** Written on the loop. */
  private volatile Roster roster = Roster.EMPTY;

  /** Does not wait for the cluster. */
  public TaktClient(Access access) {
    this(access, cause -> {});
  }

  /** The same, and tells {@code broken} of a failure after which all calls fail. */
  public TaktClient(Access access, Consumer<Throwable> broken) {
    this.access = access;
    world = RealWorld.client(access, broken.andThen(cause -> abort(Waits.failed(cause))));
    catalog = new MetastoreReads(world, PATIENCE, breakdown);
    requests = new LeaderRequests(access, catalog);
    Messenger messenger = world.call(() -> new Messenger(world));
    pinger = world.call(() -> new Pinger(world, messenger, breakdown));
    standstills = world.call(() -> new Standstills(world, messenger, breakdown));
    lostCheckpoints = world.call(() -> new LostCheckpoints(world, messenger));
    keys = world.call(() -> new KeyReader(world, messenger));
    blocks = world.call(() -> watchRoster(new BlockClient(world, messenger)));
    picks = world.call(() -> new RowPicks(world, messenger, blocks, () -> roster));
  }

  /** For the client of a coordinator with this folder, after a change of the cluster's secret. */
  public void recallKeysFrom(Path dir) {
    world.recallKeysFrom(dir);
  }

  /** Connects to a cluster's folder, or to its metastore's {@code host:port,...} list. */
  public static TaktClient connect(String cluster) {
    return new TaktClient(Access.resolve(cluster));
  }

  public Access access() {
    return access;
  }

  public MetastoreReads catalog() {
    return catalog;
  }

  public TokenStore tokens() {
    return new TokenStore(world, catalog, access.secret());
  }

  /** Answers within seconds, whatever is down. */
  public ClusterStatus status() {
    return status(List.of());
  }

  /** Also asks these workers and coordinators, which the metastore may not be able to name. */
  public ClusterStatus status(List<ClusterStatus.Node> known) {
    return ClusterSurvey.take(access, world, breakdown, pinger, standstills, known);
  }

  /** What the leader knows of load and progress; see {@code /v1/overview} in docs/http-api.md. */
  public JsonNode overview() {
    return LeaderLink.parse(requests.send("GET", "/v1/overview", "", Map.of()), JsonNode.class);
  }

  /** The names of the jobs whose jars have tolerant rules, and so need an {@link #upgrade}. */
  public List<String> tolerantJobs() {
    return catalog.jobs().stream()
        .filter(TolerantJobs::needsUpgrade)
        .map(job -> job.spec().name())
        .toList();
  }

  /** Needs no coordinator, and so leaves {@link JobStatus#waitingFor} empty. */
  public JobStatus job(String name) {
    JobRecord job = catalog.jobOrThrow(name);
    Head head = catalog.head(job);
    return JobStatus.of(job, head, "", catalog.silentSource(job, head), catalog.archived(job));
  }

  /** Like {@link #job}, but also asks the leader what the job waits for. */
  public JobStatus inspect(String name) {
    JobRecord job = catalog.jobOrThrow(name);
    Head head = catalog.head(job);
    return Waits.get(standstills.ask(catalog.leader()))
        .statusOf(job, head, catalog.silentSource(job, head), catalog.archived(job));
  }

  /**
   * Why a request may be taking long: the metastore or the leader is silent, or a job stands still.
   * Empty if none of that is so. Answers within seconds.
   *
   * @param job the name of the job that the request is about, or empty for any
   */
  public String waitingFor(String job) {
    MetastoreReads brief = catalog.withPatience(BRIEF_PATIENCE);
    try {
      return Waits.get(standstills.ask(brief.leader())).about(job);
    } catch (UnavailableException e) {
      return "The metastore does not answer. Check with 'takt status' that most of its members"
          + " run.";
    }
  }

  /** Empty if no worker has had the key within a second. See {@link KeyState}. */
  Optional<KeyRead.Answer> askWorkers(KeyRead.Query query) {
    List<String> workers =
        catalog.roster().members().stream()
            .filter(member -> member.standing().answers())
            .map(Roster.Member::address)
            .toList();
    CompletableFuture<Optional<KeyRead.Answer>> answer = breakdown.guard(new CompletableFuture<>());
    world
        .loop()
        .execute(
            () -> keys.read(query, workers, found -> answer.complete(Optional.ofNullable(found))));
    return Waits.get(answer);
  }

  public JobReader read(String name, Reading reading) {
    return read(catalog.jobOrThrow(name), reading);
  }

  /** Reads a job that has been looked up already. */
  public JobReader read(JobRecord job, Reading reading) {
    return read(job, reading, ReadBounds.ALONE);
  }

  /**
   * Reads within a room, which then has the reader's memory reserved for good. Blocks of any size
   * are read, the large ones more slowly. After any exception the reader can only be closed.
   */
  public JobReader read(JobRecord job, Reading reading, Room room) {
    return read(job, reading, ReadBounds.within(room, reading));
  }

  private JobReader read(JobRecord job, Reading reading, ReadBounds bounds) {
    if (reading.fromBatch() < job.spec().firstBatch()) {
      throw NotFoundException.beforeFirst(job.spec(), reading.fromBatch());
    }
    JobReader reader = new JobReader(world, blocks, job, reading, bounds);
    readers.removeIf(other -> !other.isOpen());
    readers.add(reader);
    return reader;
  }

  /**
   * Follows a job for the rows of single records. To send records too, use a {@link Gateway}.
   *
   * @param room for making the texts of decisions; it must never wait
   * @param deleted is run once the job is gone, and must not block
   */
  public Decisions decisions(JobRecord job, Room room, Runnable deleted) {
    return world.call(() -> new Decisions(world, blocks, picks, job, room, deleted));
  }

  /**
   * Has a job's new rows pushed to this client while {@code wait} runs, and for a moment after. A
   * reader that is opened then finds them here. One that follows its job needs no such call.
   */
  public void expectRows(long jobId, Runnable wait) {
    Blocks.Request expecting = world.call(() -> blocks.expect(jobId));
    try {
      wait.run();
    } finally {
      world.loop().execute(expecting::cancel);
    }
  }

  /**
   * Calls a listener after each of a job's commits, and at other times. It must not block.
   *
   * @return what ends that
   */
  public Runnable watchCommits(long jobId, Runnable listener) {
    Metastore.Watch watch =
        world.call(() -> world.metastore().watch(MetastorePaths.head(jobId), listener));
    return () -> world.loop().execute(watch::cancel);
  }

  /**
   * A job's checkpoints, lineage and code as they stand now.
   *
   * @param notices hears what a call has long been waiting for
   */
  public JobHistory history(String name, Consumer<String> notices) {
    return new JobHistory(access, world, blocks, catalog, lostCheckpoints, name, notices);
  }

  /** How far a job has come since {@code known}. Empty if its log is not read within seconds. */
  public Optional<InputProgress> progress(JobRecord job, InputProgress known) {
    Scope scope = new Scope(world);
    CompletableFuture<InputProgress> answer = breakdown.guard(new CompletableFuture<>());
    scope.execute(() -> known.renew(scope, blocks, job, answer::complete));
    try {
      return Waits.atMost(BRIEF_PATIENCE, answer);
    } finally {
      scope.close();
      answer.cancel(false);
    }
  }

  /** Finds what held up those of a job's last batches that took more than {@code lateMs}. */
  public Explanation explain(String name, long lastBatches, long lateMs) {
    return explain(name, lastBatches, lateMs, Room.UNBOUNDED);
  }

  /** The same, within a room. */
  public Explanation explain(String name, long lastBatches, long lateMs, Room room) {
    if (lastBatches < 1) {
      throw new IllegalArgumentException(
          "cannot explain the last " + lastBatches + " batches; give 1 or more");
    }
    JobStatus job = job(name);
    long from = Math.max(job.firstKeptBatch(), job.committedBatch() + 1 - lastBatches);
    try (JobReader reader =
        read(catalog.jobOrThrow(name), Reading.from(from).withoutRows(), room)) {
      return Explanation.of(reader, catalog.roster(), lateMs);
    }
  }

  /** Returns once the job is stored. The source's and sink's paths must be absolute. */
  public void submit(Submission submission) {
    submit(submission, unused -> {});
  }

  /** The same, and tells {@code notices} what the user should know of the job's sources. */
  public void submit(Submission submission, Consumer<String> notices) {
    var unused = submitWithToken(submission, notices);
  }

  private String submitWithToken(Submission submission, Consumer<String> notices) {
    String token = submission.token().isEmpty() ? UUID.randomUUID().toString() : submission.token();
    Api.Submit body = Api.Submit.of(submission, token);
    // The token lets the leader tell a repeat from another job of the same name.
    String answer = requests.send("POST", "/v1/jobs", Json.text(body), Map.of());
    Optional.ofNullable(LeaderLink.parse(answer, Api.Submitted.class).notices())
        .ifPresent(lines -> lines.forEach(notices));
    return token;
  }

  /**
   * Starts a job from an export, and returns once the cluster has all its state. A refusal leaves
   * no job. After an interrupt or an outage, the job stays {@link JobState#IMPORTING} until it is
   * deleted.
   */
  public void submit(Submission submission, ExportFolder from, Consumer<String> notices)
      throws IOException {
    String token = submitWithToken(submission.startingFrom(from.export(), from.archive()), notices);
    new Importer(this, from).complete(submission.name(), token, notices);
  }

  /**
   * Waits, through any outage, until a job is no longer at work.
   *
   * @param progress hears of the job many times a second
   * @throws JobFailure if it has failed
   */
  public JobStatus awaitEnd(String name, Consumer<JobStatus> progress) {
    return await(catalog.jobOrThrow(name), LogFollower::hasEnded, progress);
  }

  /**
   * Waits, through any outage, while a job's old code works towards a pending upgrade.
   *
   * @throws JobFailure if there was such an upgrade, and the job has failed
   */
  public JobStatus awaitUpgrade(String name) {
    JobRecord job = catalog.jobOrThrow(name);
    return job.upgrade() == null
        ? job(name)
        : await(job, now -> now.upgrade() == null || !now.state().isActive(), now -> {});
  }

  /** Ends a job at once. Its committed output stays. */
  public void cancel(String name) {
    act(name, "cancel", "");
  }

  /** Has a job take a checkpoint and stop; {@link #awaitEnd} waits for that. */
  public void stop(String name) {
    act(name, "stop", "");
  }

  /** Goes on with a stopping, stopped, failed or cancelled job. */
  public void resume(String name) {
    act(name, "resume", "");
  }

  /**
   * Goes on with a job whose replay differs from what was committed. All committed output stays,
   * and the state is what the replay gives.
   */
  public void resumeAcceptingReplay(String name) {
    act(name, "accept-replay", "");
  }

  /**
   * Gives a job other code, and returns once that has replaced the old, in its archive too. A
   * failed or cancelled job changes over as it is resumed. With an archive it does so at once, and
   * is then stopped.
   *
   * @param jar empty for a built-in job
   */
  public JobStatus upgrade(String name, String code, byte[] jar, Map<String, String> options) {
    return upgrade(catalog.jobOrThrow(name), code, jar, options);
  }

  /** Upgrades a job that has been looked up already, and no later one of its name. */
  public JobStatus upgrade(JobRecord seen, String code, byte[] jar, Map<String, String> options) {
    return upgrade(seen, code, jar, options, true);
  }

  /**
   * @param tries whether the code is first tried on all stages, and not only on the first
   */
  public JobStatus upgrade(
      JobRecord seen, String code, byte[] jar, Map<String, String> options, boolean tries) {
    JobRecord before = latest(seen);
    String name = before.spec().name();
    String token = UUID.randomUUID().toString();
    requests.changeOnce(
        before,
        "POST",
        "upgrade" + query(tries),
        Json.text(new Api.Upgrade(code, options, jar)),
        token);
    JobRecord stored = latest(before);
    UpgradeWait wait =
        new UpgradeWait(catalog, before, ChangeToken.of(token).resultIn(stored).orElse(0));
    if (!before.state().isActive() && wait.stageOf(stored) == UpgradeWait.Stage.DONE) {
      return job(name);
    }
    UpgradeWait.Stage[] stage = {UpgradeWait.Stage.UNDER_WAY};
    JobStatus job =
        await(
            before,
            now -> {
              stage[0] = wait.stageOf(now);
              return stage[0] != UpgradeWait.Stage.UNDER_WAY;
            },
            now -> {});
    if (stage[0] != UpgradeWait.Stage.DONE) {
      throw new TaktException(
          "job '"
              + name
              + "' is "
              + job.stateName()
              + ", and takes the new code when it is resumed");
    }
    return job;
  }

  /**
   * Has a shadow's live job go on with the shadow's code and state, and gives the first batch of
   * that code. It returns once the live job's archive has them too. After a refusal both jobs run
   * on.
   */
  public long promote(String shadow, Api.Promote how) {
    JobRecord job = catalog.jobOrThrow(shadow);
    JobRecord before = catalog.liveJobOf(job);
    String answer =
        requests.send("POST", jobPath(shadow) + "/promote", Json.text(how), about(job, ""));
    UpgradeWait wait = UpgradeWait.ofPromotion(catalog, latest(before), job);
    await(before, now -> wait.stageOf(now) != UpgradeWait.Stage.UNDER_WAY, now -> {});
    return LeaderLink.parse(answer, Api.Applied.class).fromBatch();
  }

  /** Compares a shadow's rows with its live job's. Needs no coordinator. */
  public Comparison compare(String shadow, Comparison.Request request) {
    return compare(shadow, request, Room.UNBOUNDED);
  }

  /** The same, within a room. */
  public Comparison compare(String shadow, Comparison.Request request, Room room) {
    return new Comparer(this, catalog.jobOrThrow(shadow), request, room).run();
  }

  /** What a job from this job's export must keep of its sources and sinks. */
  Export.Connectors connectorFacts(JobRecord job) {
    String path = jobPath(job.spec().name()) + "/connector-facts";
    String answer = requests.send("POST", path, "", about(job, ""));
    return LeaderLink.parse(answer, Export.Connectors.class);
  }

  /** Has a running job take a checkpoint soon, if it has been upgraded live since its last. */
  void hastenCheckpoint(String name) {
    requests.change("POST", jobPath(name) + "/checkpoint", Map.of(), () -> false);
  }

  /** Changes how long a job's output is kept. What is older then goes, whatever the job's state. */
  public void retain(String name, long retainMs) {
    act(name, "retain", Json.text(new Api.Retain(retainMs)));
  }

  /** Gives a job's sources and sinks new logins; see {@link Api.Reconnect}. */
  public void reconnect(String name, Map<String, String> sources, Map<String, String> sinks) {
    act(name, "reconnect", Json.text(new Api.Reconnect(sources, sinks)));
  }

  /**
   * Removes a job that is not at work, with all its output. Input that its archive needs stays. It
   * is refused while a sink is not known to have all committed rows.
   */
  public void delete(String name) {
    delete(name, Set.of());
  }

  /**
   * Likewise, but lets Takt's brokers trim that input, so that the archive may give no restored
   * job.
   */
  public void deleteAndFreeInput(String name) {
    delete(name, Set.of(DeleteOption.FREE_INPUT));
  }

  /** Likewise, and gives up what the options name. */
  public void delete(String name, Set<DeleteOption> options) {
    delete(catalog.jobOrThrow(name), options);
  }

  void delete(JobRecord job, Set<DeleteOption> options) {
    String name = job.spec().name();
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    options.stream().sorted().forEach(option -> query.add(option.parameter() + "=true"));
    requests.change(
        "DELETE",
        jobPath(name) + query,
        about(job, ""),
        () -> catalog.latestJob(name).filter(now -> now.id() == job.id()).isEmpty());
  }

  /**
   * Sets a job's parameter, and gives the first batch that has the value. One that makes the job's
   * code throw on recent input is refused.
   */
  public long setParameter(String name, String parameter, String json) {
    return setParameter(name, parameter, json, true);
  }

  /**
   * @param tries whether the value is first tried on recent input
   */
  public long setParameter(String name, String parameter, String json, boolean tries) {
    return requests.apply(
        catalog.jobOrThrow(name), "PUT", "parameters/" + encode(parameter) + query(tries), json);
  }

  /** Like {@link #setParameter}, for a file parameter. */
  public long setFile(String name, String parameter, byte[] file) {
    return setFile(name, parameter, file, true);
  }

  public long setFile(String name, String parameter, byte[] file, boolean tries) {
    return setFile(catalog.jobOrThrow(name), parameter, file, tries);
  }

  long setFile(JobRecord job, String parameter, byte[] file, boolean tries) {
    String action = "parameters/" + encode(parameter) + "/file" + query(tries);
    return requests.apply(job, "PUT", action, Json.text(new Api.ParameterFile(file)));
  }

  /** Says what a value would have done to the job's recent batches, and sets nothing. */
  public Findings tryValue(String name, String parameter, Api.Trial value) {
    String action = "parameters/" + encode(parameter) + "/trial";
    String answer =
        requests.changeOnce(
            catalog.jobOrThrow(name),
            "POST",
            action,
            Json.text(value),
            UUID.randomUUID().toString());
    return LeaderLink.parse(answer, Findings.class);
  }

  private static String query(boolean tries) {
    return tries ? "" : "?try=false";
  }

  /**
   * Rejects a record that is not committed yet, and gives the first batch that would.
   *
   * @param record {@code PARTITION:OFFSET}, or for a timer or window what {@link
   *     JobStatus#waitingFor} shows
   */
  public long skip(String name, String record) {
    String body = Json.text(new Api.Skip(record));
    return requests.apply(catalog.jobOrThrow(name), "POST", "skip", body);
  }

  /** Has a worker hand over its work and its copies, and returns once it may be shut down. */
  public void retire(String worker) {
    retire(worker, false, notice -> {});
  }

  /**
   * Like {@link #retire(String)}.
   *
   * @param forced whether to give up a worker that is down even if too few others are up, or it may
   *     have a block's last copy
   * @param notices hears why the call waits
   */
  public void retire(String worker, boolean forced, Consumer<String> notices) {
    Retirement retirement = new Retirement(catalog, worker);
    String path = "/v1/workers/" + encode(worker) + (forced ? "/retire-by-force" : "/retire");
    requests.change("POST", path, Map.of(), forced ? retirement::isUnderWay : retirement::isStored);
    retirement.await(notices);
  }

  @Override
  public void close() {
    abort(new TaktException("the client is closed"));
    world.close();
  }

  private JobStatus await(JobRecord seen, Predicate<JobRecord> over, Consumer<JobStatus> progress) {
    String name = seen.spec().name();
    while (true) {
      JobRecord job;
      JobStatus status;
      try {
        job =
            catalog
                .job(name)
                .filter(now -> now.id() == seen.id())
                .orElseThrow(() -> NotFoundException.deleted(name));
        status = JobStatus.of(job, catalog.head(job));
      } catch (UnavailableException e) {
        continue; // The job outlives an outage, and so does this wait.
      }
      if (over.test(job)) {
        if (job.state() == JobState.FAILED) {
          throw JobFailure.of(job);
        }
        return status;
      }
      progress.accept(status);
      Waits.sleep(POLL_MS);
    }
  }

  private void act(String name, String action, String body) {
    act(catalog.jobOrThrow(name), action, body);
  }

  void act(JobRecord job, String action, String body) {
    requests.changeOnce(job, "POST", action, body, UUID.randomUUID().toString());
  }

  /** The same job as it is now, and not a later one of its name. */
  JobRecord latest(JobRecord job) {
    return requests.latest(job);
  }

  private void abort(TaktException cause) {
    breakdown.report(cause);
    readers.forEach(reader -> reader.abort(cause));
  }

  private Blocks watchRoster(Blocks store) {
    Rosters.follow(
        world,
        next -> {
          roster = next;
          store.use(next);
        });
    return store;
  }
}
