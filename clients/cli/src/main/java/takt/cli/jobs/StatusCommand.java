package takt.cli.jobs;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import takt.client.ClusterStatus;
import takt.client.JobStatus;
import takt.client.Json;
import takt.client.TaktClient;
import takt.client.UnavailableException;
import takt.commands.TextTable;
import takt.engine.job.JobState;
import takt.engine.meta.Protection;
import takt.engine.meta.TolerantJobs;
import takt.engine.policy.ShadowTuning;
import takt.platform.Access;

/** {@code takt status}. It succeeds whatever is down, since that is what it is asked to tell. */
@Command(name = "status", description = "Shows a cluster's nodes and jobs.")
public final class StatusCommand extends ClientCommand {
  @Option(names = "--json", description = "Prints one JSON object, with more detail.")
  boolean json;

  @Override
  void prepare(Access access) {}

  /** The result says it. */
  @Override
  String waitingFor(TaktClient client) {
    return "";
  }

  @Override
  void run(TaktClient client) throws IOException {
    ClusterStatus status = LocalNodes.status(client);
    if (status.problem() != null) {
      tell("takt: " + status.problem());
    }
    if (json) {
      print(Json.text(status));
      return;
    }
    if (status.epoch() > 0) {
      print("Epoch " + status.epoch() + ". Status page and API: " + status.http());
    }
    if (!status.kafka().isEmpty()) {
      print("Kafka: " + status.kafka());
    }
    print("\n" + nodes(status));
    if (status.problem() != null) {
      print("\nJobs cannot be listed: " + status.problem() + ".");
    } else if (status.jobs().isEmpty()) {
      print("\nNo jobs yet; start one with 'takt submit'.");
    } else {
      print("\n" + jobs(status));
    }
    List<String> tolerant = status.jobs().isEmpty() ? List.of() : tolerantJobs(client);
    for (JobStatus job : status.jobs()) {
      if (tolerant.contains(job.name()) && job.waitingFor().isEmpty()) {
        print("\n" + job.name() + " " + TolerantJobs.NOTICE + ".");
      }
      if (job.state() == JobState.FAILED) {
        print("\n" + job.name() + " has failed: " + job.failure());
      } else if (!job.waitingFor().isEmpty()) {
        print("\n" + job.name() + ": " + job.waitingFor());
      }
      Protection protection = job.protection();
      if (protection != null && job.waitingFor().isEmpty()) {
        print("\n" + job.name() + protection(protection));
      }
      if (!job.silentSource().isEmpty()) {
        print(
            "\n%s: its watermark waits for source '%s', which is silent while others replay history. Load that source's history, or give its watermarks an idle time"
                .formatted(job.name(), job.silentSource()));
      }
      if (job.shadow() != null) {
        print("\n" + job.name() + ": " + shadowing(job, job.shadow(), status.jobs()));
      }
      JobStatus.Archive archive = job.archive();
      if (archive != null) {
        print(
            "\n%s: its archive %s goes on at batch %d, and is %d s behind%s"
                .formatted(
                    job.name(),
                    archive.address(),
                    archive.nextBatch(),
                    archive.lagMs() / 1000,
                    archive.trouble().isEmpty() ? "" : ": " + archive.trouble()));
      }
    }
  }

  private static String protection(Protection protection) {
    return switch (protection.state()) {
      case PROTECTED -> " is protected by a second copy.";
      case MISSING ->
          " is NOT PROTECTED, since "
              + protection.why()
              + ". A worker's failure would make batches late.";
      case OFF -> " has no second copy, since " + protection.why() + ".";
    };
  }

  private static String shadowing(JobStatus job, JobStatus.Shadow shadow, List<JobStatus> all) {
    JobStatus live =
        all.stream().filter(one -> one.name().equals(shadow.of())).findAny().orElse(null);
    JobStatus.Promoted promoted = live == null ? null : live.promoted();
    if (promoted != null
        && promoted.shadow().equals(job.name())
        && promoted.fromBatch() == job.committedBatch() + 1) {
      return "promoted; %s runs its code from batch %d, and it is deleted once that job no longer needs its checkpoint"
          .formatted(shadow.of(), promoted.fromBatch());
    }
    long behindMs =
        live == null ? 0 : (live.committedBatch() - job.committedBatch()) * job.batchMs();
    String stage =
        job.committedBatch() + 1 < shadow.joinedAtBatch() ? "; it still reads history" : "";
    return "a shadow of %s, %s%s"
        .formatted(
            shadow.of(),
            behindMs <= ShadowTuning.LEVEL_MS
                ? "level with it"
                : behindMs / 1000 + " s of input behind it",
            stage);
  }

  private static List<String> tolerantJobs(TaktClient client) {
    try {
      return client.tolerantJobs();
    } catch (UnavailableException e) {
      return List.of(); // The metastore has fallen silent since it listed the jobs.
    }
  }

  private static TextTable nodes(ClusterStatus status) {
    TextTable table = new TextTable("NODE", "STATE", "ADDRESS", "PID");
    for (ClusterStatus.Node node : status.nodes()) {
      String state = node.leader() ? "leader" : node.alive() ? "alive" : "no answer";
      boolean notable =
          node.standing() != null && !node.standing().equals(node.alive() ? "up" : "down");
      table.add(
          node.id(),
          notable ? state + ", listed as " + node.standing() : state,
          node.address(),
          node.pid());
    }
    return table;
  }

  private static TextTable jobs(ClusterStatus status) {
    TextTable table =
        new TextTable("JOB", "STATE", "BATCH", "RECORDS", "REJECTS", "LATE", "CODE", "SOURCE");
    for (JobStatus job : status.jobs()) {
      table.add(
          job.name(),
          job.stateName(),
          job.committedBatch(),
          job.records(),
          job.rejects(),
          job.lateForWindows(),
          job.job(),
          job.source());
    }
    return table;
  }
}
