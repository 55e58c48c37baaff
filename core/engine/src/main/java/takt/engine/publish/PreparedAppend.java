package takt.engine.publish;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one step over a batch has made ready for a publisher's own logs.
 *
 * @param counts the rows of the whole batch for each of the sink's logs
 * @param rest null for the batch's last step
 */
record PreparedAppend(
    CommittedBatch output,
    long[] counts,
    Map<Integer, List<SizedChunk>> chunks,
    @Nullable Rest rest,
    long sizeBytes) {
  /** Where the next step of the same batch gets its rows. */
  sealed interface Rest {
    /** They are sorted already. */
    record Sorted(LargeBatch rows, long[] counts) implements Rest {}

    /** A new pass takes those after so many rows of this rank. */
    record After(RowOrder rank, long copies) implements Rest {}
  }

  boolean endsBatch() {
    return rest == null;
  }

  long nextBatch() {
    return output.whole().lastBatch() + 1;
  }
}
