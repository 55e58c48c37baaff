package takt.sim.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import takt.api.Job;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.Tally;

/**
 * Two scans in the last stage, after a fold. They have the same few keys, and one sees so few
 * records that a batch often splits a key only in the other. It has expiry, and rejects both before
 * and after the merge.
 */
public record LastScans() implements Workload, Job {
  private static final long EXPIRY_MS = 250;

  public record Draw(long bits) {
    long card() {
      return bits & 31;
    }
  }

  public record Folded(long hash) {
    /** Each key has half as many records as the one before. */
    long key() {
      return Long.numberOfLeadingZeros(hash);
    }

    boolean isRare() {
      return hash % 7 == 0;
    }
  }

  public record Sum(long sum) {}

  @Override
  public Job job() {
    return this;
  }

  @Override
  public void define(Pipeline pipeline, Options options) {
    Stream<Folded> folded =
        pipeline
            .source(Draw.class)
            .keyBy(Draw::card)
            .map(
                StateSpec.of("folds", Long.class),
                Folded.class,
                (draw, state, context) -> {
                  state.set(state.orElse(0L) * 31 + draw.bits());
                  return new Folded(state.orElse(0L));
                });
    folded
        .filter(each -> !each.isRare())
        .keyBy(Folded::key)
        .scan(
            StateSpec.of("usual", Long.class).expiringAfter(Duration.ofMillis(EXPIRY_MS)),
            new Tally<Folded, Long>(0L, (each, context) -> unlessPoison(each.hash()), Long::sum),
            Sum.class,
            (each, sum) -> new Sum(unlessPoison(sum)))
        .outputWithOrigin("usual");
    folded
        .filter(Folded::isRare)
        .keyBy(Folded::key)
        .scan(
            StateSpec.of("rare", Long.class),
            new Tally<Folded, Long>(0L, (each, context) -> each.hash(), Long::sum),
            Sum.class,
            (each, sum) -> new Sum(sum))
        .outputWithOrigin("rare");
  }

  @Override
  public Draw decode(long bits) {
    return new Draw(bits);
  }

  @Override
  public PlainLoop newLoop(long intervalMs) {
    return new Loop(intervalMs);
  }

  private static boolean isPoison(long number) {
    return number % 29 == 0;
  }

  private static long unlessPoison(long number) {
    if (isPoison(number)) {
      throw new RejectedException("poison");
    }
    return number;
  }

  private record Stamped(long sum, long setAtMs) {}

  private static final class Loop implements PlainLoop {
    private final long intervalMs;
    private final Map<Long, Long> folds = new HashMap<>();
    private final Map<Long, Stamped> usual = new HashMap<>();
    private final Map<Long, Long> rare = new HashMap<>();

    Loop(long intervalMs) {
      this.intervalMs = intervalMs;
    }

    @Override
    public List<Row> run(long batch, List<Input> records, Map<String, String> parameters) {
      List<Row> rows = new ArrayList<>();
      for (Input record : records) {
        long partition = record.partition();
        Draw draw = new Draw(record.bits());
        Folded each = new Folded(folds.merge(draw.card(), draw.bits(), (a, b) -> a * 31 + b));
        if (each.isRare()) {
          long ofRare = rare.merge(each.key(), each.hash(), Long::sum);
          rows.add(Row.of("rare", batch, partition, record.offset(), ofRare));
          continue;
        }
        long sum = isPoison(each.hash()) ? 0 : count(each, batch * intervalMs);
        rows.add(
            isPoison(sum)
                ? Row.reject(batch, partition, record.offset())
                : Row.of("usual", batch, partition, record.offset(), sum));
      }
      return rows;
    }

    private long count(Folded each, long clockMs) {
      Stamped before = usual.get(each.key());
      long start = before != null && clockMs - before.setAtMs() < EXPIRY_MS ? before.sum() : 0;
      usual.put(each.key(), new Stamped(start + each.hash(), clockMs));
      return start + each.hash();
    }
  }
}
