package takt.server.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import takt.client.Batch;
import takt.client.JobReader;
import takt.client.JobStatus;
import takt.client.Reading;
import takt.client.Room;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.coordinator.NotLeaderException;

/** The requests that watch a cluster: health checks, metrics and the status page. */
final class WatchRoutes {
  private static final int DELAY_BATCHES = 100;

  /** For all jobs together, since the other metrics matter most just when logs are out of reach. */
  private static final long DELAYS_LIMIT_MS = 3000;

  private static final long LEAST_SHARE_MS = 500;

  private final Admin admin;
  private final TaktClient client;
  private final MetastorePulse pulse;
  private final Supplier<String> gatewayMetrics;
  private final Supplier<Map<Long, Long>> waitingRecords;

  WatchRoutes(
      Admin admin,
      TaktClient client,
      MetastorePulse pulse,
      Supplier<String> gatewayMetrics,
      Supplier<Map<Long, Long>> waitingRecords) {
    this.waitingRecords = waitingRecords;
    this.gatewayMetrics = gatewayMetrics;
    this.pulse = pulse;
    this.admin = admin;
    this.client = client;
  }

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/health", request -> health(request, 200));
    routes.add("GET", "/health/leader", request -> health(request, 503));
    routes.add("GET", "/metrics", new Survey(Metrics.CONTENT_TYPE, this::metrics));
    routes.add("GET", "/v1/overview", Survey.asJson(this::overview));
  }

  private Overview overview() {
    long epoch = pulse.require();
    ClusterView view = clusterView();
    if (view.epoch() < epoch) {
      throw new NotLeaderException();
    }
    return Overview.of(view, client.catalog(), waitingRecords.get());
  }

  /**
   * An answer shows that the coordinator's loop turns. A leader that is cut off does not hear that
   * it is deposed, so it leads only if the metastore says so now.
   */
  private void health(Request request, int standbyStatus) throws IOException {
    boolean leads =
        insightIfLeading()
            .filter(view -> pulse.epoch().equals(OptionalLong.of(view.epoch())))
            .isPresent();
    request.reply(leads ? 200 : standbyStatus, Map.of("leader", leads));
  }

  private String metrics(Room room) {
    return insightIfLeading().map(view -> leaderMetrics(view, room)).orElseGet(Metrics::ofStandby)
        + gatewayMetrics.get();
  }

  private String leaderMetrics(ClusterView clusterView, Room room) {
    OptionalLong epoch = pulse.epoch();
    if (epoch.isEmpty()) {
      return Metrics.withoutMetastore(
          clusterView.jobs().stream()
              .map(ClusterView.Job::record)
              .filter(job -> job.state().isActive())
              .map(job -> job.spec().name())
              .toList());
    }
    if (clusterView.epoch() < epoch.getAsLong()) {
      return Metrics.ofStandby();
    }
    Overview overview = Overview.of(clusterView, client.catalog(), waitingRecords.get());
    Map<String, long[]> delaysMs = new TreeMap<>();
    inTime(
        overview.jobs().stream()
            .map(Overview.Job::status)
            .filter(job -> job.state().isActive())
            .toList(),
        () -> System.nanoTime() / 1_000_000,
        (job, limitMs) -> delaysMs.put(job.name(), latestDelaysMs(job, room, limitMs)));
    return Metrics.ofLeader(overview, delaysMs);
  }

  /** Gives each a share of the time that is left. Chance decides which get none. */
  static <T> void inTime(List<T> all, LongSupplier clockMs, ObjLongConsumer<T> task) {
    List<T> open = new ArrayList<>(all);
    Collections.shuffle(open);
    long endMs = clockMs.getAsLong() + DELAYS_LIMIT_MS;
    for (int left = open.size(); left > 0 && clockMs.getAsLong() < endMs; left--) {
      task.accept(
          open.get(left - 1), Math.max(LEAST_SHARE_MS, (endMs - clockMs.getAsLong()) / left));
    }
  }

  private long[] latestDelaysMs(JobStatus job, Room room, long limitMs) {
    long from = Math.max(job.firstKeptBatch(), job.committedBatch() + 1 - DELAY_BATCHES);
    LongStream.Builder delays = LongStream.builder();
    Reading reading = Reading.from(from).through(job.committedBatch()).withoutRows();
    try (Room.Part own = room.part();
        JobReader reader = client.read(client.catalog().jobOrThrow(job.name()), reading, own)) {
      CompletableFuture.delayedExecutor(limitMs, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(reader::close);
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        if (!batch.isEmpty()) {
          delays.add(batch.delayMs());
        }
      }
    } catch (TaktException e) {
      return new long[0];
    }
    return delays.build().sorted().toArray();
  }

  private ClusterView clusterView() {
    return Answers.toQuestion(admin.clusterView());
  }

  private Optional<ClusterView> insightIfLeading() {
    try {
      return Optional.of(clusterView());
    } catch (NotLeaderException e) {
      return Optional.empty();
    }
  }
}
