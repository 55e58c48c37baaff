import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import takt.api.connector.SourceContext;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.connectors.synthetic.SyntheticProvider;
import takt.reference.Txn;
import takt.runtime.LocalRun;
import takt.runtime.Programs;

/**
 * Times one of the {@link Operators} on one lane, without the engine and the time of checkpoints.
 * It prints the thread's CPU time for a record in the median round of the last half, and a sum of
 * all digests. Arguments: the operator, cards, records in a batch, records in all.
 */
public final class OperatorTimer {
  private static final int ROUNDS = 10;
  private static final int BATCH_MS = 100;

  public static void main(String[] args) throws IOException {
    int batchRecords = Integer.parseInt(args[2]);
    int roundBatches = Integer.parseInt(args[3]) / batchRecords / ROUNDS;
    String profile =
        """
        {"seed": 1, "partitions": 4, "cards": %s, "late_share": 0, "invalid_share": 0,\
         "phases": [{"seconds": 1000000, "rate": %d}]}"""
            .formatted(args[1], batchRecords * 1000 / BATCH_MS);
    var log = new SyntheticLog(Profile.parse(profile));
    var context = new SourceContext("timer", 1, BATCH_MS, Operators.Payment.class, Set.of());
    var provider = new SyntheticProvider();
    var source = provider.open(provider.pin("synthetic:" + profile, context), context);
    var program = Programs.compile(new Operators(), Map.of("name", args[0]));

    long[] recordNs = new long[ROUNDS];
    long digests = 0;
    try (var run = new LocalRun(program, source, BATCH_MS, 64, 1)) {
      for (int round = 0; round < ROUNDS; round++) {
        long startNs = cpuNs();
        long records = 0;
        for (int i = 0; i < roundBatches; i++) {
          LocalRun.Batch batch = run.run(input(log, run.nextBatch()), false);
          records += batch.records();
          digests += batch.outputDigest() + batch.workDigests().stream().reduce(0L, Long::sum);
        }
        recordNs[round] = (cpuNs() - startNs) / records;
        // Cleared entries are freed only after a checkpoint.
        run.checkpoint();
      }
    }
    Arrays.sort(recordNs, ROUNDS / 2, ROUNDS);
    System.out.printf("%6d ns  %08x%n", recordNs[3 * ROUNDS / 4], (int) digests);
  }

  private static long cpuNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static LocalRun.Input input(SyntheticLog log, long batch) {
    return (partition, into) -> {
      long first = log.firstOffsetAt(partition, batch * BATCH_MS);
      int count = (int) (log.firstOffsetAt(partition, (batch + 1) * BATCH_MS) - first);
      byte[] bytes = new byte[count * Txn.BYTES];
      log.read(partition, first, count, bytes, 0);
      into.acceptAll(first, bytes, 0, Txn.BYTES, count);
    };
  }
}
