package takt.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import takt.client.TaktException;

/** Takes single nodes down at chosen moments of a paced run, and brings them back. */
final class FaultInjector {
  /** How long output must be on time before the next step. */
  private static final long CALM_MS = 4000;

  private static final long CALM_LIMIT_MS = 60_000;
  private static final long CHECKPOINT_POLL_MS = 50;
  private static final long PAIRS_POLL_MS = 200;
  private static final int STUTTER_PAUSES = 20;
  private static final long STUTTER_FROZEN_MS = 400;
  private static final long STUTTER_AWAKE_MS = 100;

  /** What can be done to whom. */
  enum Fault {
    KILL_WORKER,
    FREEZE_WORKER,
    STUTTER_WORKER,
    KILL_COORDINATOR,
    FREEZE_COORDINATOR,
    KILL_METASTORE,
    FREEZE_METASTORE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * When to strike.
   *
   * @param placeInGroup how many of a group of batches have been seen; null for any
   * @param beforeCheckpoint whether to wait until the last checkpoint is nearly as old as one gets
   */
  record Moment(@Nullable Integer placeInGroup, boolean beforeCheckpoint) {
    static final Moment NOW = new Moment(null, false);
  }

  private final BenchCluster benchCluster;
  private final BenchRun run;

  /** The age, in batches, at which a checkpoint was last seen to be replaced; -1 if none was. */
  private long fullAge = -1;

  private boolean hadPairs;

  FaultInjector(BenchCluster benchCluster, BenchRun run) {
    this.benchCluster = benchCluster;
    this.run = run;
  }

  /** Strikes, waits for the catch-up, and heals. False if the job ended too soon. */
  boolean cycle(Fault fault, Moment moment) {
    String node = settle() && awaitPairs() ? strike(fault, moment) : null;
    if (node == null) {
      return false;
    }
    boolean running = settle();
    if (running) {
      run.event("back after " + fault, node);
    }
    benchCluster.revive(node);
    benchCluster.awaitWhole();
    return running;
  }

  /** Waits until output has been on time for a while. False if the job ended first. */
  boolean settle() {
    return run.awaitCalm(CALM_MS, CALM_LIMIT_MS);
  }

  /** Takes down the busiest worker, or a leader. Returns it, or null if the job ended first. */
  @Nullable String strike(Fault fault, Moment moment) {
    if (moment.beforeCheckpoint() && !awaitOldCheckpoint(moment.placeInGroup() != null)) {
      return null;
    }
    JsonNode overview = benchCluster.client().overview();
    String node =
        switch (fault) {
          case KILL_WORKER, FREEZE_WORKER, STUTTER_WORKER -> busiestWorker(overview);
          case KILL_COORDINATOR, FREEZE_COORDINATOR -> benchCluster.leadingCoordinator();
          case KILL_METASTORE, FREEZE_METASTORE -> benchCluster.metastoreLeader();
        };
    long groupStart = job(overview).path("group_start").asLong();
    long groupSize = Math.max(1, job(overview).path("group_size").asLong());
    Integer place = moment.placeInGroup();
    long next = run.lastBatch() + 1;
    long due = place == null ? next : next + Math.floorMod(groupStart + place - next, groupSize);
    if (!run.await(() -> run.lastBatch() + 1 >= due)) {
      return null;
    }
    long checkpoint = checkpointBatch();
    long seen = run.lastBatch();
    run.event(
        fault.toString(),
        "%s, %d batches into a group of %d, %d after the checkpoint"
            .formatted(
                node,
                Math.floorMod(seen + 1 - groupStart, groupSize),
                groupSize,
                seen - checkpoint));
    switch (fault) {
      case KILL_WORKER, KILL_COORDINATOR, KILL_METASTORE -> benchCluster.kill(node);
      case FREEZE_WORKER, FREEZE_COORDINATOR, FREEZE_METASTORE -> benchCluster.freeze(node);
      case STUTTER_WORKER -> stutter(node);
    }
    return node;
  }

  private void stutter(String node) {
    for (int pause = 0; pause < STUTTER_PAUSES; pause++) {
      benchCluster.freeze(node);
      BenchCluster.sleep(STUTTER_FROZEN_MS);
      benchCluster.revive(node);
      BenchCluster.sleep(STUTTER_AWAKE_MS);
    }
  }

  /**
   * A place that has just lost a member cannot hide another fault. False if the job ended first.
   */
  private boolean awaitPairs() {
    for (long waitedMs = 0; waitedMs < CALM_LIMIT_MS; waitedMs += PAIRS_POLL_MS) {
      JsonNode job = job(benchCluster.client().overview());
      hadPairs |= job.path("twin_workers").asInt() > 0;
      if (!hadPairs || job.path("twin_in_step").asBoolean()) {
        break;
      }
      BenchCluster.sleep(PAIRS_POLL_MS);
    }
    return run.await(() -> true);
  }

  /** The checkpoint that counts is oldest just before the next one does; the past tells when. */
  private boolean awaitOldCheckpoint(boolean leaveAGroup) {
    long slack =
        leaveAGroup ? job(benchCluster.client().overview()).path("group_size").asLong() : 0;
    long checkpoint = checkpointBatch();
    while (fullAge < 0 || run.lastBatch() - checkpoint < fullAge * 9 / 10 - slack) {
      BenchCluster.sleep(CHECKPOINT_POLL_MS);
      if (!run.await(() -> true)) {
        return false;
      }
      long now = checkpointBatch();
      fullAge = now == checkpoint ? fullAge : run.lastBatch() - checkpoint;
      checkpoint = now;
    }
    return true;
  }

  private long checkpointBatch() {
    var catalog = benchCluster.client().catalog();
    return catalog.job(run.name()).map(job -> catalog.head(job).checkpoint().batch()).orElse(-1L);
  }

  private JsonNode job(JsonNode overview) {
    for (JsonNode job : overview.path("jobs")) {
      if (job.path("status").path("name").asText().equals(run.name())) {
        return job;
      }
    }
    throw new TaktException("the coordinator does not know job '" + run.name() + "'");
  }

  private static String busiestWorker(JsonNode overview) {
    JsonNode busiest = overview.path("workers").path(0);
    for (JsonNode worker : overview.path("workers")) {
      if (worker.path("load").asDouble() > busiest.path("load").asDouble()) {
        busiest = worker;
      }
    }
    return busiest.path("id").asText();
  }
}
