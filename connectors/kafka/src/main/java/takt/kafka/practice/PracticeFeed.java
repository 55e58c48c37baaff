package takt.kafka.practice;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Fills a topic of {@link PracticeBrokers} as producers would, with the same record batches over
 * and over. They are packed only once, so feeding costs next to nothing. For one thread.
 */
public final class PracticeFeed {
  /** The compiler leaves out what it has never seen, so batches differ in all that they can. */
  private static final List<Compression> COMPRESSIONS =
      List.of(Compression.zstd().level(1).build(), Compression.lz4().build(), Compression.NONE);

  private static final int[] SIZES = {1, 6, 25, 70, 150, 400, 1200};
  private static final int BATCHES = 4 * SIZES.length * COMPRESSIONS.size();

  private final PracticeBrokers brokers;
  private final String topic;
  private final int partitions;
  private final List<MemoryRecords> batches = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  public PracticeFeed(
      PracticeBrokers brokers, String topic, int partitions, Supplier<byte[]> values) {
    this.brokers = brokers;
    this.topic = topic;
    this.partitions = partitions;
    for (int i = 0; i < BATCHES; i++) {
      byte[] key = i % 2 == 0 ? null : new byte[Long.BYTES];
      SimpleRecord[] records = new SimpleRecord[SIZES[i % SIZES.length]];
      long nowMs = System.currentTimeMillis();
      Arrays.setAll(records, at -> new SimpleRecord(nowMs + at / 10, key, values.get()));
      // No producer writes twice in a row, as a rule, and a log drops the repeat if one does.
      long producer = Long.MAX_VALUE - i;
      batches.add(
          MemoryRecords.withIdempotentRecords(
              COMPRESSIONS.get(i % COMPRESSIONS.size()), producer, (short) 0, 0, records));
    }
  }

  /** Appends so many record batches, of some 250 records on average, each to any partition. */
  public void append(int count) {
    for (int i = 0; i < count; i++) {
      brokers.append(topic, random.nextInt(partitions), batches.get(random.nextInt(BATCHES)));
    }
  }
}
