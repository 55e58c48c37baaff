package takt.reference;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The model refit on one thread: {@link #load} every record, then {@link #iterate}. */
public final class RefitLoop {
  private static final double[] SCALE = {1, 4, 100, 1, 1, 1, 1, 1000, 100};

  /**
   * A row of {@code model}.
   *
   * @param digest of the iteration's batch: this row, and in iteration 0 the load's rejects
   */
  public record Model(long iteration, long n, double[] theta, long digest) {
    /** The weights that this model gives the fraud job. */
    public long[] weights() {
      long[] weights = new long[PackedFeatures.COUNT];
      for (int j = 0; j < weights.length; j++) {
        weights[j] = Math.round(100_000 * theta[j] / SCALE[j]);
      }
      weights[0] += 800_000;
      return weights;
    }
  }

  private record Kept(int partition, long offset, long card, long merchant, long label, long x) {}

  private final long intervalMs;
  private final int slices;
  private final Histories histories = new Histories();
  private final Map<Long, List<Kept>> bySlice = new HashMap<>();
  private final List<FraudRow.Reject> rejects = new ArrayList<>();
  private final LongTable cardBias = new LongTable(1);
  private final LongTable merchantBias = new LongTable(1);
  private final double[] theta = new double[PackedFeatures.COUNT];
  private long iteration;

  public RefitLoop(long intervalMs, int slices) {
    this.intervalMs = intervalMs;
    this.slices = slices;
  }

  /** Loads a whole log, and returns each iteration's model. */
  public static List<Model> run(Log log, int slices, int iterations) {
    RefitLoop loop = new RefitLoop(log.intervalMs(), slices);
    for (long batch = 0; batch < log.batches(); batch++) {
      log.visit(batch, loop::load);
    }
    List<Model> models = new ArrayList<>();
    while (models.size() < iterations) {
      models.add(loop.iterate());
    }
    return models;
  }

  /** Takes one record. They must come in the order (batch, partition, offset). */
  public void load(long batch, int partition, long offset, Txn txn) {
    if (!txn.validWithLabel()) {
      rejects.add(new FraudRow.Reject(0, partition, offset));
      return;
    }
    long clockMs = batch * intervalMs;
    long x = histories.merchant(txn.merchant(), histories.card(txn, clockMs), clockMs);
    bySlice
        .computeIfAbsent(offset % slices, slice -> new ArrayList<>())
        .add(new Kept(partition, offset, txn.card(), txn.merchant(), txn.label(), x));
  }

  /** The load's rejects. A refit's batches are its iterations, and these belong to the first. */
  public List<FraudRow.Reject> rejects() {
    return List.copyOf(rejects);
  }

  public Model iterate() {
    List<Kept> slice = bySlice.getOrDefault(iteration % slices, new ArrayList<>());
    if (iteration < slices) {
      slice.sort(Comparator.comparingInt(Kept::partition).thenComparingLong(Kept::offset));
    }
    long[] g = new long[PackedFeatures.COUNT];
    double[] u = new double[PackedFeatures.COUNT];
    for (Kept kept : slice) {
      double z = 0;
      for (int j = 0; j < u.length; j++) {
        u[j] = PackedFeatures.get(kept.x(), j) / SCALE[j];
        z += theta[j] * u[j];
      }
      z += bias(cardBias, kept.card());
      lower(cardBias, kept.card(), 0.01 * (sigmoid(z) - (double) kept.label()));
      z = Math.max(-30, Math.min(30, z));
      double err = sigmoid(z + bias(merchantBias, kept.merchant())) - (double) kept.label();
      lower(merchantBias, kept.merchant(), 0.01 * err);
      for (int j = 0; j < u.length; j++) {
        g[j] += Math.round(err * u[j] * 16777216);
      }
    }
    long n = slice.size();
    for (int j = 0; j < theta.length && n > 0; j++) {
      theta[j] -= 0.5 * (g[j] / 16777216.0) / n;
    }
    Model model = new Model(iteration, n, theta.clone(), digest(n));
    iteration++;
    return model;
  }

  private long digest(long n) {
    long hash = Digest.withColumn(Digest.withColumn(Digest.ofText("model"), iteration), n);
    for (double value : theta) {
      hash = Digest.withColumn(hash, Double.doubleToLongBits(value));
    }
    return iteration == 0 ? hash + rejects.stream().mapToLong(FraudRow::hash).sum() : hash;
  }

  private static double sigmoid(double z) {
    return 1 / (1 + StrictMath.exp(-z));
  }

  private static double bias(LongTable table, long key) {
    LongTable.Shard shard = table.shard(key);
    int at = shard.row(key);
    return Double.longBitsToDouble(shard.cells[at]);
  }

  private static void lower(LongTable table, long key, double step) {
    LongTable.Shard shard = table.shard(key);
    int at = shard.row(key);
    shard.cells[at] = Double.doubleToRawLongBits(Double.longBitsToDouble(shard.cells[at]) - step);
  }
}
