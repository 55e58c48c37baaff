package takt.cli.jobs;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.job.DeleteOption;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.SinkRoute;

/** The commands that start and end a job's work. */
public final class Steering {
  private Steering() {}

  /** {@code takt cancel}. */
  @Command(name = "cancel", description = "Ends a job at once. Its committed output stays.")
  public static final class Cancel extends JobCommand {
    @Override
    void run(TaktClient client) {
      client.cancel(name);
      tell(name + ": cancelled");
    }
  }

  /** {@code takt stop}. */
  @Command(
      name = "stop",
      description = "Stops a job with a checkpoint, so that it resumes quickly.")
  public static final class Stop extends JobCommand {
    @Override
    void run(TaktClient client) {
      client.stop(name);
      requireStillStopping(awaitEnd(client, this::requireStillStopping));
    }

    private void requireStillStopping(JobStatus job) {
      if (job.state() == JobState.RUNNING) {
        throw new TaktException("job '" + name + "' has been resumed meanwhile");
      } else if (job.state() == JobState.CANCELLED) {
        throw new TaktException(
            "job '"
                + name
                + "' has been cancelled meanwhile, so its checkpoint or its sink may lack batches;"
                + " resume it, and stop it again");
      }
    }
  }

  /** {@code takt resume}. */
  @Command(
      name = "resume",
      description =
          "Goes on with a stopping, stopped, failed or cancelled job, from its next batch.")
  public static final class Resume extends JobCommand {
    // Gains a way on for a job whose replay differs; there is no figure, since the job otherwise
    // stays failed. Off because later rows may disagree with committed ones. Turn it on only if the
    // code or input cannot be put back as it was. See journal/bugs/E17-accepted-replay.md.
    @Option(
        names = "--accept-replay",
        description =
            "Goes on even if the replay of committed batches differs. Their output stays as it is.")
    boolean acceptReplay;

    @Override
    void run(TaktClient client) {
      if (acceptReplay) {
        client.resumeAcceptingReplay(name);
      } else {
        client.resume(name);
      }
      if (client.awaitUpgrade(name).state() == JobState.CANCELLED) {
        throw new TaktException("job '" + name + "' has been cancelled meanwhile");
      }
      tell(name + ": resumed");
    }
  }

  /** {@code takt upgrade}. */
  @Command(
      name = "upgrade",
      description = {
        "Gives a job other code at a batch boundary, keeping its state.",
        "A change that the state does not allow, or code that fails on recent input, is refused,"
            + " and the job runs on. Give each of the job's options again, or --drop it."
      })
  @SuppressWarnings("NullAway.Init")
  public static final class Upgrade extends JobCommand {
    @Mixin CodeOptions code;

    @Mixin StoredOutputs toStore;

    @Option(
        names = "--no-try",
        description = "Tries only the new code's first stage on recent input.")
    boolean untried;

    @Override
    void run(TaktClient client) throws IOException {
      Map<String, String> options = code.options();
      List<String> stored = toStore.names(this);
      if (!stored.isEmpty()) {
        options.put(SinkRoute.STORED_OPTION, String.join(",", stored));
      }
      String sinks = client.job(name).sink();
      JobStatus job =
          client.upgrade(
              client.catalog().jobOrThrow(name), code.name(), code.jar(), options, !untried);
      tell(name + ": " + job.stateName() + ", upgraded to revision " + job.revision());
      if (!job.sink().equals(sinks)) {
        tell(name + ": its new outputs stay in the store; the sinks are now " + job.sink());
      }
    }
  }

  /** {@code takt delete}. */
  @Command(
      name = "delete",
      description =
          "Removes a job that has ended, with all its output and state, once its sinks have all"
              + " committed rows.")
  public static final class Delete extends JobCommand {
    @Option(
        names = "--free-input",
        description = "Lets Takt's brokers trim the input that its archive needs.")
    boolean freesInput;

    @Option(
        names = "--drop-unpublished",
        description = "Deletes it even if a sink lacks committed rows, which are then lost.")
    boolean dropsUnpublished;

    @Override
    void run(TaktClient client) {
      JobRecord job = client.catalog().jobOrThrow(name);
      boolean holdsInput = !freesInput && client.catalog().archived(job).isPresent();
      Set<DeleteOption> options = EnumSet.noneOf(DeleteOption.class);
      if (freesInput) {
        options.add(DeleteOption.FREE_INPUT);
      }
      if (dropsUnpublished) {
        options.add(DeleteOption.DROP_UNPUBLISHED);
      }
      client.delete(name, options);
      tell(name + ": deleted");
      if (holdsInput) {
        notice(
            "Takt's brokers keep the input that its archive needs, until a restored job has passed that, or you delete the consumer group takt-hold-%s-%d"
                .formatted(name, job.id()));
      }
    }
  }
}
