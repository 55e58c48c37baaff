import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import takt.connectors.synthetic.Profile;
import takt.tools.load.Feeder;
import takt.tools.load.TopicFeed;

/** The soak's producer and reader: FOLDER SOURCE. It records, and judges nothing. */
public final class SoakClient {
  private static final long PATIENCE_MS = 180_000;
  private static final long REPEAT_WAIT_MS = 3_000;

  private record Poll(long seenMs, ConsumerRecords<byte[], byte[]> records) {}

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    Profile profile = Profile.read(folder.resolve("profile.json"));
    TopicFeed feed = TopicFeed.prepare(args[1], profile);
    BlockingQueue<Poll> polls = new LinkedBlockingQueue<>();
    var consumer = feed.connection().consumer();
    Thread listener = new Thread(() -> listen(consumer, polls));
    listener.setDaemon(true);
    listener.start();
    Feeder feeder = new Feeder(feed);
    long startMs = System.currentTimeMillis() + 2_000;
    Files.writeString(folder.resolve("start_ms"), Long.toString(startMs));
    Thread.sleep(Math.max(0, startMs - System.currentTimeMillis()));
    feeder.start(startMs);
    long endMs = startMs + profile.durationMs() + PATIENCE_MS;
    long answered = 0;
    long toldMs = startMs;
    try (DataOutputStream out = open(folder.resolve("answers"))) {
      for (long nowMs = startMs; nowMs < endMs; nowMs = System.currentTimeMillis()) {
        answered += write(polls.take(), out);
        if (answered >= profile.records()) {
          endMs = Math.min(endMs, nowMs + REPEAT_WAIT_MS);
        }
        if (nowMs - toldMs >= 5_000) {
          toldMs = nowMs;
          out.flush();
          System.out.println(nowMs + " " + feeder.acknowledged() + " " + answered);
        }
      }
    }
    System.out.println("all acknowledged: " + feeder.isDone());
    System.exit(0);
  }

  private static DataOutputStream open(Path file) throws Exception {
    Deflater quick = new Deflater(Deflater.BEST_SPEED);
    return new DataOutputStream(
        new BufferedOutputStream(
            new DeflaterOutputStream(Files.newOutputStream(file), quick, 1 << 16, true), 1 << 16));
  }

  private static int write(Poll poll, DataOutputStream out) throws Exception {
    out.writeLong(poll.seenMs());
    out.writeInt(poll.records().count());
    for (ConsumerRecord<byte[], byte[]> record : poll.records()) {
      out.writeShort(record.value().length);
      out.write(record.value());
    }
    return poll.records().count();
  }

  private static void listen(Consumer<byte[], byte[]> consumer, BlockingQueue<Poll> polls) {
    List<TopicPartition> partitions =
        Stream.of("out", "out.rejects").map(topic -> new TopicPartition(topic, 0)).toList();
    consumer.assign(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
    while (true) {
      ConsumerRecords<byte[], byte[]> records = ConsumerRecords.empty();
      try {
        records = consumer.poll(Duration.ofMillis(100));
      } catch (KafkaException e) {
        System.out.println("the reader was told: " + e);
        java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
      }
      polls.add(new Poll(System.currentTimeMillis(), records));
    }
  }
}
