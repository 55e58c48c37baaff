package takt.sim.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import takt.api.Job;
import takt.api.Pipeline;
import takt.api.StateSpec;
import takt.sim.workload.Row;
import takt.sim.workload.Workload;
import takt.sim.workload.Workload.Input;

/**
 * One of two releases of a job. Both have a state "sums", in which they keep different numbers, and
 * only the second has "history". So each row shows whose code and whose state made it.
 *
 * @param second the first batch that the second release runs, in a job that began with the first
 */
record Release(int number, LongSupplier second) implements Workload {
  static final Release SECOND = new Release(2, () -> 0);
  private static final long KEYS = 300;
  private static final long BUCKETS = 11;

  public record Key(long value) {}

  public record Scored(long key, long score) {}

  public record Out(long score, long history) {}

  static final Job JOB =
      (pipeline, options) -> define(pipeline, options.integer("release", 1, 1, 2));

  private static void define(Pipeline pipeline, int release) {
    takt.api.Parameter<Long> factor = pipeline.parameter("factor", Long.class, 1L, value -> {});
    takt.api.Stream<Scored> scored =
        pipeline
            .source(Key.class)
            .keyBy(key -> Math.floorMod(key.value(), KEYS))
            .map(
                StateSpec.of("sums", Long.class),
                Scored.class,
                (key, sum, context) -> {
                  sum.set(sum.orElse(0L) + release * context.get(factor));
                  return new Scored(Math.floorMod(key.value(), KEYS), sum.get());
                });
    if (release == 1) {
      scored.map(Out.class, one -> new Out(one.score(), 0)).outputWithOrigin("out");
    } else {
      scored
          .keyBy(one -> one.key() % BUCKETS)
          .map(
              StateSpec.of("history", Long.class),
              Out.class,
              (one, hash, context) -> {
                hash.set(31 * hash.orElse(0L) + one.score());
                return new Out(one.score(), hash.get());
              })
          .outputWithOrigin("out");
    }
  }

  @Override
  public Job job() {
    return JOB;
  }

  @Override
  public Map<String, String> options() {
    return Map.of("release", Integer.toString(number));
  }

  @Override
  public Record decode(long bits) {
    return new Key(bits);
  }

  @Override
  public Optional<Map.Entry<String, String>> someParameter(RandomGenerator random) {
    return Optional.of(Map.entry("factor", Integer.toString(random.nextInt(1, 1000))));
  }

  /** Runs both releases over all input, and gives the rows of the one whose turn it is. */
  @Override
  public PlainLoop newLoop(long intervalMs) {
    Map<Long, Long> sums = new HashMap<>();
    Map<Long, Long> hashes = new HashMap<>();
    return (batch, records, parameters) -> {
      long factor = Long.parseLong(parameters.getOrDefault("factor", "1").strip());
      boolean isSecond = batch >= second.getAsLong();
      List<Row> rows = new ArrayList<>();
      for (Input in : records) {
        long key = Math.floorMod(in.bits(), KEYS);
        long sum = sums.merge(key, factor, Long::sum);
        long hash = 31 * hashes.getOrDefault(key % BUCKETS, 0L) + 2 * sum;
        hashes.put(key % BUCKETS, hash);
        rows.add(
            Row.of(
                "out",
                batch,
                (long) in.partition(),
                in.offset(),
                isSecond ? 2 * sum : sum,
                isSecond ? hash : 0L));
      }
      return rows;
    };
  }
}
