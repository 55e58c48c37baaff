package takt.reference;

import static takt.reference.Digest.withColumn;

/** What the fraud job writes for one record. */
public sealed interface FraudRow {
  long batch();

  int partition();

  long offset();

  /** The row's share of its batch's digest. */
  long hash();

  private static long origin(long output, FraudRow row) {
    return withColumn(withColumn(withColumn(output, row.batch()), row.partition()), row.offset());
  }

  /** A row of {@code decisions}. */
  record Decision(long batch, int partition, long offset, long txnId, int score)
      implements FraudRow {
    private static final long OUTPUT = Digest.ofText("decisions");
    private static final String[] NAMES = {"APPROVE", "REVIEW", "DECLINE"};
    private static final long[] NAME_HASHES = {
      Digest.ofText(NAMES[0]), Digest.ofText(NAMES[1]), Digest.ofText(NAMES[2])
    };

    public String decision() {
      return NAMES[level()];
    }

    private int level() {
      return score >= 800 ? 2 : score >= 500 ? 1 : 0;
    }

    @Override
    public long hash() {
      long scored = withColumn(withColumn(origin(OUTPUT, this), txnId), score);
      return withColumn(scored, NAME_HASHES[level()]);
    }
  }

  /** A row of {@code rejects}, without the reason and the record, which no digest covers. */
  record Reject(long batch, int partition, long offset) implements FraudRow {
    private static final long OUTPUT = Digest.ofText("rejects");

    @Override
    public long hash() {
      return origin(OUTPUT, this);
    }
  }
}
