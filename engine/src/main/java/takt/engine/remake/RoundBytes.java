package takt.engine.remake;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import takt.engine.log.Manifest;
import takt.engine.log.Totals;
import takt.engine.policy.ShuffleTuning;
import takt.engine.remake.RemakeMessages.Trouble;

/**
 * Foresees how many bytes a batch adds to the busiest worker of a round. An earlier release did not
 * record that, so its batches are taken to be like the last ones that were made, and at first to
 * fill a round. It did record the size of their rows, which a round that keeps none cannot measure.
 */
final class RoundBytes {
  private double bytesABatch = ShuffleTuning.JOINED_BYTES_A_WORKER;
  private double bytesARecord = ShuffleTuning.JOINED_BYTES_A_WORKER;

  /** The batches for which the guess may have been far too low: a round's worth for each try. */
  private final Set<Long> alone = new HashSet<>();

  double of(Manifest batch, int workers) {
    Totals totals = batch.totals();
    if (batch.recordsItsBytes()) {
      return totals.bytesOfAWorker(1.0 / workers);
    }
    if (alone.contains(batch.batch())) {
      return Double.POSITIVE_INFINITY;
    }
    double likeTheLast = Math.max(bytesABatch, bytesARecord * totals.records());
    return Math.max(likeTheLast, (double) totals.outputBytes());
  }

  /**
   * Hears why a round has failed. If a worker lacked memory, or ended as it then may, the batches
   * whose size was a guess run one at a time from now on, as they first did.
   *
   * @return whether that is a reason for another try
   */
  boolean mayMend(Trouble trouble, List<Manifest> round) {
    boolean lacksMemory = trouble.kind() == Trouble.Kind.MEMORY;
    if (round.size() < 2 || !(lacksMemory || trouble.kind() == Trouble.Kind.OTHER_WORKERS)) {
      return false;
    }
    List<Long> guessed =
        round.stream().filter(batch -> !batch.recordsItsBytes()).map(Manifest::batch).toList();
    return alone.addAll(guessed) && lacksMemory;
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
