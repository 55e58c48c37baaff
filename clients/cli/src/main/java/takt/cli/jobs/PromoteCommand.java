package takt.cli.jobs;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import takt.client.Api;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.engine.job.Shadowing;

/** {@code takt promote}. */
@Command(
    name = "promote",
    description = {
      "Gives a shadow's code and state to its live job, at a batch boundary.",
      "That job keeps its name, sinks, keys, tokens and archive. After a refusal both run on."
    })
@SuppressWarnings("NullAway.Init")
public final class PromoteCommand extends JobCommand {
  @Option(
      names = "--drop",
      paramLabel = "NAME",
      description =
          "A STATE, OUTPUT or PARAMETER that only the live job has, and that is to be lost. May be repeated.")
  List<String> drops = new ArrayList<>();

  @Mixin StoredOutputs stored;

  @Override
  void run(TaktClient client) {
    String live = Shadowing.of(client.catalog().jobOrThrow(name).spec()).liveName();
    long batch = client.promote(name, new Api.Promote(drops, stored.names(this)));
    JobStatus job = client.job(live);
    tell(
        "%s: %s, with the code and the state of %s from batch %d, as revision %d"
            .formatted(live, job.stateName(), name, batch, job.revision()));
    tell("%s: stopped; it is deleted once %s no longer needs its checkpoint".formatted(name, live));
  }
}
