package takt.tools.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import takt.commands.Milliseconds;
import takt.commands.Subcommand;
import takt.connectors.synthetic.Profile;
import takt.engine.job.Settings;

/** {@code takt load}. */
@Command(
    name = "load",
    sortOptions = false,
    description = "Produces a profile's transactions to a Kafka topic, each when it is due.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class LoadCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "PROFILE.json", description = "As for a synthetic log.")
  Path profileFile;

  @Parameters(
      index = "1",
      paramLabel = "TOPIC",
      description =
          "kafka://HOST:PORT/TOPIC?format=json. A missing topic is created, with partitions=N or 8.")
  String topic;

  @Option(
      names = "--listen",
      paramLabel = "SINK",
      description = "The sink of a fraud job that reads the topic: times and checks its answers.")
  @Nullable String sink;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "How much of the load is not timed. Default: a tenth.")
  @Nullable Long warmUpMs;

  @Option(
      names = "--split-at",
      paramLabel = "TIME",
      split = ",",
      converter = Milliseconds.class,
      description = "Also reports the latencies before, between and after these times.")
  List<Long> splitsMs = new ArrayList<>();

  @Option(
      names = "--batch",
      paramLabel = "TIME",
      converter = Milliseconds.class,
      description = "That job's batch interval. Default: 100ms.")
  long intervalMs = Settings.DEFAULT.intervalMs();

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Runs part I of a load that N machines share, with --listen. Part 1 prints the report.")
  @Nullable String part;

  @Option(names = "--json", description = "Prints the report of --listen as JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Profile profile = Profile.read(profileFile);
    Timing timing = new Timing(warmUpMs != null ? warmUpMs : profile.durationMs() / 10, splitsMs);
    if (part != null) {
      runPart(profile, LoadPart.parse(part), timing);
      return 0;
    }
    TopicFeed feed = prepare(profile);
    try (Listener listener = sink == null ? null : new Listener(sink, feed);
        Load load = new Load(feed, listener, timing)) {
      load.await(this::tell);
      if (listener == null) {
        print(load.acknowledged() + " records acknowledged");
        return 0;
      }
      show(listener.finish(load.acknowledged(), intervalMs));
      return 0;
    }
  }

  private TopicFeed prepare(Profile profile) throws IOException {
    TopicFeed feed = TopicFeed.prepare(topic, profile);
    if (sink != null) {
      LoadRehearsal.runIfHeavy(feed, this::tell);
    }
    return feed;
  }

  private void runPart(Profile profile, LoadPart own, Timing timing) throws IOException {
    if (sink == null) {
      throw new IllegalArgumentException("--part needs --listen");
    }
    try (SplitLoad load = new SplitLoad(prepare(profile), sink, own)) {
      Optional<LoadReport> report = load.run(timing, intervalMs, this::tell);
      if (report.isPresent()) {
        show(report.get());
      }
    }
  }

  private void show(LoadReport report) throws IOException {
    write(report.shown(json));
    report.requirePassed();
  }
}
