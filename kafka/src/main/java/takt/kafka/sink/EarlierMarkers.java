package takt.kafka.sink;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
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
  /**
   * A topic that other jobs have used can be long, and the first row waits for this reading. It
   * goes further back only to where the topic ended at the job's submit.
   */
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
      long wanted = Math.min(end - LOOKED_BACK, requireNonNullElse(pinned.markersEnd(), end));
      long floor = Math.min(end, Math.max(extent.start(), wanted));
      if (!inherits) {
        return floor;
      }
      for (long to = end, width = 1; to > floor; to -= width, width *= WIDENING) {
        long from = Math.max(floor, to - width);
        var last = telling(markers, extent, from, to).lastEntry();
        if (last != null) {
          byte[] marker = last.getValue();
          boolean isLater = Marker.decode(marker).lastBatch() >= firstBatch;
          return isLater ? last.getKey() : end;
        }
      }
      return end;
    }
  }

  /**
   * By their offsets, the last marker of each record batch that has the line's header. Each fetch
   * has its own tries, so that a quota does not have the reading begin again.
   */
  private NavigableMap<Long, byte[]> telling(
      SinkPartition markers, SinkPartition.Extent extent, long from, long to) throws IOException {
    NavigableMap<Long, byte[]> found = new TreeMap<>();
    for (long next = from; next < to; ) {
      long at = next;
      var read = Tries.of(() -> markers.read(extent, at, batch -> note(batch, found)));
      next = pinned.connection().await("read " + markers, read);
    }
    return found;
  }

  private void note(RecordBatch batch, NavigableMap<Long, byte[]> found) {
    for (var record : batch) {
      if (record.hasValue() && Arrays.asList(record.headers()).contains(Marker.header(jobId))) {
        found.put(batch.baseOffset(), Utils.toArray(record.value()));
      }
    }
  }
}
