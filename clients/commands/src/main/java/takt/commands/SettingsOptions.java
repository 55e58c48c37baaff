package takt.commands;

import static java.util.Objects.requireNonNullElse;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import takt.engine.job.Settings;

/** How a job runs. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SettingsOptions {
  @Option(
      names = "--batch",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "The batch interval, 1ms to 1d. Default: 100ms.")
  @Nullable Long intervalMs;

  @Option(
      names = "--group",
      paramLabel = "N",
      description =
          "Batches that are planned at once; 1 sends no plan ahead. Default: tunes itself.")
  @Nullable Integer group;

  @Option(
      names = "--checkpoint",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "The longest time between checkpoints. Default: by what a replay would take.")
  @Nullable Long checkpointMs;

  @Option(
      names = "--retain",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "How long output is kept at least. Default: 1d.")
  long retainMs = Settings.DEFAULT.retainMs();

  @Option(
      names = "--key-groups",
      paramLabel = "N",
      description =
          "A power of two that bounds how far the job can spread. Default: by the cluster's size.")
  @Nullable Integer keyGroups;

  @Option(
      names = "--shuffle",
      paramLabel = "WAY",
      description = "direct, grid or automatic (the default).")
  Settings.Shuffling shuffling = Settings.DEFAULT.shuffling();

  // Gains memory: 8 workers took 8.7 GB against 11.2 at 4 million events a second. Off because a
  // lost worker then costs more: catch-up took 4.9 s against 4.1 at the median, and 11.6 s against
  // 8.7 at worst. Turn it on if workers are short of memory. See journal/decisions/recovery.md,
  // whose runs
  // were on a crowded machine.
  @Option(
      names = "--full-recovery",
      description =
          "Keeps no shuffled data, so a lost worker rebuilds all state and not only its own.")
  boolean fullRecovery;

  @Option(
      names = "--spread",
      paramLabel = "auto|all|N",
      description = "How many workers compute the job. Default: as many as make it quickest.")
  String spread = "auto";

  @Option(
      names = "--twin",
      paramLabel = "auto|on|off",
      description =
          "Runs the job twice, in pairs of workers, so that a failure makes no batch late. Default: where there is room.")
  Settings.Twin twin = Settings.DEFAULT.twin();

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  public Settings settings() {
    return settings(Settings.DEFAULT.intervalMs());
  }

  /** The interval applies unless {@code --batch} is given. */
  public Settings settings(long usualIntervalMs) {
    return new Settings(
        requireNonNullElse(intervalMs, usualIntervalMs),
        (int) orAutomatic("--group", group),
        (int) orAutomatic("--key-groups", keyGroups),
        orAutomatic("--checkpoint", checkpointMs),
        retainMs,
        shuffling,
        !fullRecovery,
        Settings.parseSpread(spread),
        twin);
  }

  /** Another job's settings, but for those that are given. */
  public Settings over(Settings usual) {
    Settings own = settings(usual.intervalMs());
    Function<String, Settings> of =
        option -> spec.commandLine().getParseResult().hasMatchedOption(option) ? own : usual;
    return new Settings(
        own.intervalMs(),
        of.apply("--group").group(),
        own.keyGroups(),
        of.apply("--checkpoint").checkpointMs(),
        of.apply("--retain").retainMs(),
        of.apply("--shuffle").shuffling(),
        of.apply("--full-recovery").partialRecovery(),
        of.apply("--spread").spread(),
        of.apply("--twin").twin());
  }

  private long orAutomatic(String option, @Nullable Number given) {
    if (given != null && given.longValue() < 1) {
      throw new ParameterException(
          spec.commandLine(), option + " is " + given + "; give 1 or more, or leave it out");
    }
    return given == null ? Settings.AUTOMATIC : given.longValue();
  }
}
