package takt.tools.chaos;

import java.io.IOException;
import java.util.Map;
import java.util.function.BooleanSupplier;
import takt.client.TaktException;
import takt.connectors.synthetic.Profile;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.platform.SetupException;
import takt.tools.bench.BenchCluster;
import takt.tools.bench.WatchedNode;
import takt.tools.load.Listener;
import takt.tools.load.Load;
import takt.tools.load.LoadReport;
import takt.tools.load.Timing;
import takt.tools.load.TopicFeed;

/** The fraud job from Kafka to Kafka, under faults that strike the brokers too. */
final class KafkaChaos implements WatchedNode {
  private final Listener listener;

  private KafkaChaos(Listener listener) {
    this.listener = listener;
  }

  /** Checks that each acknowledged record gets one answer, and that it is the plain loop's. */
  static LoadReport run(
      BenchCluster benchCluster, Profile traffic, Settings settings, int shards, long seed)
      throws IOException {
    String brokers = "kafka://" + benchCluster.local().kafka();
    String input = brokers + "/transactions?partitions=" + traffic.partitions();
    String output = brokers + "/decisions";
    TopicFeed feed = TopicFeed.prepare(input, traffic);
    // Input is trimmed right behind the checkpoints, so a recovery that needs more shows.
    String source = input + "&keep_hours=0";
    String sink = output + "?shards=" + shards;
    benchCluster
        .client()
        .submit(new Submission("chaos", "fraud", new byte[0], Map.of(), source, sink, settings));
    try (Listener listener = new Listener(output, feed);
        Load load = new Load(feed, listener, Timing.after(0))) {
      try {
        BenchCluster.await("the first answer", () -> listener.answered() > 0);
        RandomFaults randomFaults = new RandomFaults(benchCluster, new KafkaChaos(listener), seed);
        for (int round = 1; !load.isOver(); round++) {
          benchCluster.tell(
              "round %d: %d acknowledged, %d answered"
                  .formatted(round, load.acknowledged(), listener.answered()));
          randomFaults.playRound();
        }
        load.await(benchCluster::tell);
      } catch (TaktException | SetupException e) {
        listener.problem(String.valueOf(e.getMessage()));
      }
      return listener.finish(load.acknowledged(), settings.intervalMs());
    }
  }

  @Override
  public long lastBatch() {
    return listener.lastWhole();
  }

  @Override
  public boolean await(BooleanSupplier condition) {
    BenchCluster.await("the sink to list a batch after " + lastBatch(), condition);
    return true;
  }

  @Override
  public void problem(String text) {
    listener.problem(text);
  }
}
