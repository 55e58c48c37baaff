package takt.server.rehearsal;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.connectors.format.Format;
import takt.kafka.Topics;
import takt.kafka.practice.PracticeBrokers;
import takt.kafka.practice.PracticeFeed;
import takt.platform.Tls;

/**
 * Gets the code compiled that a new broker runs for each byte: TLS, checksums and the unpacking of
 * records. The JDK's ciphers use the processor's instructions only then. It reads from {@link
 * PracticeBrokers}, and has nothing to do with the real broker of its process.
 */
public final class BrokerRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRehearsal.class);
  private static final TopicPartition PARTITION = new TopicPartition("practice", 0);
  private static final long ENOUGH_RECORDS = 3_000_000;
  private static final Duration LIMIT = Duration.ofSeconds(8);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int BATCHES_A_FETCH = 8;

  private BrokerRehearsal() {}

  /** Blocks. A failure only ends it early. */
  public static void run(Tls tls) {
    try {
      LOG.info("Rehearsed with {} records", read(tls, ENOUGH_RECORDS));
    } catch (IOException | KafkaException e) {
      LOG.warn("The rehearsal failed, so a first load may start slowly: {}", e.toString());
    }
  }

  /** Returns how many records it has read. */
  static long read(Tls tls, long enough) throws IOException {
    try (var brokers = new PracticeBrokers(PracticeBrokers.tls(tls.authority(), tls.identity()));
        Topics topics = new Topics(brokers.connection());
        Consumer<byte[], byte[]> consumer = brokers.connection().consumer()) {
      topics.createIfMissing(PARTITION.topic(), 1, Map.of());
      PracticeFeed feed =
          new PracticeFeed(brokers, PARTITION.topic(), 1, PracticeJob.input(Format.JSON));
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      long records = 0;
      for (long startNanos = System.nanoTime();
          records < enough && System.nanoTime() - startNanos < LIMIT.toNanos(); ) {
        if (records == brokers.endOffset(PARTITION.topic(), 0)) {
          feed.append(BATCHES_A_FETCH);
        }
        records += consumer.poll(POLL).count();
      }
      return records;
    }
  }
}
