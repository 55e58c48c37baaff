package takt.broker;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The record batches of a log that are held, as its {@link Marks} and openings say. They are all of
 * one producer, the <em>holder</em>. It has an entry for each, so a sink's backlog bounds it. Not
 * thread-safe.
 */
final class HeldRows {
  static final long NONE = Long.MAX_VALUE;

  private record Batch(long offset, long end) {}

  private final Deque<Batch> held = new ArrayDeque<>();
  private long holder = RecordBatch.NO_PRODUCER_ID;
  private long rows;
  private boolean anyOpened;

  /** Takes the log's next batch. */
  void add(RecordBatch batch, int mark) {
    if (mark == Marks.BEHIND) {
      return;
    }
    // A leader lets another producer hold only once all is open.
    if (mark == Marks.OPEN || batch.producerId() != holder) {
      anyOpened |= mark == Marks.OPEN;
      openBefore(NONE);
    }
    if (mark != Marks.OPEN) {
      holder = batch.producerId();
      held.add(new Batch(batch.baseOffset(), batch.nextOffset()));
      rows += batch.nextOffset() - batch.baseOffset();
      while (rows - (held.element().end - held.element().offset) >= Marks.mostHeldRows(mark)) {
        openFirst();
      }
    }
  }

  /** A batch that goes on beyond the offset stays held as a whole. */
  void openBefore(long offset) {
    while (!held.isEmpty() && held.element().end <= offset) {
      openFirst();
    }
  }

  /** The first held offset, or {@link #NONE}. */
  long from() {
    return held.isEmpty() ? NONE : held.element().offset;
  }

  long holder() {
    return held.isEmpty() ? RecordBatch.NO_PRODUCER_ID : holder;
  }

  /** Whether it has had an open batch. No earlier one can then be held. */
  boolean hasOpened() {
    return anyOpened;
  }

  private void openFirst() {
    Batch first = held.remove();
    rows -= first.end - first.offset;
    anyOpened = true;
  }
}
