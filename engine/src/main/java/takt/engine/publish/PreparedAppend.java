package takt.engine.publish;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Chunk;

/**
 * What one pass over a batch has made ready for a publisher's own logs.
 *
 * @param counts the rows of the whole batch for each of the sink's logs
 * @param through where the next pass goes on; null for the batch's last step
 */
record PreparedAppend(
    CommittedBatch output,
    long[] counts,
    Map<Integer, List<Chunk>> chunks,
    @Nullable RowOrder through,
    long sizeBytes) {
  boolean endsBatch() {
    return through == null;
  }

  long nextBatch() {
    return output.whole().lastBatch() + 1;
  }
}
