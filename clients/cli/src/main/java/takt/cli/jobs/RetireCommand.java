package takt.cli.jobs;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.client.TaktClient;

/** {@code takt retire}. */
@Command(
    name = "retire",
    description = "Has a worker hand over its work and its copies, and leave for good.")
@SuppressWarnings("NullAway.Init")
public final class RetireCommand extends ClientCommand {
  @Parameters(paramLabel = "WORKER", description = "Its id, as 'takt status' shows it.")
  String worker;

  // Gains a way on without a worker that never returns; there is no figure, since the wait for it
  // has no end. Off because that worker may have a block's last copy. Turn it on once its disk is
  // gone for good. See journal/bugs/L9-retire.md.
  @Option(
      names = "--force",
      description =
          "Gives up a worker that is down even if too few others are up, or it may have a block's last copy.")
  boolean force;

  @Override
  void run(TaktClient client) {
    client.retire(worker, force, why -> tell("takt: " + why));
    tell(worker + ": retired; it may be shut down");
  }
}
