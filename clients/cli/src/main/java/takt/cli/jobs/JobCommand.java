package takt.cli.jobs;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import picocli.CommandLine.Option;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.server.job.Addresses;

/** A command about one job. */
@SuppressWarnings("NullAway.Init")
abstract class JobCommand extends ClientCommand {
  private static final long PROGRESS_NANOS = 1_000_000_000;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      order = 1,
      description = "The job's name.")
  String name;

  private long toldAtNanos = System.nanoTime();

  @Override
  final String waitingFor(TaktClient client) {
    return client.waitingFor(name);
  }

  /** Waits until the job is no longer at work, and tells of its progress meanwhile. */
  final JobStatus awaitEnd(TaktClient client) {
    return awaitEnd(client, job -> {});
  }

  /**
   * @param check sees the job now and then, and may throw
   */
  final JobStatus awaitEnd(TaktClient client, Consumer<JobStatus> check) {
    toldAtNanos = System.nanoTime();
    JobStatus last =
        client.awaitEnd(name, check.andThen(job -> tellNowAndThen(() -> progress(job))));
    tell(progress(last));
    if (last.rejects() > 0) {
      tell(howToRead("rejects") + " says why records were rejected");
    }
    if (last.lateForWindows() > 0) {
      String output =
          last.outputs().stream().filter(each -> each.endsWith("-late")).collect(joining("|"));
      tell(
          (output.isEmpty()
                  ? name
                      + ": records came behind the watermark, so timers may have fired without them;"
                  : howToRead(output)
                      + " lists the records that are missing from their windows' results;")
              + " sort each partition by time, or raise the watermark's lag");
    }
    return last;
  }

  private String howToRead(String output) {
    return "%s: 'takt read --cluster %s --name %s --output %s'"
        .formatted(name, cluster, name, output);
  }

  /** For a mixin, which cannot call {@link #misuse} itself. */
  final RuntimeException refuseUse(String why) {
    return misuse(why);
  }

  /** Says what the command has long been waiting for. */
  final void notice(String text) {
    tell("takt: " + text);
  }

  final void tellNowAndThen(Supplier<String> progress) {
    if (System.nanoTime() - toldAtNanos >= PROGRESS_NANOS) {
      toldAtNanos = System.nanoTime();
      tell(progress.get());
    }
  }

  private static String progress(JobStatus job) {
    String none = job.iterates() ? "no iteration yet" : "no batch committed";
    String some = job.iterates() ? "committed iteration " : "committed batch ";
    String batch = job.committedBatch() < 0 ? none : some + job.committedBatch();
    long late = job.lateForWindows();
    return String.format(
        Locale.ROOT,
        "%s: %s, %s, %,d records, %,d rejects%s",
        job.name(),
        job.stateName(),
        batch,
        job.records(),
        job.rejects(),
        late == 0 ? "" : String.format(Locale.ROOT, ", %,d late for their windows", late));
  }

  /** An address has a colon before any equals sign. One without a name gets the empty name. */
  Map<String, String> byName(String flag, List<String> given) {
    Path here = Path.of("").toAbsolutePath();
    Map<String, String> addresses = new HashMap<>();
    for (String text : given) {
      boolean named = text.matches("(?s)[\\w-]+=.*");
      String name = named ? text.substring(0, text.indexOf('=')) : "";
      String address = Addresses.absolute(named ? text.substring(name.length() + 1) : text, here);
      if (addresses.put(name, address) != null) {
        throw misuse(
            named
                ? "%s %s is given twice".formatted(flag, name)
                : "%s is given twice without a name; write %s NAME=ADDRESS".formatted(flag, flag));
      }
    }
    return addresses;
  }
}
