package takt.tools.load;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import takt.connectors.format.Format;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.kafka.practice.PracticeBrokers;
import takt.kafka.practice.PracticeFeed;
import takt.platform.Compilers;
import takt.tools.bench.BenchCluster;

/**
 * Gets a heavy load's own code compiled against {@link PracticeBrokers}. Cold, it falls a second or
 * two behind its schedule, then sends a burst, and blames both on the job.
 */
final class LoadRehearsal {
  /** Cold code keeps up with this many records a second. */
  private static final long COLD_RATE = 50_000;

  private static final int LEAST_SECONDS = 2;
  private static final int MOST_SECONDS = 8;
  private static final int PARTITIONS = 2;
  private static final long LOOK_MS = 10;
  private static final int QUIET_LOOKS = 10;

  private LoadRehearsal() {}

  /** Blocks. A failure only ends it early. */
  static void runIfHeavy(TopicFeed real, Consumer<String> tell) {
    Profile profile = real.log().profile();
    if (profile.records() * 1000 <= COLD_RATE * profile.durationMs()) {
      return;
    }
    try (PracticeBrokers brokers = new PracticeBrokers(tlsOf(real.connection()))) {
      run(brokers, real.format());
    } catch (IOException | KafkaException e) {
      tell.accept(
          "the load starts without warming up: "
              + real.connection().failure("practise", e).getMessage());
    }
  }

  /** A client without a certificate has none for the brokers either. */
  private static Map<String, String> tlsOf(KafkaConnection real) {
    Map<String, String> settings = new HashMap<>(real.settings());
    settings.keySet().removeIf(name -> !name.startsWith("ssl."));
    settings.put(
        "security.protocol", settings.containsKey("ssl.keystore.location") ? "SSL" : "PLAINTEXT");
    settings.put("ssl.endpoint.identification.algorithm", "");
    return settings;
  }

  private static void run(PracticeBrokers brokers, Format format) throws IOException {
    KafkaConnection connection = brokers.connection();
    try (Topics topics = new Topics(connection)) {
      for (String topic : List.of("in", "out", "out.rejects", "out._batches")) {
        topics.createIfMissing(topic, PARTITIONS, Map.of());
      }
    }
    String profile =
        """
        {"seed": 1, "partitions": %s, "cards": 100000, "phases": [{"seconds": %s, "rate": %s}]}"""
            .formatted(PARTITIONS, MOST_SECONDS, COLD_RATE);
    TopicFeed feed =
        new TopicFeed(
            connection,
            "in",
            format,
            new SyntheticLog(Profile.parse(profile)),
            Collections.nCopies(PARTITIONS, 0L));
    AtomicLong offsets = new AtomicLong();
    PracticeFeed answers =
        new PracticeFeed(brokers, "out", PARTITIONS, () -> answerTo(offsets.getAndIncrement()));
    try (Listener listener =
            new Listener(connection, "out", feed, new AnswerSums(feed.log()), LoadPart.WHOLE);
        Load load = new Load(feed, listener, Timing.after(0))) {
      for (int quiet = 0; !load.isOver() && quiet < QUIET_LOOKS; ) {
        answers.append(2);
        BenchCluster.sleep(LOOK_MS);
        quiet =
            load.acknowledged() < LEAST_SECONDS * COLD_RATE || Compilers.areBusy() ? 0 : quiet + 1;
      }
    }
  }

  private static byte[] answerTo(long offset) {
    return ("{\"batch\":1,\"partition\":0,\"offset\":"
            + offset
            + ",\"txn_id\":"
            + offset * offset * offset
            + ",\"score\":"
            + offset % 1000
            + ",\"decision\":\"APPROVE\"}")
        .getBytes(StandardCharsets.UTF_8);
  }
}
