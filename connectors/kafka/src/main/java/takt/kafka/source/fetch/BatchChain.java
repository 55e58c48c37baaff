package takt.kafka.source.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import takt.kafka.source.fetch.Cursor.Flaw;
import takt.kafka.source.fetch.Cursor.Gap;
import takt.kafka.source.fetch.Cursor.GapRule;

/**
 * The rules by which the record batches of an answer confirm each other's offsets, which no
 * checksum covers. See {@link Cursor}.
 *
 * @param gaps whether offsets may be missing
 */
record BatchChain(boolean gaps) {
  /** Whether the answer has, after its only whole batch, the start of one that follows it. */
  boolean isFollowed(RecordBatch batch, Records records) {
    if (records.sizeInBytes() - batch.sizeInBytes() < Long.BYTES
        || !(records instanceof MemoryRecords inMemory)
        || !batch.isValid()) {
      return false;
    }
    ByteBuffer bytes = inMemory.buffer();
    return follows(batch, bytes.getLong(bytes.position() + batch.sizeInBytes()));
  }

  /** Whether a neighbour confirms a batch's offsets, or the log ends after it. */
  boolean isVouchedFor(List<RecordBatch> batches, int index, boolean cutShort) {
    RecordBatch batch = batches.get(index);
    boolean last = index == batches.size() - 1;
    if (last && !batch.isValid()) {
      return false;
    }
    if (index > 0 && !follows(batches.get(index - 1), batch.baseOffset())) {
      return false;
    }
    if (index > 0 && batch.baseOffset() == batches.get(index - 1).nextOffset()) {
      return true;
    }
    return last ? !cutShort : follows(batch, batches.get(index + 1).baseOffset());
  }

  /** Where gaps are allowed, only this shows that the last batch's offset is far too high. */
  static boolean isInLog(RecordBatch batch, PartitionData answer) {
    return batch.baseOffset() < answer.lastStableOffset();
  }

  /** A damaged offset that is too high makes its batch overlap the next, or the log's end. */
  static Flaw jump(long expected, List<RecordBatch> rest, PartitionData answer) {
    RecordBatch found = rest.get(0);
    long bound = rest.size() > 1 ? rest.get(1).baseOffset() : answer.lastStableOffset();
    boolean isGap = found.baseOffset() > expected && found.nextOffset() <= bound;
    return new Flaw(
        "has offset %d where %d should be".formatted(found.baseOffset(), expected),
        true,
        isGap ? new Gap(expected, found.baseOffset() - 1) : null);
  }

  /** The batches up to the first gap after an offset that may not be passed over yet. */
  static List<RecordBatch> beforeGapInDoubt(List<RecordBatch> batches, long offset, GapRule rule)
      throws Flaw {
    List<Gap> found = new ArrayList<>();
    long expected = offset;
    for (RecordBatch batch : batches) {
      if (batch.baseOffset() > expected) {
        found.add(new Gap(expected, batch.baseOffset() - 1));
      }
      expected = Math.max(expected, batch.nextOffset());
    }
    Gap gap = found.isEmpty() ? null : rule.firstInDoubt(found).orElse(null);
    if (gap == null) {
      return batches;
    }
    if (batches.get(0).baseOffset() > gap.last()) {
      throw new Flaw("lacks offsets %d to %d".formatted(gap.first(), gap.last()), false, gap);
    }
    return batches.stream().takeWhile(batch -> batch.baseOffset() < gap.first()).toList();
  }

  private boolean follows(RecordBatch before, long baseOffset) {
    long skipped = baseOffset - before.nextOffset();
    return skipped == 0 || (gaps && skipped > 0);
  }
}
