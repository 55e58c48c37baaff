package takt.kafka.source;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import takt.api.connector.Cut;
import takt.api.connector.Position;

/**
 * A cut that a batch already runs with, while the seal that will decide it is still being stored.
 */
final class EarlyCut {
  final long batch;
  private final Position from;
  private final Cut foreseen;
  private final CompletableFuture<Void> confirmed = new CompletableFuture<>();

  EarlyCut(long batch, Position from, Cut foreseen) {
    this.batch = batch;
    this.from = from;
    this.foreseen = foreseen;
  }

  Cut cut() {
    return new Cut(foreseen.end(), foreseen.nextBatch(), foreseen.late(), confirmed);
  }

  /**
   * Makes the cut that the seals have decided, and confirms this one if it is the same.
   *
   * @throws IOException if it is not
   */
  void settle(DueRecords due) throws IOException {
    Cut stored = due.cut(batch, from).cut();
    if (!stored.end().equals(foreseen.end())) {
      throw new IOException(
          "another reader has cut batch %d of partition %d first, and otherwise; it is run again"
              .formatted(batch, from.partition()));
    }
    confirmed.complete(null);
  }

  void fail(IOException cause) {
    confirmed.completeExceptionally(cause);
  }
}
