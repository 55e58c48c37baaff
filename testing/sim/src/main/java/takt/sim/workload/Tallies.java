package takt.sim.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import takt.api.Job;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;

/**
 * Two scans over few keys, so that they are split, and then a fold in which any record that a split
 * loses, repeats or misplaces changes all later output. It has string keys, a one-to-many step, a
 * state that grows, expiry, a parameter, and rejects both before and after the merge.
 *
 * @param tags how many different keys the first scan has
 */
public record Tallies(int tags) implements Workload, Job {
  private static final long EXPIRY_MS = 600;

  public record Draw(long bits) {}

  public record Tagged(String tag, long amount) {}

  /**
   * @param greatest in the order of strings
   */
  public record Total(long sum, String greatest) {
    static final Total NONE = new Total(0, "");

    static Total of(Tagged one, long factor) {
      return new Total(one.amount() * factor, Long.toString(one.amount() >>> (one.amount() & 63)));
    }

    Total plus(Total other) {
      boolean own = greatest.compareTo(other.greatest) > 0;
      return new Total(sum + other.sum, own ? greatest : other.greatest);
    }
  }

  public record Running(long sum, String greatest) {}

  public record Folded(long hash) {}

  @Override
  public Job job() {
    return this;
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    Parameter<Long> factor = pipeline.parameter("factor", Long.class, 31L);
    Stream<Running> running =
        pipeline
            .source(Draw.class)
            .<Tagged>flatMap(Tagged.class, (draw, out) -> tagged(draw.bits()).forEach(out::emit))
            .keyBy(String.class, Tagged::tag)
            .scan(
                StateSpec.of("tags", Total.class).expiringAfter(Duration.ofMillis(EXPIRY_MS)),
                new Tally<Tagged, Total>(
                    Total.NONE,
                    (one, context) ->
                        Total.of(unlessPoison(one, one.amount()), context.get(factor)),
                    Total::plus),
                Running.class,
                (one, total) ->
                    unlessPoison(new Running(total.sum(), total.greatest()), total.sum()));
    running.outputWithOrigin("running");
    running
        .keyBy(each -> each.sum() >>> 63)
        .scan(
            StateSpec.of("signs", Long.class),
            new Tally<Running, Long>(0L, (each, context) -> each.sum(), Long::sum),
            Folded.class,
            (each, sum) -> new Folded(sum))
        .keyBy(each -> each.hash() >>> 61)
        .map(
            StateSpec.of("folds", Long.class),
            Folded.class,
            (each, state, context) -> {
              state.set(state.orElse(0L) * 31 + each.hash());
              return new Folded(state.orElse(0L));
            })
        .outputWithOrigin("folded");
  }

  @Override
  public Draw decode(long bits) {
    return new Draw(bits);
  }

  @Override
  public Optional<Map.Entry<String, String>> someParameter(RandomGenerator random) {
    return Optional.of(Map.entry("factor", Long.toString(2 * random.nextLong(1000) + 1)));
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return new Loop(intervalMs);
  }

  private List<Tagged> tagged(long bits) {
    SplittableRandom random = new SplittableRandom(bits);
    List<Tagged> all = new ArrayList<>();
    for (int left = random.nextInt(5); left > 0; left--) {
      all.add(new Tagged("t" + random.nextInt(1 + random.nextInt(tags)), random.nextLong()));
    }
    return all;
  }

  private static boolean isPoison(long number) {
    return number % 29 == 0;
  }

  private static <T> T unlessPoison(T value, long number) {
    if (isPoison(number)) {
      throw new RejectedException("poison");
    }
    return value;
  }

  private record Stamped(Total total, long setAtMs) {}

  private final class Loop implements PlainLoop {
    private final long intervalMs;
    private final Map<String, Stamped> totals = new HashMap<>();
    private final long[] signs = new long[2];
    private final long[] folds = new long[8];

    Loop(long intervalMs) {
      this.intervalMs = intervalMs;
    }

    @Override
    public List<Row> run(long batch, List<Input> records, Map<String, String> parameters) {
      long factor = Long.parseLong(parameters.getOrDefault("factor", "31"));
      List<Row> rows = new ArrayList<>();
      for (Input record : records) {
        long partition = record.partition();
        for (Tagged one : tagged(record.bits())) {
          Total total =
              isPoison(one.amount()) ? Total.NONE : count(one, factor, batch * intervalMs);
          if (isPoison(total.sum())) {
            rows.add(Row.reject(batch, partition, record.offset()));
            continue;
          }
          rows.add(
              Row.of("running", batch, partition, record.offset(), total.sum(), total.greatest()));
          rows.add(Row.of("folded", batch, partition, record.offset(), fold(total.sum())));
        }
      }
      return rows;
    }

    private Total count(Tagged one, long factor, long clockMs) {
      Stamped before = totals.get(one.tag());
      Total start =
          before != null && clockMs - before.setAtMs() < EXPIRY_MS ? before.total() : Total.NONE;
      Total total = start.plus(Total.of(one, factor));
      totals.put(one.tag(), new Stamped(total, clockMs));
      return total;
    }

    private long fold(long sum) {
      int sign = (int) (sum >>> 63);
      signs[sign] += sum;
      int index = (int) (signs[sign] >>> 61);
      folds[index] = folds[index] * 31 + signs[sign];
      return folds[index];
    }
  }
}
