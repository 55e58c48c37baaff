package takt.kafka.source.fetch;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Tells which batches of one fetch belong to the aborted transactions that it lists. */
final class AbortFilter {
  private final Queue<AbortedTransaction> ahead =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortingProducers = new HashSet<>();

  AbortFilter(@Nullable List<AbortedTransaction> listed) {
    if (listed != null) {
      ahead.addAll(listed);
    }
  }

  /** To be asked of every batch, in order. */
  boolean isCommittedData(RecordBatch batch) {
    while (!ahead.isEmpty() && ahead.element().firstOffset() <= batch.lastOffset()) {
      abortingProducers.add(ahead.remove().producerId());
    }
    if (!batch.isControlBatch()) {
      return !batch.isTransactional() || !abortingProducers.contains(batch.producerId());
    }
    for (Record marker : batch) {
      if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) {
        abortingProducers.remove(batch.producerId());
      }
    }
    return false;
  }
}
