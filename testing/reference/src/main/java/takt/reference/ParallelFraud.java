package takt.reference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The results of {@link FraudLoop}, on all cores, for logs too long for one.
 *
 * <p>It takes the log in rounds of consecutive <em>runs</em>, each a range of one partition in one
 * batch. A round reads its runs; then each <em>owner</em> of some cards goes through its records in
 * log order; then each owner of some merchants does; then the rows are hashed.
 */
public final class ParallelFraud {
  private static final int ROUND_RECORDS = 1 << 21;
  private static final int OWNERS = 256;
  private static final int LOOK_AHEAD = 32;

  /** Records {@code first} to {@code first + count - 1} of the round. */
  private record Run(long batch, int partition, long offset, int first, int count) {}

  private final Log log;
  private final Weights weights;
  private final Histories histories = new Histories();
  private final long[] records;
  private final long[] digests;
  private final List<Run> runs = new ArrayList<>();

  // For each record of the round. The owner of an invalid record is OWNERS.
  private final byte[] bytes;
  private final long[] clockMs;
  private final long[] features;
  private final short[] cardOwner;
  private final short[] merchantOwner;

  /** Written only so that the compiler keeps the reads that fill the cache. */
  private final long[] lookedAt = new long[OWNERS];

  private int size;

  private ParallelFraud(Log log, Weights weights, int roundRecords) {
    this.log = log;
    this.weights = weights;
    records = new long[Math.toIntExact(log.batches())];
    digests = new long[records.length];
    bytes = new byte[roundRecords * Txn.BYTES];
    clockMs = new long[roundRecords];
    features = new long[roundRecords];
    cardOwner = new short[roundRecords];
    merchantOwner = new short[roundRecords];
  }

  /** Returns a result for each batch, empty ones too. Needs about 120 bytes of heap a card. */
  public static List<BatchResult> run(Log log, Weights weights) {
    return run(log, weights, ROUND_RECORDS);
  }

  static List<BatchResult> run(Log log, Weights weights, int roundRecords) {
    ParallelFraud all = new ParallelFraud(log, weights, roundRecords);
    for (int batch = 0; batch < log.batches(); batch++) {
      for (int partition = 0; partition < log.partitions(); partition++) {
        all.add(batch, partition);
      }
    }
    all.runRound();
    return IntStream.range(0, all.records.length)
        .mapToObj(batch -> new BatchResult(batch, all.records[batch], all.digests[batch]))
        .toList();
  }

  private void add(int batch, int partition) {
    long end = log.firstOffset(partition, batch + 1L);
    for (long offset = log.firstOffset(partition, batch); offset < end; ) {
      int room = Math.min(features.length - size, features.length / OWNERS + 1);
      int count = (int) Math.min(room, end - offset);
      runs.add(new Run(batch, partition, offset, size, count));
      records[batch] += count;
      size += count;
      offset += count;
      if (size == features.length) {
        runRound();
      }
    }
  }

  private void runRound() {
    runs.parallelStream().forEach(this::read);
    List<int[][]> lists =
        List.of(cardOwner, merchantOwner).parallelStream().map(this::byOwner).toList();
    inLogOrder(
        lists.get(0),
        i -> histories.warmCard(txn(i).card()),
        i -> features[i] = histories.card(txn(i), clockMs[i]));
    inLogOrder(
        lists.get(1),
        i -> txn(i).merchant(),
        i -> features[i] = histories.merchant(txn(i).merchant(), features[i], clockMs[i]));
    long[] sums = runs.parallelStream().mapToLong(this::sumOfHashes).toArray();
    for (int run = 0; run < sums.length; run++) {
      digests[(int) runs.get(run).batch()] += sums[run];
    }
    runs.clear();
    size = 0;
  }

  private void read(Run run) {
    int end = run.first() + run.count();
    log.read(run.partition(), run.offset(), run.count(), bytes, run.first() * Txn.BYTES);
    Arrays.fill(clockMs, run.first(), end, run.batch() * log.intervalMs());
    for (int i = run.first(); i < end; i++) {
      Txn txn = txn(i);
      cardOwner[i] = (short) (txn.valid() ? LongTable.shardIndex(txn.card()) % OWNERS : OWNERS);
      merchantOwner[i] =
          (short) (txn.valid() ? LongTable.shardIndex(txn.merchant()) % OWNERS : OWNERS);
    }
  }

  /** Each owner's records, in order. */
  private int[][] byOwner(short[] owners) {
    int[] counts = new int[OWNERS + 1];
    for (int i = 0; i < size; i++) {
      counts[owners[i]]++;
    }
    int[][] lists = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int i = size - 1; i >= 0; i--) {
      lists[owners[i]][--counts[owners[i]]] = i;
    }
    return lists;
  }

  /** Looks at a few records before it steps through them, so that their cache misses overlap. */
  private void inLogOrder(int[][] byOwner, IntToLongFunction look, IntConsumer step) {
    IntStream.range(0, OWNERS)
        .parallel()
        .forEach(
            owner -> {
              int[] own = byOwner[owner];
              long sum = 0;
              for (int first = 0; first < own.length; first += LOOK_AHEAD) {
                int end = Math.min(own.length, first + LOOK_AHEAD);
                for (int k = first; k < end; k++) {
                  sum += look.applyAsLong(own[k]) + clockMs[own[k]] + features[own[k]];
                }
                for (int k = first; k < end; k++) {
                  step.accept(own[k]);
                }
              }
              lookedAt[owner] = sum;
            });
  }

  private long sumOfHashes(Run run) {
    long[] current = weights.at(run.batch());
    long sum = 0;
    for (int i = run.first(); i < run.first() + run.count(); i++) {
      long offset = run.offset() + i - run.first();
      Txn txn = txn(i);
      if (txn.valid()) {
        int score = PackedFeatures.score(features[i], current);
        sum +=
            new FraudRow.Decision(run.batch(), run.partition(), offset, txn.txnId(), score).hash();
      } else {
        sum += new FraudRow.Reject(run.batch(), run.partition(), offset).hash();
      }
    }
    return sum;
  }

  private Txn txn(int index) {
    return Txn.at(bytes, index * Txn.BYTES);
  }
}
