package takt.sim.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import takt.api.Job;
import takt.jobs.FraudJob;
import takt.reference.FraudLoop;
import takt.reference.FraudRow.Decision;
import takt.reference.Txn;
import takt.reference.Weights;

/** The fraud job, held to the reference loop. */
public record Fraud(int cards) implements Workload {
  @Override
  public Job job() {
    return new FraudJob();
  }

  @Override
  public Record decode(long bits) {
    return Payments.decode(bits, cards);
  }

  @Override
  public Optional<Map.Entry<String, String>> someParameter(RandomGenerator random) {
    return Optional.of(
        Map.entry(FraudJob.WEIGHTS, Arrays.toString(random.longs(9, 0, 5_000).toArray())));
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return newLoop(intervalMs, bits -> Payments.plain(bits, cards));
  }

  static PlainLoop newLoop(long intervalMs, LongFunction<Txn> decode) {
    FraudLoop loop = new FraudLoop(intervalMs, Weights.DEFAULT);
    return (batch, records, parameters) -> {
      String json = parameters.get(FraudJob.WEIGHTS);
      if (json != null) {
        String[] weights = json.substring(1, json.length() - 1).split(", ", -1);
        loop.use(
            Weights.DEFAULT.changedFrom(
                batch,
                Arrays.stream(weights).map(String::strip).mapToLong(Long::parseLong).toArray()));
      }
      List<Row> rows = new ArrayList<>();
      for (Input record : records) {
        long partition = record.partition();
        rows.add(
            loop.next(batch, record.partition(), record.offset(), decode.apply(record.bits()))
                    instanceof Decision made
                ? Row.of(
                    "decisions",
                    batch,
                    partition,
                    record.offset(),
                    made.txnId(),
                    (long) made.score(),
                    made.decision())
                : Row.reject(batch, partition, record.offset()));
      }
      return rows;
    };
  }
}
