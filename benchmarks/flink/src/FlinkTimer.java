import java.util.concurrent.ThreadLocalRandom;
import org.apache.flink.api.common.JobExecutionResult;
import org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.reference.FraudLoop;
import takt.reference.FraudRow;
import takt.reference.Txn;
import takt.reference.Weights;

/** Is the job manager, checks the job and times it. Arguments: cards, warm-up seconds, seconds. */
public final class FlinkTimer {
  private FlinkTimer() {}

  public static void main(String[] args) {
    try {
      new StandaloneSessionClusterEntrypoint(FlinkNodes.settings()).startCluster();
      check();
      time(Long.parseLong(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]));
      Runtime.getRuntime().halt(0);
    } catch (Exception failure) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }

  /** With one slot the records keep their order, so the scores must be the plain loop's. */
  private static void check() throws Exception {
    String profile = profile(1, 20_000, "{\"seconds\": 25, \"rate\": 20000}");
    long sum = run(profile, 1, 0, Long.MAX_VALUE).getAccumulatorResult(FlinkFraud.SCORES);
    SyntheticLog log = new SyntheticLog(Profile.parse(profile));
    FraudLoop loop = new FraudLoop(LogSource.BATCH_MS, Weights.DEFAULT);
    byte[] bytes = new byte[Txn.BYTES];
    for (long offset = 0; offset < log.endOffset(0); offset++) {
      log.read(0, offset, 1, bytes, 0);
      long batch = log.logTimeMicros(0, offset) / 1000 / LogSource.BATCH_MS;
      if (loop.next(batch, 0, offset, Txn.at(bytes, 0)) instanceof FraudRow.Decision row) {
        sum -= row.txnId() * row.score();
      }
    }
    if (sum != 0) {
      throw new IllegalStateException("the scores differ from the plain loop's");
    }
  }

  private static void time(long cards, int warmUpSeconds, int seconds) throws Exception {
    String phases = "{\"preload\": true, \"rate\": 4e6}, {\"seconds\": 100000, \"rate\": 8e6}";
    long fromMs = System.currentTimeMillis() + 1000L * warmUpSeconds;
    String profile = profile(FlinkNodes.CORES, cards, phases);
    JobExecutionResult result = run(profile, FlinkNodes.CORES, fromMs, fromMs + 1000L * seconds);
    long timed = result.getAccumulatorResult(FlinkFraud.TIMED);
    System.out.printf(
        "flink: %.2f M records/s, over %d s; the small job's scores equal the plain loop's%n",
        timed / 1e6 / seconds, seconds);
  }

  private static String profile(int partitions, long cards, String phases) {
    return "{\"seed\": %d, \"partitions\": %d, \"cards\": %d, \"merchants\": %d, \"phases\": [%s]}"
        .formatted(ThreadLocalRandom.current().nextInt(), partitions, cards, cards / 100, phases);
  }

  private static JobExecutionResult run(String profile, int slots, long fromMs, long untilMs)
      throws Exception {
    StreamExecutionEnvironment flink =
        StreamExecutionEnvironment.createRemoteEnvironment(
            FlinkNodes.HOST, FlinkNodes.REST_PORT, FlinkNodes.settings());
    flink.setParallelism(slots);
    FlinkFraud.define(flink, profile, fromMs, untilMs);
    return flink.execute();
  }
}
