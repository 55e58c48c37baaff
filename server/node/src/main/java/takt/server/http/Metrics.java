package takt.server.http;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import takt.base.Roster;
import takt.engine.coordinator.job.WaitCause;
import takt.engine.job.JobState;
import takt.engine.meta.Protection;

/** The metrics, in Prometheus's text format. A name that ends in {@code _total} is a counter. */
final class Metrics {
  private static final String WAITING = "1 while the job or its sink stands still.";

  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final List<Double> QUANTILES = List.of(0.5, 0.99, 1.0);

  private final StringBuilder text = new StringBuilder();
  private String name = "";

  private Metrics(boolean leads) {
    family("leader", "Whether this coordinator leads. A standby has no metric of the cluster.");
    sample(leads ? 1 : 0);
  }

  static String ofStandby() {
    return new Metrics(false).text.toString();
  }

  /** Of a leader that can neither confirm its lead nor read how far these jobs have come. */
  static String withoutMetastore(List<String> activeJobs) {
    Metrics metrics = new Metrics(false);
    metrics.family("job_waiting", WAITING);
    activeJobs.forEach(name -> metrics.sample(1, "name", name));
    return metrics.text.toString();
  }

  /** The delays are those from close to commit of each job's latest batches, in rising order. */
  static String ofLeader(Overview overview, Map<String, long[]> delaysMs) {
    Metrics metrics = new Metrics(true);
    metrics.cluster(overview);
    metrics.workers(overview.workers());
    metrics.jobs(overview.jobs());
    metrics.counters(overview.jobs());
    metrics.delays(delaysMs);
    return metrics.text.toString();
  }

  private void cluster(Overview overview) {
    family("epoch", "Rises with each takeover.");
    sample(overview.epoch());
    family("coordinator_messages_sent_total", "Messages to other nodes.");
    sample(overview.messagesSent());
    family("coordinator_messages_received_total", "Messages from other nodes.");
    sample(overview.messagesReceived());
    family("workers", "Workers by their standing.");
    for (Roster.Standing standing :
        List.of(Roster.Standing.UP, Roster.Standing.LEAVING, Roster.Standing.DOWN)) {
      sample(
          overview.workers().stream().filter(w -> w.standing() == standing).count(),
          "standing",
          lower(standing));
    }
  }

  private void workers(List<Overview.Worker> all) {
    new Each<>(all, "worker", Overview.Worker::id)
        .add("up", "Whether the worker answers.", w -> w.standing().answers() ? 1 : 0);
    Each<Overview.Worker> each =
        new Each<>(
            all.stream().filter(Overview.Worker::heard).toList(), "worker", Overview.Worker::id);
    each.add("load_ratio", "The share of its lanes' time that jobs take.", Overview.Worker::load);
    each.add(
        "stolen_ratio",
        "The share of wanted CPU time that its host kept.",
        Overview.Worker::stolen);
    each.add("state_bytes", "Keyed state, in memory and on disk.", Overview.Worker::stateBytes);
    each.add("stored_bytes", "Blocks on its disk.", w -> w.disk().storedBytes());
    each.add("free_bytes", "Room left on its disk.", w -> w.disk().freeBytes());
    each.add(
        "disk_stall_seconds",
        "The age of its oldest write that is not synced.",
        w -> w.disk().stalledMs() / 1e3);
    each.add("table_bytes", "Its copies of broadcast tables.", Overview.Worker::tableBytes);
    each.add("blocks_short", "Its blocks that lack a copy.", w -> w.disk().blocksShort());
    each.add(
        "blocks_missing",
        "Blocks that it waits for and nobody in reach has.",
        Overview.Worker::missingBlocks);
  }

  private void jobs(List<Overview.Job> all) {
    family("job_state", "1 for the state that the job is in.");
    for (Overview.Job job : all) {
      for (JobState state : JobState.values()) {
        sample(
            job.status().state() == state ? 1 : 0,
            "name",
            job.status().name(),
            "state",
            lower(state));
      }
    }
    family(
        "job_protection",
        "1 for whether a running job has a second copy, lacks it, or is not meant to have one.");
    for (Overview.Job job : all) {
      Protection protection = job.status().protection();
      for (Protection.State state :
          protection == null ? List.<Protection.State>of() : List.of(Protection.State.values())) {
        boolean isIt = protection != null && protection.state() == state;
        sample(isIt ? 1 : 0, "name", job.status().name(), "state", lower(state));
      }
    }
    Each<Overview.Job> each = new Each<>(all, "job", job -> job.status().name());
    each.add("committed_batch", "The last committed batch.", job -> job.status().committedBatch());
    each.add(
        "checkpoint_batch",
        "The last batch that a checkpoint covers.",
        job -> job.status().checkpointBatch());
    each.add(
        "backlog_seconds",
        "Batches that are due and not committed.",
        job -> job.backlogBatches() * job.status().batchMs() / 1e3);
    each.add(
        "backlog_records", "Records that wait in its Kafka topics.", Overview.Job::backlogRecords);
    each.add("waiting", WAITING, job -> standsStill(job) ? 1 : 0);
    each.add("group_batches", "The size of the group that runs.", Overview.Job::groupSize);
    each.add("records_total", "Input records in committed batches.", job -> job.status().records());
    each.add("rejects_total", "Those that were rejected.", job -> job.status().rejects());
    each.add(
        "late_records_total",
        "Those that surfaced after their own batch.",
        job -> job.status().late());
    each.add(
        "late_for_windows_total",
        "Records that came after one of their windows had closed.",
        job -> job.status().lateForWindows());
    each.add("output_bytes_total", "Committed output.", job -> job.status().outputBytes());
    family("job_milestone_seconds", "From a batch's close to each point on its way to the sink.");
    for (Overview.Job job : all) {
      for (Overview.Passed passed : job.milestones()) {
        String of = job.status().name();
        String milestone = lower(passed.milestone());
        sample(passed.medianMs() / 1e3, "name", of, "milestone", milestone, "quantile", "0.5");
        sample(passed.slowMs() / 1e3, "name", of, "milestone", milestone, "quantile", "0.9");
      }
    }
    new Each<>(
            all.stream().filter(job -> job.status().archive() != null).toList(),
            "job",
            job -> job.status().name())
        .add(
            "archive_lag_seconds",
            "Since the archive last had the job's latest checkpoint.",
            job -> requireNonNull(job.status().archive()).lagMs() / 1e3);
  }

  private void counters(List<Overview.Job> all) {
    family("job_counter_total", "A job's own counter, over its committed batches.");
    for (Overview.Job job : all) {
      for (var counter : job.status().counters().entrySet()) {
        String[] parts = counter.getKey().split("\\.", 2);
        sample(
            counter.getValue(),
            "name",
            job.status().name(),
            "counter",
            parts[0],
            "label",
            parts.length > 1 ? parts[1] : "");
      }
    }
  }

  private void delays(Map<String, long[]> delaysMs) {
    family(
        "job_commit_delay_seconds", "From a batch's close to its commit, over the latest batches.");
    delaysMs.forEach(
        (job, delays) -> {
          for (double quantile : delays.length == 0 ? List.<Double>of() : QUANTILES) {
            long delayMs = delays[(int) Math.ceil(quantile * delays.length) - 1];
            sample(delayMs / 1e3, "name", job, "quantile", Double.toString(quantile));
          }
        });
  }

  /** Families that have one sample for each job or worker. */
  private final class Each<T> {
    private final List<T> all;
    private final String kind;
    private final Function<T, String> nameOf;

    Each(List<T> all, String kind, Function<T, String> nameOf) {
      this.all = all;
      this.kind = kind;
      this.nameOf = nameOf;
    }

    /** The label is not called {@code job}, which Prometheus uses itself. */
    void add(String suffix, String help, Function<T, Number> value) {
      family(kind + "_" + suffix, help);
      all.forEach(one -> sample(value.apply(one), "name", nameOf.apply(one)));
    }
  }

  /** A new job's warm-up is no reason for an alert. */
  private static boolean standsStill(Overview.Job job) {
    return !job.waitingFor().isEmpty() && !job.waitingFor().contains(WaitCause.WARM_UP.what());
  }

  private void family(String suffix, String help) {
    name = "takt_" + suffix;
    String type = name.endsWith("_total") ? "counter" : "gauge";
    text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, help, name, type));
  }

  /** Labels come as names and values in turn. */
  private void sample(Number value, String... labels) {
    text.append(name);
    for (int i = 0; i < labels.length; i += 2) {
      String escaped =
          labels[i + 1].replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
      text.append(i == 0 ? '{' : ',').append(labels[i]).append("=\"").append(escaped).append('"');
    }
    text.append(labels.length > 0 ? "} " : " ").append(value).append('\n');
  }

  private static String lower(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
