package takt.engine.remake;

import java.util.List;
import takt.engine.log.Manifest;
import takt.engine.log.Totals;
import takt.engine.policy.ShuffleTuning;

/**
 * Foresees how many bytes a batch adds to the busiest worker of a round. An earlier release did not
 * record that, so its batches are taken to be like the last ones that were made, and at first to
 * fill a round. It did record the size of their rows, which a round that keeps none cannot measure.
 */
final class RoundBytes {
  private double bytesABatch = ShuffleTuning.JOINED_BYTES_A_WORKER;
  private double bytesARecord = ShuffleTuning.JOINED_BYTES_A_WORKER;

  double of(Manifest batch, int workers) {
    Totals totals = batch.totals();
    if (batch.recordsItsBytes()) {
      return totals.bytesOfAWorker(1.0 / workers);
    }
    double likeTheLast = Math.max(bytesABatch, bytesARecord * totals.records());
    return Math.max(likeTheLast, (double) totals.outputBytes());
  }

  /** Hears how many bytes all workers have made in a round. */
  void measured(List<Manifest> round, long madeBytes) {
    long records = round.stream().mapToLong(batch -> batch.totals().records()).sum();
    bytesABatch = (double) madeBytes / round.size();
    if (records > 0) {
      bytesARecord = (double) madeBytes / records;
    }
  }
}
