package takt.kafka.sink;

import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import takt.kafka.KafkaConnection;

/**
 * Decides where a job's first look at the list of batches begins. The cluster may have forgotten an
 * earlier opening in a restore, or another job of the line may have gone on. The look then meets
 * the markers of that one's producer id, and refuses them. The opening itself refuses nothing,
 * since they may be of a twin's opening, which then counts in its place. Blocks.
 */
record EarlierMarkers(PinnedSink pinned, long jobId) {
  /** A topic that other jobs have used can be long, and the first row waits for this reading. */
  private static final long LOOKED_BACK = 10_000;

  private static final int WIDENING = 16;

  /**
   * @param inherits whether the line has listed the batches before {@code firstBatch}. Those
   *     markers must not be met.
   */
  long firstLookAt(long end, boolean inherits, long firstBatch) throws IOException {
    KafkaConnection connection = pinned.connection();
    try (TopicLink link = new TopicLink(connection, pinned.markers(), 1)) {
      SinkPartition markers = new SinkPartition(link, pinned.markers(), 0);
      SinkPartition.Extent extent = connection.await("read " + markers, Tries.of(markers::extent));
      long floor = Math.min(end, Math.max(extent.start(), end - LOOKED_BACK));
      if (!inherits) {
        return floor;
      }
      for (long to = end, width = 1; to > floor; to -= width, width *= WIDENING) {
        long from = Math.max(floor, to - width);
        long before = to;
        var found = Tries.of(() -> telling(markers, extent, from, before));
        var last = connection.await("read " + markers, found).lastEntry();
        if (last != null) {
          byte[] marker = last.getValue();
          boolean isLater = marker.length > 0 && Marker.decode(marker).lastBatch() >= firstBatch;
          return isLater ? last.getKey() : end;
        }
      }
      return end;
    }
  }

  /**
   * By their offsets, the last marker of each of the line's record batches. A transaction has none.
   * It is of 0dc1a56, and so from before any opening.
   */
  private CompletableFuture<NavigableMap<Long, byte[]>> telling(
      SinkPartition markers, SinkPartition.Extent extent, long from, long to) {
    NavigableMap<Long, byte[]> found = new TreeMap<>();
    return markers.scan(extent, from, to, batch -> note(batch, found)).thenApply(done -> found);
  }

  private void note(RecordBatch batch, NavigableMap<Long, byte[]> found) {
    if (batch.isTransactional()) {
      found.put(batch.baseOffset(), new byte[0]);
      return;
    }
    for (var record : batch) {
      if (record.hasValue() && Arrays.asList(record.headers()).contains(Marker.header(jobId))) {
        found.put(batch.baseOffset(), Utils.toArray(record.value()));
      }
    }
  }
}
