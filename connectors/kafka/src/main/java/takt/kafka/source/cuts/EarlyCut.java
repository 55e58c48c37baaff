package takt.kafka.source.cuts;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.kafka.source.fetch.DueRecords;

/**
 * A cut that a batch already runs with, while the seal that will decide it is still being stored.
 */
public final class EarlyCut {
  public final long batch;
  private final Position from;
  private final Cut foreseen;
  private final CompletableFuture<Void> confirmed = new CompletableFuture<>();

  public EarlyCut(long batch, Position from, Cut foreseen) {
    this.batch = batch;
    this.from = from;
    this.foreseen = foreseen;
  }

  public Cut cut() {
    return new Cut(foreseen.end(), foreseen.nextBatch(), foreseen.late(), confirmed);
  }

  /**
   * Makes the cut that the seals have decided, and confirms this one if it is the same.
   *
   * @throws IOException if it is not
   */
  public void settle(DueRecords due) throws IOException {
    Cut stored = due.cut(batch, from).cut();
    if (!stored.end().equals(foreseen.end())) {
      throw new IOException(
          "another reader has cut batch %d of partition %d first, and otherwise; it is run again"
              .formatted(batch, from.partition()));
    }
    confirmed.complete(null);
  }

  public void fail(IOException cause) {
    confirmed.completeExceptionally(cause);
  }
}
