package takt.kafka.sink;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import takt.api.connector.LogException;
import takt.kafka.KafkaConnection;

/**
 * Finds the broker that makes a partition's writes slow. A write waits for every copy in sync, so
 * its own time names none, and each is asked a small question instead.
 */
final class SlowCopy {
  private static final int QUESTIONS = 5;

  /** A broker stands out if it takes so much longer than twice the quickest. */
  private static final long MARGIN_MS = 15;

  private SlowCopy() {}

  /** Blocks. It makes connections of its own, since the sink's wait for their writes. */
  static LogException among(KafkaConnection connection, String topic, int index, boolean isStrict)
      throws IOException {
    Map<Integer, Long> times = new TreeMap<>();
    try (TopicLink link = new TopicLink(connection, topic, 1)) {
      SinkPartition partition = new SinkPartition(link, topic, index);
      String asking = "ask the brokers of " + partition;
      int leader = connection.await(asking, Tries.of(partition::endAndTeller)).broker();
      for (int broker :
          connection.await(asking, Tries.of(() -> partition.asSeenBy(leader))).isrNodes()) {
        long[] tookMs = new long[QUESTIONS];
        for (int i = 0; i < QUESTIONS; i++) {
          long startNanos = System.nanoTime();
          connection.await(asking, Tries.of(() -> partition.asSeenBy(broker)));
          tookMs[i] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        }
        Arrays.sort(tookMs);
        times.put(broker, tookMs[QUESTIONS / 2]);
      }
    }
    return verdict(topic, times, isStrict);
  }

  /** The times are in milliseconds, by broker. The message has none, so that it seldom changes. */
  static LogException verdict(String topic, Map<Integer, Long> times, boolean isStrict) {
    var slowest = Collections.max(times.entrySet(), Map.Entry.comparingByValue());
    long quickestMs = Collections.min(times.values());
    String others =
        "submit the job's export to a sink with %sone partition, or the job with a longer --batch."
            .formatted(isStrict ? "order=partition or " : "");
    if (slowest.getValue() < 2 * quickestMs + MARGIN_MS) {
      return new LogException(
          LogException.Kind.REFUSED,
          "the sink's topic '%s', whose writes take longer than a batch".formatted(topic),
          "No broker is slow to answer, so check their disks and their replication. Or " + others);
    }
    return new LogException(
        LogException.Kind.REFUSED,
        "the sink's topic '%s', whose writes wait for the slow broker %d"
            .formatted(topic, slowest.getKey()),
        "It answers in %d ms, and another in %d. Mend it, stop it, or move its replicas to other brokers. Or %s"
            .formatted(slowest.getValue(), quickestMs, others));
  }
}
