package takt.sim.workload;

import java.util.SplittableRandom;
import takt.jobs.Transaction;
import takt.reference.Txn;

/** Makes payments of a log's records. A few are invalid, and a few cannot be decoded. */
final class Payments {
  private static final int[] CATEGORIES = {5411, 5812, 4829, 7995};

  private Payments() {}

  /** As the plain loops take it. */
  static Txn plain(long bits, int cards) {
    SplittableRandom random = new SplittableRandom(bits);
    if (random.nextInt(100) == 0) {
      return Txn.UNDECODABLE;
    }
    return new Txn(
        bits,
        random.nextLong(300_000),
        random.nextInt(1 + random.nextInt(cards)),
        random.nextInt(1 + random.nextInt(1 + cards / 10)),
        random.nextLong(1L << random.nextInt(4, 20)),
        CATEGORIES[random.nextInt(CATEGORIES.length)],
        random.nextInt(8) == 0 ? 276 : 840,
        random.nextInt(3),
        random.nextInt(10) == 0 ? random.nextInt(3) : 0);
  }

  /** As the jobs take it. */
  static Transaction decode(long bits, int cards) {
    return forJobs(plain(bits, cards));
  }

  static Transaction forJobs(Txn txn) {
    if (txn.equals(Txn.UNDECODABLE)) {
      throw new IllegalArgumentException("not a payment");
    }
    return new Transaction(
        txn.txnId(),
        txn.timeMs(),
        txn.card(),
        txn.merchant(),
        txn.amountCents(),
        (int) txn.mcc(),
        (short) txn.country(),
        (byte) txn.channel(),
        (byte) txn.label());
  }
}
