package takt.kafka.sink;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.api.connector.SinkContext;
import takt.kafka.KafkaConnection;

/**
 * Decides where a job's first look at the list of batches begins. The cluster may have forgotten an
 * earlier opening in a restore, or another job of the line may have gone on. The look then meets
 * the markers of that one's producer id, and refuses them. The opening itself refuses nothing,
 * since they may be of a partner's opening, which then counts in its place. Blocks, and is
 * thread-safe.
 *
 * <p>The pin of an earlier release does not say where the topic ended at the submit, so all of it
 * may have to be read. An opening that is tried again goes on where the last try stopped. The
 * stored opening begins after what was read, so no later start reads that again.
 */
final class EarlierMarkers {
  /** How long one try reads. A job that is cancelled waits for that, and hears of no progress. */
  static final Duration TURN = Duration.ofSeconds(20);

  /** So many offsets before the end are read, whatever else says that they have nothing to show. */
  private static final long LOOKED_BACK = 10_000;

  private static final int WIDENING = 16;

  /** The last marker of a record batch, and that record batch's offset. */
  private record Found(long offset, byte[] marker) {}

  private final PinnedSink pinned;
  private final String jobName;
  private final Header header;
  private final Duration turn;
  private @Nullable Search search;

  EarlierMarkers(PinnedSink pinned, SinkContext job, Duration turn) {
    this.pinned = pinned;
    this.turn = turn;
    jobName = job.jobName();
    header = Marker.header(job.jobId());
  }

  /**
   * @param inherits whether the line has listed the batches before {@code firstBatch}. Those
   *     markers must not be met.
   */
  synchronized long firstLookAt(long end, boolean inherits, long firstBatch) throws IOException {
    KafkaConnection connection = pinned.connection();
    try (TopicLink link = new TopicLink(connection, pinned.markers(), 1)) {
      SinkPartition markers = new SinkPartition(link, pinned.markers(), 0);
      SinkPartition.Extent extent = connection.await("read " + markers, Tries.of(markers::extent));
      long wanted = Math.min(end - LOOKED_BACK, requireNonNullElse(pinned.markersEnd(), 0L));
      long floor = Math.min(end, Math.max(extent.start(), wanted));
      if (!inherits && pinned.markersEnd() != null) {
        return floor;
      }
      if (search == null || search.identity != extent.identity() || search.top > end) {
        search = new Search(extent.identity(), end, floor);
      }
      return search.goOn(markers, extent, firstBatch);
    }
  }

  /** Reads ever wider ranges, each before the last, until one has a marker of the line. */
  private final class Search {
    private final long identity;
    private final long top;
    private long floor;

    /** The range that is being read, and its next offset. */
    private long from;

    private long to;
    private long next;
    private @Nullable Found last;

    Search(long identity, long top, long floor) {
      this.identity = identity;
      this.top = top;
      this.floor = floor;
      from = top;
      to = top;
      next = top;
    }

    long goOn(SinkPartition markers, SinkPartition.Extent extent, long firstBatch)
        throws IOException {
      long startNanos = System.nanoTime();
      floor = Math.max(floor, extent.start());
      for (boolean hasRead = false; chooseNext(); hasRead = true) {
        if (hasRead && System.nanoTime() - startNanos >= turn.toNanos()) {
          throw new LogException(
              LogException.Kind.REFUSED,
              "%s, of which up to %d more offsets are read once, for batches that a restore may have forgotten"
                  .formatted(markers, to - next + Math.max(0, from - floor)),
              "This ends by itself.");
        }
        List<RecordBatch> read = new ArrayList<>();
        long at = next;
        long after =
            pinned
                .connection()
                .await("read " + markers, Tries.of(() -> markers.read(extent, at, read::add)));
        read.forEach(batch -> note(batch, firstBatch));
        next = after;
      }
      return last != null && Marker.decode(last.marker()).lastBatch() >= firstBatch
          ? last.offset()
          : Math.max(top, extent.start());
    }

    /** False once there is no more to read. */
    private boolean chooseNext() {
      next = Math.max(next, floor);
      if (next >= to && last == null && from > floor) {
        long width = Math.max(1, (to - from) * WIDENING);
        to = from;
        from = Math.max(floor, to - width);
        next = from;
      }
      return next < to;
    }

    private void note(RecordBatch batch, long firstBatch) {
      if (batch.isControlBatch()) {
        return;
      }
      for (var record : batch) {
        if (!record.hasValue()) {
          continue;
        }
        byte[] marker = Utils.toArray(record.value());
        if (Arrays.asList(record.headers()).contains(header)) {
          last = new Found(batch.baseOffset(), marker);
        } else if (batch.isTransactional() && isOwnBefore(firstBatch, marker)) {
          // Version 1 wrote in transactions and without a header. Every opening came after this.
          floor = Math.max(floor, Math.min(record.offset(), top - LOOKED_BACK));
        }
      }
    }

    private boolean isOwnBefore(long firstBatch, byte[] value) {
      try {
        Marker marker = Marker.decode(value);
        return jobName.equals(marker.job()) && marker.lastBatch() == firstBatch - 1;
      } catch (IOException notAMarker) {
        return false;
      }
    }
  }
}
