package takt.tools.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import takt.connectors.synthetic.SyntheticLog;
import takt.platform.Daemons;

/**
 * Produces a {@link TopicFeed}, as an ordinary client. Each record is stamped with the time at
 * which it is due, and a producer that falls behind catches up, so a stall shows in the latency.
 */
public final class Feeder implements AutoCloseable {
  private static final int MAX_THREADS = 8;
  private static final int RECORDS_A_SECOND_A_THREAD = 150_000;
  private static final int CHUNK_RECORDS = 1_024;
  private static final long TICK_NANOS = 1_000_000;

  private final TopicFeed feed;
  private final LoadPart part;
  private final long records;
  private final List<Producer<byte[], byte[]>> producers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder acknowledged = new LongAdder();
  private final AtomicReference<IOException> failure = new AtomicReference<>();
  private final Callback answered = (where, error) -> count(error);

  /** Connects, but does not start. */
  public Feeder(TopicFeed feed) throws IOException {
    this(feed, LoadPart.WHOLE);
  }

  /** Produces only a part of the partitions. */
  Feeder(TopicFeed feed, LoadPart part) throws IOException {
    this.feed = feed;
    this.part = part;
    int[] own = IntStream.range(0, feed.log().partitions()).filter(part::has).toArray();
    records = Arrays.stream(own).mapToLong(feed.log()::endOffset).sum();
    long peakRate =
        feed.log().profile().phases().stream()
            .mapToLong(phase -> phase.records() * 1000 / Math.max(1, phase.durationMs()))
            .max()
            .orElse(0);
    long count = 1 + peakRate / part.count() / RECORDS_A_SECOND_A_THREAD;
    Map<String, Object> patient =
        Map.of(
            "client.id", "takt-load",
            "linger.ms", 15,
            "max.block.ms", 600_000,
            "delivery.timeout.ms", 600_000);
    while (producers.size() < Math.min(count, Math.min(MAX_THREADS, own.length))) {
      Producer<byte[], byte[]> producer = feed.connection().producer(patient, Map.of());
      producers.add(producer);
      producer.partitionsFor(feed.topic());
    }
  }

  /** Starts the schedule, with log time 0 at this Unix time. */
  public void start(long startMs) {
    for (int i = 0; i < producers.size(); i++) {
      int index = i;
      threads.add(Daemons.start("load-" + index, () -> run(index, startMs)));
    }
  }

  public long acknowledged() {
    return acknowledged.sum();
  }

  /** Whether every record has been acknowledged. Throws if one was refused. */
  public boolean isDone() throws IOException {
    if (failure.get() != null) {
      throw failure.get();
    }
    return acknowledged() == records;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback hears of every record.
  private void run(int index, long startMs) {
    SyntheticLog log = feed.log();
    Producer<byte[], byte[]> producer = producers.get(index);
    TxnText text = new TxnText(feed.format());
    byte[] chunk = new byte[CHUNK_RECORDS * SyntheticLog.RECORD_BYTES];
    long[] next = new long[log.partitions()];
    LoadPart own = part.piece(index, producers.size());
    try {
      for (boolean left = true; left && !Thread.currentThread().isInterrupted(); ) {
        long logMs = Math.max(0, System.currentTimeMillis() - startMs);
        boolean behind = false;
        left = false;
        for (int partition = own.index(); partition < next.length; partition += own.count()) {
          long due = log.firstOffsetAt(partition, logMs) - next[partition];
          int count = (int) Math.min(due, CHUNK_RECORDS);
          log.read(partition, next[partition], count, chunk, 0);
          for (int i = 0; i < count; i++) {
            long timeMs = startMs + log.logTimeMicros(partition, next[partition]++) / 1000;
            byte[] value = text.encode(chunk, i * SyntheticLog.RECORD_BYTES);
            producer.send(
                new ProducerRecord<>(feed.topic(), partition, timeMs, null, value), answered);
          }
          behind |= due > count;
          left |= next[partition] < log.endOffset(partition);
        }
        if (!behind) {
          LockSupport.parkNanos(TICK_NANOS);
        }
      }
    } catch (KafkaException | IllegalStateException e) {
      count(e);
    }
  }

  private void count(Exception error) {
    if (error == null) {
      acknowledged.increment();
    } else if (failure.get() == null) {
      failure.set(feed.connection().failure("produce to '" + feed.topic() + "'", error));
    }
  }
}
