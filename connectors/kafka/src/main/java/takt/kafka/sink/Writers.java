package takt.kafka.sink;

import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import takt.api.connector.LogException;
import takt.api.connector.LogException.Kind;

/**
 * Tells a job's record batches in one topic from those of others.
 *
 * @param producerIds the job's, by era. A partition that skips lost rows goes on under the next id,
 *     since a broker takes any sequence from a producer that it does not know.
 * @param marker the header of the job's records, in the topic that lists whole batches
 * @param copiedBefore see {@link Accepted.Stay}
 */
record Writers(List<Long> producerIds, @Nullable Header marker, long copiedBefore) {
  static final String RIVAL_REMEDY =
      "Only one of them can fill this sink. " + LogException.USE_NEW_SINK;

  /** Negative for another's id. */
  int eraOf(long producerId) {
    return producerIds.indexOf(producerId);
  }

  boolean listsBatches() {
    return marker != null;
  }

  /** Whether another producer has written the batch with the job's header. */
  boolean isRivals(RecordBatch batch) {
    return marker != null
        && batch.baseOffset() >= copiedBefore
        && eraOf(batch.producerId()) < 0
        && !batch.isControlBatch()
        && batch.iterator().hasNext()
        && Arrays.asList(batch.iterator().next().headers()).contains(marker);
  }

  void refuseRival(SinkPartition partition, RecordBatch batch) {
    if (isRivals(batch)) {
      throw partition.trouble(
          Kind.LOST,
          "has batches of another job from the same export, or of this job from before a restore of its cluster.",
          RIVAL_REMEDY);
    }
  }
}
