package takt.kafka.source.schemas;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;
import takt.api.connector.RecordSink;
import takt.kafka.source.fetch.DueRecords;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Has a partition's records decoded as they are fetched, on any core, so that its lane need not do
 * that after the batch's close. The lane never waits: it decodes whatever is not done yet itself.
 * One thread adds records, and one hands them on.
 */
public final class EarlyDecoding {
  /** Fewer are not worth waking a thread for. */
  private static final int LEAST_RECORDS = 64;

  private static final int SLICE_RECORDS = 512;

  /** One helper takes so many slices in turn, since waking another costs as much as a slice. */
  private static final int TASK_SLICES = 8;

  /** A guess at what a value takes beyond the length of its text. */
  private static final int VALUE_BYTES = 128;

  private static final class Slice implements Runnable {
    final List<TopicRecord> records;
    final SharedDecoder<?> decoder;
    final RecordSink.Intake intake;
    final long[] digests;
    final long lastOffset;
    final long sizeBytes;
    volatile @Nullable Object @Nullable [] values;

    /** Whether the lane has come to it. */
    volatile boolean reached;

    int next;

    Slice(List<TopicRecord> records, SharedDecoder<?> decoder, RecordSink.Intake intake) {
      this.intake = intake;
      digests = new long[records.size()];
      this.records = records;
      this.decoder = decoder;
      lastOffset = records.get(records.size() - 1).offset();
      long sum = 0;
      for (TopicRecord each : records) {
        sum += each.length() + VALUE_BYTES;
      }
      sizeBytes = sum;
    }

    @Override
    public void run() {
      if (!reached) {
        values = decoder.decodeAll(records, intake, digests);
      }
    }

    @Nullable Object valueOf(TopicRecord message) {
      while (records.get(next).offset() < message.offset()) {
        next++;
      }
      if (records.get(next).offset() > message.offset()) {
        return null;
      }
      @Nullable Object[] made = values;
      if (made == null && !reached) {
        reached = true;
      }
      return made == null ? null : made[next];
    }
  }

  private final Queue<Slice> slices = new ConcurrentLinkedQueue<>();
  private final AtomicLong roomBytes;

  /** That of the last batch. An upgrade changes it, and what the old one has made is dropped. */
  private volatile RecordSink.@Nullable Intake intake;

  /**
   * @param roomBytes shared by a reader's partitions. Records beyond it are left to the lane.
   */
  public EarlyDecoding(AtomicLong roomBytes) {
    this.roomBytes = roomBytes;
  }

  /** Call it before the records can be cut. */
  public void add(List<TopicRecord> fetched) {
    RecordSink.Intake last = intake;
    if (last == null
        || !(last.decoder() instanceof SharedDecoder<?> with)
        || fetched.size() < LEAST_RECORDS) {
      return;
    }
    List<Slice> added = new ArrayList<>();
    for (int from = 0; from < fetched.size(); from += SLICE_RECORDS) {
      int to = Math.min(fetched.size(), from + SLICE_RECORDS);
      Slice slice = new Slice(new ArrayList<>(fetched.subList(from, to)), with, last);
      if (slice.sizeBytes > roomBytes.get()) {
        break;
      }
      roomBytes.addAndGet(-slice.sizeBytes);
      slices.add(slice);
      added.add(slice);
    }
    // The thread that fetches takes none, since a record's constructor is the job's, and may hang.
    for (int from = 0; from < added.size(); from += TASK_SLICES) {
      List<Slice> task = added.subList(from, Math.min(added.size(), from + TASK_SLICES));
      with.helpers.execute(() -> task.forEach(Slice::run));
    }
  }

  public void handOn(DueRecords.Taken taken, RecordSink into) {
    RecordSink.Intake its = into.intake();
    intake = its;
    Decoder<?> wanted = its == null ? null : its.decoder();
    Slice slice = slices.peek();
    for (List<TopicRecord> run : taken.runs()) {
      for (TopicRecord message : run) {
        if (slice != null && slice.lastOffset < message.offset()) {
          dropBefore(message.offset());
          slice = slices.peek();
        }
        Object value =
            slice != null && slice.decoder.equals(wanted) ? slice.valueOf(message) : null;
        if (slice == null || value == null) {
          message.handTo(into);
        } else {
          into.acceptDecoded(
              message.offset(),
              value,
              slice.digests[slice.next],
              message.bytes(),
              message.start(),
              message.length());
        }
      }
    }
  }

  public void dropBefore(long offset) {
    for (Slice first; (first = slices.peek()) != null && first.lastOffset < offset; ) {
      first.reached = true;
      roomBytes.addAndGet(slices.remove().sizeBytes);
    }
  }
}
