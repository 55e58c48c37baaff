package takt.kafka.sink;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import takt.kafka.KafkaConnection;

/**
 * Where a topic's partitions ended when a job took them over, with rows that it cannot write again.
 * A partition that loses its end loses the record batch there first.
 *
 * @param identity the topic's; see {@link SinkPartition#identity}
 * @param ends by partition; zero for one that is not watched
 * @param checksums of the record batch before each end
 * @param checksumBits how many of their lowest bits are kept
 */
record Inheritance(long identity, PackedNumbers ends, PackedNumbers checksums, int checksumBits) {
  /** A sink with more partitions keeps half of each checksum, to leave room for their tips. */
  private static final int MOST_WHOLE_CHECKSUMS = 10_000;

  /** So many partitions are read at once, and share the large answers about their topic. */
  private static final int MOST_AT_ONCE = 64;

  private static final long NO_BATCH = -1;

  /** Reads the last record batch before each of these ends. Blocks. */
  static Inheritance read(
      KafkaConnection connection, String topic, long identity, List<Long> ends, int sinkPartitions)
      throws IOException {
    List<Long> checksums = new ArrayList<>();
    try (TopicLink link = new TopicLink(connection, topic, ends.size())) {
      while (checksums.size() < ends.size()) {
        Map<SinkPartition, CompletableFuture<Long>> asked = new LinkedHashMap<>();
        for (int at = checksums.size(); at < ends.size() && asked.size() < MOST_AT_ONCE; at++) {
          SinkPartition partition = new SinkPartition(link, topic, at);
          long end = ends.get(at);
          asked.put(
              partition,
              end > 0 ? Tries.of(() -> seam(partition, end)) : completedFuture(NO_BATCH));
        }
        for (var each : asked.entrySet()) {
          checksums.add(connection.await("read the end of " + each.getKey(), each.getValue()));
        }
      }
    }
    return of(identity, ends, checksums, sinkPartitions);
  }

  /** A partition whose checksum is negative is not watched. */
  static Inheritance of(long identity, List<Long> ends, List<Long> checksums, int sinkPartitions) {
    int bits = sinkPartitions <= MOST_WHOLE_CHECKSUMS ? Integer.SIZE : Short.SIZE;
    return new Inheritance(
        identity,
        new PackedNumbers(
            IntStream.range(0, ends.size())
                .mapToObj(at -> checksums.get(at) < 0 ? 0L : ends.get(at))
                .toList()),
        new PackedNumbers(checksums.stream().map(sum -> lowest(bits, Math.max(0, sum))).toList()),
        bits);
  }

  private static long lowest(int bits, long checksum) {
    return checksum & ((1L << bits) - 1);
  }

  /** A quota may never let that record batch through, and must not keep the job from starting. */
  private static CompletableFuture<Long> seam(SinkPartition partition, long end) {
    return partition
        .extent()
        .thenCompose(at -> checksumBefore(partition, at, end))
        .exceptionallyCompose(
            failure ->
                partition.link().hasLatelyRefusedFetch()
                    ? completedFuture(NO_BATCH)
                    : CompletableFuture.failedFuture(failure));
  }

  long endOf(int partition) {
    return partition < ends.size() ? ends.get(partition) : 0;
  }

  /** Records that have expired, or gone with their topic, do not count as lost. */
  CompletableFuture<Boolean> isLost(SinkPartition partition, SinkPartition.Extent extent) {
    long end = endOf(partition.index());
    return extent.identity() != identity || end <= extent.start()
        ? completedFuture(false)
        : checksumBefore(partition, extent, end)
            .thenApply(
                checksum ->
                    checksum == NO_BATCH
                        || lowest(checksumBits, checksum) != checksums.get(partition.index()));
  }

  private static CompletableFuture<Long> checksumBefore(
      SinkPartition partition, SinkPartition.Extent extent, long end) {
    if (end <= extent.start() || end > extent.end()) {
      return completedFuture(NO_BATCH);
    }
    AtomicLong checksum = new AtomicLong(NO_BATCH);
    return partition
        .read(
            extent,
            end - 1,
            batch -> {
              if (batch.nextOffset() == end) {
                checksum.set(batch.checksum());
              }
            })
        .thenApply(next -> checksum.get());
  }
}
