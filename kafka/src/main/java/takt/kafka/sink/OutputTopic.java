package takt.kafka.sink;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import takt.api.connector.Rows;
import takt.api.connector.SinkContext;
import takt.kafka.Topics;

/** One output's topic, as one shard writes it. */
final class OutputTopic {
  /** Fewer, larger writes cost the brokers fewer fsyncs. */
  private static final int ROWS_A_TURN = 8_192;

  final String name;
  final SinkContext.Output output;
  final int maxBatchBytes;

  /** No other shard writes these, which keeps each in batch order. */
  private final int[] partitions;

  private final List<String> columns;
  private int turn;
  private int rowsInTurn;

  OutputTopic(Topics topics, String name, SinkContext.Output output, int shard, int shards)
      throws IOException {
    this.name = name;
    this.output = output;
    int count =
        topics
            .describe(name)
            .orElseThrow(() -> new IOException(topics.missing(name) + "; create it again"))
            .partitions()
            .size();
    partitions = IntStream.range(0, count).filter(each -> each % shards == shard).toArray();
    if (partitions.length == 0) {
      throw new IOException("topic '" + name + "' needs a partition for each of its shards");
    }
    maxBatchBytes = topics.maxBatchBytes(name);
    columns = output.columns().stream().map(SinkContext.Column::name).toList();
  }

  int nextPartition() {
    if (rowsInTurn++ == ROWS_A_TURN) {
      endTurn();
    }
    return partitions[turn];
  }

  void endTurn() {
    if (rowsInTurn > 0) {
      turn = (turn + 1) % partitions.length;
      rowsInTurn = 0;
    }
  }

  /** Whether the rows start with their batch, partition and offset. */
  boolean hasOrigin() {
    return columns.size() >= 3
        && columns.subList(0, 3).equals(List.of("batch", "partition", "offset"))
        && output.columns().subList(0, 3).stream()
            .allMatch(column -> column.type() == SinkContext.Type.INTEGER);
  }

  /** The row of {@code rejects} that stands for one which the brokers would refuse. */
  RowEncoding.Reject tooLarge(long batch, Rows row, int sizeBytes, String start) {
    return new RowEncoding.Reject(
        batch,
        hasOrigin() ? row.getLong(1) : -1,
        hasOrigin() ? row.getLong(2) : -1,
        "a row of '%s' has %d bytes, too many for max.message.bytes=%d; 'takt read' shows it"
            .formatted(output.name(), sizeBytes, maxBatchBytes),
        start);
  }
}
