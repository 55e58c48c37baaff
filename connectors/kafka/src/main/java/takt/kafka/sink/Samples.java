package takt.kafka.sink;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.RecordBatch;
import takt.kafka.KafkaConnection;

/** Reads a little of a topic, to learn how an earlier job wrote it. Blocks. */
final class Samples {
  private Samples() {}

  /**
   * Fetches once from each of some offsets, or from the partition's start if that is later.
   *
   * @param offsets by partition
   * @param reading gets a partition's index, and each of its record batches
   */
  static <T> List<T> from(
      KafkaConnection connection,
      String topic,
      Map<Integer, Long> offsets,
      BiFunction<Integer, RecordBatch, T> reading)
      throws IOException {
    List<T> read = new ArrayList<>();
    try (TopicLink link = new TopicLink(connection, topic, 1)) {
      for (var each : offsets.entrySet()) {
        SinkPartition partition = new SinkPartition(link, topic, each.getKey());
        Consumer<RecordBatch> reader = batch -> read.add(reading.apply(each.getKey(), batch));
        connection.await(
            "read " + partition, Tries.of(() -> fetch(partition, each.getValue(), reader)));
      }
    }
    return read;
  }

  private static CompletableFuture<Long> fetch(
      SinkPartition partition, long offset, Consumer<RecordBatch> reader) {
    return partition
        .extent()
        .thenCompose(
            extent -> {
              long from = Math.max(offset, extent.start());
              return from < extent.end() && !partition.link().hasLatelyRefusedFetch()
                  ? partition.read(extent, from, reader)
                  : CompletableFuture.completedFuture(from);
            });
  }
}
