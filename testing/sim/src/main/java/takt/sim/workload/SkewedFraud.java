package takt.sim.workload;

import java.util.SplittableRandom;
import takt.api.Job;
import takt.jobs.FraudJob;
import takt.reference.Txn;
import takt.simworld.Costs;
import takt.simworld.Simulation;
import takt.simworld.Work;

/**
 * The fraud job on keys as uneven as the synthetic log's: Zipf's law with the exponent 0.6 for
 * cards, and 1 for merchants. The top of 2 million merchants has about a fifteenth of all records.
 *
 * @param scale one record stands for so many, and so does each of the rarer keys
 * @param json whether decoding costs what it does for JSON from a broker
 */
public record SkewedFraud(int cards, int scale, boolean json) implements Workload {
  private static final int CARDS_A_MERCHANT = 100;
  private static final int FREQUENT_KEYS = 1_000;
  private static final double EULER = 0.5772;
  private static final int PARTITION_BITS = 16;

  /** A log's record. Its id is small, as the synthetic log's are. */
  public static long record(int partition, long offset, boolean forHotMerchant) {
    return (offset << PARTITION_BITS | partition) << 1 | (forHotMerchant ? 1 : 0);
  }

  @Override
  public Job job() {
    return new FraudJob();
  }

  @Override
  public Record decode(long bits) {
    if (json) {
      Simulation.chargeRecord(Work.INPUT, Costs::jsonRecordNanos);
    }
    return Payments.forJobs(plain(bits));
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return Fraud.newLoop(intervalMs, this::plain);
  }

  private Txn plain(long bits) {
    SplittableRandom random = new SplittableRandom(bits);
    int merchants = Math.max(1, cards / CARDS_A_MERCHANT);
    long card = (long) (cards * StrictMath.pow(random.nextDouble(), 1 / (1 - 0.6)));
    // The harmonic numbers are close to ln(n + 1/2) + EULER.
    double harmonic = random.nextDouble() * (StrictMath.log(merchants) + EULER);
    long merchant = Math.max(1, (long) Math.ceil(StrictMath.exp(harmonic - EULER) - 0.5));
    return new Txn(
        bits >>> 1,
        bits >>> (PARTITION_BITS + 1),
        folded(card, cards),
        (bits & 1) == 1 ? 0 : folded(merchant, merchants),
        1 + random.nextLong(1L << random.nextInt(4, 16)),
        random.nextBoolean() ? 5411 : 5812,
        random.nextInt(8) == 0 ? 276 : 840,
        random.nextInt(3),
        0);
  }

  private long folded(long key, int keys) {
    return key < FREQUENT_KEYS ? key : FREQUENT_KEYS + key % (1 + keys / scale);
  }
}
