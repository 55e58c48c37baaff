package takt.server.ingest;

import static takt.kafka.source.TopicIngest.NO_QUOTA;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.client.TaktClient;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.NotLeaderException;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.kafka.KafkaAddress;
import takt.platform.Daemons;
import takt.server.http.Answers;
import takt.server.http.HttpError;
import takt.server.http.Vital;

/**
 * Watches the backlog of every job that reads Kafka, while this coordinator leads. It needs no
 * worker, so it acts when they all stall. It slows a topic's plain producers, on brokers that Takt
 * runs, while any job on it is over its bound, and ends a deleted job's hold on its input.
 */
final class Backpressure implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Backpressure.class);
  private static final long PERIOD_MS = 500;
  private static final long RESTORED_JOBS_SWEEP_MS = 60_000;

  /** Long enough for the metastore to elect a new leader. */
  private static final Duration METASTORE_PATIENCE = Duration.ofSeconds(5);

  private interface Task {
    void run() throws IOException;
  }

  private record Key(long job, String source) {}

  private final Admin admin;
  private final TaktClient client;
  private final Function<Duration, OptionalLong> latestEpoch;
  private final Stranding stranding = new Stranding();
  private final Map<Key, SourceBacklog> backlogs = new ConcurrentHashMap<>();

  /** The sources of deleted jobs whose consumer groups have yet to be removed. */
  private final Set<SourceBacklog> leaving = ConcurrentHashMap.newKeySet();

  /** When this leader last removed what other jobs have left on each cluster of brokers. */
  private final Map<String, Long> sweptAtMs = new ConcurrentHashMap<>();

  /** What this leader last set, or has found since, on each cluster of brokers. */
  private final Map<String, Map<String, Double>> quotas = new ConcurrentHashMap<>();

  /** The tasks under way. Each has a thread, so brokers out of reach hold up no others. */
  private final Set<String> busy = ConcurrentHashMap.newKeySet();

  private final Set<String> failing = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Daemons.named("backpressure"));

  Backpressure(Admin admin, TaktClient client, Function<Duration, OptionalLong> latestEpoch) {
    this.latestEpoch = latestEpoch;
    this.admin = admin;
    this.client = client;
    threads.execute(Vital.task(this::watch));
  }

  /** Throws {@link NotLeaderException} on a standby, and {@link HttpError} if there is none. */
  SourceBacklog of(String name, String source) throws IOException {
    return of(name, source, latestEpoch());
  }

  private synchronized SourceBacklog of(String name, String source, long epoch) throws IOException {
    // Asked anew each time, since the name may just have passed to a job with another topic.
    JobRecord job =
        refresh(viewIn(epoch)).stream()
            .filter(each -> each.spec().name().equals(name))
            .findAny()
            .orElseThrow(() -> new HttpError(404, "the cluster has no job '" + name + "'"));
    int unused = InputRules.kafkaSource(job, source);
    SourceBacklog backlog = Objects.requireNonNull(backlogs.get(new Key(job.id(), source)));
    stranding.requested(backlog, steadyMs());
    return backlog;
  }

  private long latestEpoch() throws IOException {
    return latestEpoch
        .apply(METASTORE_PATIENCE)
        .orElseThrow(
            () ->
                new IOException(
                    "the metastore does not answer this coordinator, so another may lead by now"));
  }

  /** A leader of an earlier epoch is deposed, though it may not have heard so. */
  private ClusterView viewIn(long epoch) throws IOException {
    ClusterView view = Answers.toQuestion(admin.clusterView());
    if (view.epoch() < epoch) {
      throw new NotLeaderException();
    }
    return view;
  }

  Map<Long, Long> waitingRecords() {
    Map<Long, Long> byJob = new HashMap<>();
    backlogs.forEach((key, backlog) -> byJob.merge(key.job(), backlog.lastKnown(), Long::sum));
    return byJob;
  }

  /** Hears that a request has been stored. */
  void served(SourceBacklog backlog) {
    stranding.clear(backlog);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    standBy();
  }

  private void watch() {
    try {
      while (!threads.isShutdown()) {
        Thread.sleep(PERIOD_MS);
        try {
          refresh();
          measureAndSlow();
          tellOfUnsafeTopics();
          leaving.forEach(this::forget);
          if (stranding.isDue(steadyMs()) && Answers.toQuestion(admin.handOver())) {
            LOG.warn(
                "Giving up the lead, since input waits for brokers that another coordinator may"
                    + " reach");
          }
        } catch (NotLeaderException e) {
          standBy();
        } catch (IOException | HttpError e) {
          LOG.debug("The jobs could not be listed: {}", e.getMessage());
        } catch (RuntimeException e) {
          if (!threads.isShutdown() && failing.add("Watching the backlogs")) {
            LOG.error("The backlogs could not be watched, which is tried again", e);
          }
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void refresh() throws IOException {
    refresh(Answers.toQuestion(admin.clusterView()));
  }

  private List<JobRecord> refresh(ClusterView view) throws IOException {
    List<ClusterView.Job> views = view.jobs();
    List<JobRecord> jobs = views.stream().map(ClusterView.Job::record).toList();
    watchJobs(views);
    Map<Key, SourceBacklog> deleted = new HashMap<>(backlogs);
    for (JobRecord job : jobs) {
      for (Endpoint.Member part : job.spec().source().parts()) {
        Key key = new Key(job.id(), part.name());
        SourceBacklog known = deleted.remove(key);
        if (known != null && known.pinned.equals(part.pinned())) {
          known.update(job);
        } else if (part.scheme().equals(KafkaAddress.SCHEME)) {
          backlogs.put(key, new SourceBacklog(job, part, client));
          if (known != null) {
            stranding.clear(known);
            retire(known);
          }
        }
      }
    }
    backlogs.keySet().removeAll(deleted.keySet());
    deleted.values().forEach(stranding::clear);
    leaving.addAll(deleted.values());
    return jobs;
  }

  /** Tells {@link #stranding} what the jobs that run show of their brokers. */
  private void watchJobs(List<ClusterView.Job> jobs) {
    Map<Long, ClusterView.Job> running = new HashMap<>();
    for (ClusterView.Job job : jobs) {
      if (job.record().state() == JobState.RUNNING) {
        running.put(job.record().id(), job);
      }
    }
    List<Stranding.Source> sources = new ArrayList<>();
    backlogs.forEach(
        (key, backlog) -> {
          ClusterView.Job job = running.get(key.job());
          if (backlog.hasEnded() || backlog.lost().isPresent()) {
            stranding.clear(backlog);
          } else {
            boolean waits = job != null && !job.waitingFor().isEmpty();
            sources.add(
                new Stranding.Source(backlog, backlog.topicIngest.brokers(), job != null, waits));
          }
        });
    stranding.jobsAre(sources, steadyMs());
  }

  private void tellOfUnsafeTopics() throws IOException {
    Map<Long, String> sentences = new HashMap<>();
    backlogs.forEach(
        (key, backlog) ->
            backlog
                .topicIngest
                .whyUnsafe()
                .map(why -> "Input over HTTP is refused, and other input can be lost: " + why)
                .or(backlog.topicIngest::replicaNotice)
                .filter(sentence -> !backlog.hasEnded())
                .ifPresent(
                    sentence ->
                        sentences.merge(
                            key.job(),
                            sentence,
                            (first, next) -> first.contains(next) ? first : first + " " + next)));
    Answers.toQuestion(admin.setInputTroubles(sentences));
  }

  private void measure(SourceBacklog backlog) throws IOException {
    backlog.measure();
    stranding.clear(backlog);
  }

  private static long steadyMs() {
    return System.nanoTime() / 1_000_000;
  }

  private void measureAndSlow() {
    Map<String, List<SourceBacklog>> byCluster = new HashMap<>();
    for (SourceBacklog backlog : backlogs.values()) {
      if (!backlog.held && (!backlog.hasEnded() || backlog.job().state().isActive())) {
        start(groupsOf(backlog), backlog::hold);
      }
      if (!backlog.hasEnded()) {
        start("Measuring the backlog of " + backlog.title(), () -> measure(backlog));
      }
      byCluster
          .computeIfAbsent(backlog.topicIngest.ownCluster(), id -> new ArrayList<>())
          .add(backlog);
    }
    byCluster.remove("");
    byCluster.forEach(
        (cluster, jobs) -> {
          if (isSweepDue(cluster, jobs)) {
            start("Removing deleted jobs' groups from " + cluster, () -> sweep(jobs.get(0)));
          }
          Map<String, Double> due = quotasFor(jobs);
          if (!due.equals(quotas.get(cluster))) {
            start("Setting the quotas of " + cluster, () -> slow(jobs.get(0), due));
          } else {
            start("Reading the quotas of " + cluster, () -> lookAtQuotas(jobs.get(0)));
          }
        });
  }

  private Map<String, Double> quotasFor(List<SourceBacklog> jobs) {
    Map<String, Double> byTopic = new HashMap<>();
    for (SourceBacklog job : jobs) {
      double quota = job.quota();
      if (quota < NO_QUOTA) {
        byTopic.merge(job.topicIngest.topicName(), quota, Math::min);
      }
    }
    return byTopic;
  }

  /** The groups of a restored job's originals go once its archive has passed them. */
  private boolean isSweepDue(String cluster, List<SourceBacklog> jobs) {
    Long lastMs = sweptAtMs.get(cluster);
    return lastMs == null
        || (steadyMs() - lastMs >= RESTORED_JOBS_SWEEP_MS
            && jobs.stream()
                .map(each -> each.job().spec().archiving())
                .anyMatch(its -> its != null && its.originalJob() != null));
  }

  /** A leader may have ended between a job's deletion and the removal of its hold. */
  private void sweep(SourceBacklog through) throws IOException {
    through.topicIngest.forgetJobs(this::freedAmong);
    sweptAtMs.put(through.topicIngest.ownCluster(), steadyMs());
  }

  private Set<Long> freedAmong(Set<Long> jobs) throws IOException {
    try {
      return Answers.toQuestion(admin.deletedAmong(jobs));
    } catch (NotLeaderException | HttpError e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Nothing fences a quota, so a former leader's change may arrive at any time. */
  private void lookAtQuotas(SourceBacklog through) throws IOException {
    quotas.replace(through.topicIngest.ownCluster(), through.topicIngest.quotas().get());
  }

  private void slow(SourceBacklog through, Map<String, Double> byTopic) throws IOException {
    try {
      viewIn(latestEpoch());
    } catch (NotLeaderException | HttpError e) {
      throw new IOException(e.getMessage(), e);
    }
    var before = quotas.remove(through.topicIngest.ownCluster());
    through.topicIngest.quotas().set(byTopic);
    quotas.put(through.topicIngest.ownCluster(), byTopic);
    if (!byTopic.isEmpty()) {
      LOG.warn(
          "A job's backlog is over its bound: Kafka producers are slowed, in KiB/s a broker: {}",
          byTopic.entrySet().stream()
              .map(each -> (each.getKey() + " " + (each.getValue().longValue() >> 10)).strip())
              .toList());
    } else if (before != null) {
      LOG.info("Every backlog is within its bound: Kafka producers are no longer slowed");
    }
  }

  /** Closes the connections that have a former login, once the requests on them have ended. */
  private void retire(SourceBacklog replaced) {
    threads.execute(
        () -> {
          try (var unused = replaced.topicIngest) {
            do {
              Thread.sleep(PERIOD_MS);
            } while (replaced.requests.get() > 0);
          } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Is tried again until the brokers answer. */
  private void forget(SourceBacklog deleted) {
    start(
        groupsOf(deleted),
        () -> {
          if (leaving.contains(deleted)) {
            if (!quotas.getOrDefault(deleted.topicIngest.ownCluster(), Map.of()).isEmpty()) {
              slow(deleted, Map.of());
            }
            if (freedAmong(Set.of(deleted.job().id())).isEmpty()) {
              deleted.topicIngest.forgetAllButTheHold();
            } else {
              deleted.topicIngest.forgetJob();
            }
            leaving.remove(deleted);
            deleted.topicIngest.close();
          }
        });
  }

  /** One name for making and removing them, so that the two never overlap. */
  private static String groupsOf(SourceBacklog backlog) {
    return "Tending the consumer groups of " + backlog.title();
  }

  private synchronized void standBy() {
    backlogs.values().forEach(backlog -> backlog.topicIngest.close());
    backlogs.clear();
    leaving.forEach(backlog -> backlog.topicIngest.close());
    leaving.clear();
    stranding.clearAll();
    sweptAtMs.clear();
    quotas.clear();
  }

  private void start(String name, Task task) {
    if (!busy.add(name)) {
      return;
    }
    threads.execute(
        () -> {
          try {
            task.run();
            failing.remove(name);
          } catch (IOException e) {
            if (failing.add(name)) {
              LOG.warn("{} failed: {}", name, e.getMessage());
            }
          } finally {
            busy.remove(name);
          }
        });
  }
}
