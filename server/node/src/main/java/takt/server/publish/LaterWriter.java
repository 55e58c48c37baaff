package takt.server.publish;

import java.io.IOException;
import takt.api.connector.Rows;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.WholeBatch;

/**
 * A shard of a job whose batches begin at {@code firstBatch}. The sink may know nothing of the
 * batches before, so all progress counts as that at least.
 */
record LaterWriter(ShardWriter writer, long firstBatch) implements ShardWriter {
  @Override
  public ShardProgress claimedAt() {
    ShardProgress stored = writer.claimedAt();
    return new ShardProgress(
        Math.max(firstBatch, stored.nextBatch()), Math.max(firstBatch, stored.nextWhole()));
  }

  @Override
  public void write(long batch, int output, Rows rows) throws IOException {
    writer.write(batch, output, rows);
  }

  @Override
  public void whole(WholeBatch batch) throws IOException {
    writer.whole(batch);
  }

  @Override
  public boolean wantsCommit() {
    return writer.wantsCommit();
  }

  @Override
  public void commit(ShardProgress progress) throws IOException {
    writer.commit(progress);
  }

  @Override
  public long othersNextBatch(long wanted) throws IOException {
    return Math.max(firstBatch, writer.othersNextBatch(wanted > firstBatch ? wanted : 0));
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
