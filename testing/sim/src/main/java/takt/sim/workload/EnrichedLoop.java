package takt.sim.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.sim.workload.Enriched.Rate;
import takt.sim.workload.Timed.Item;
import takt.sim.workload.Workload.Input;

/** The plain loop of {@link Enriched}. */
final class EnrichedLoop implements Workload.PlainLoop {
  private final Enriched job;
  private final long intervalMs;
  private final PlainWatermark watermark;
  private final PlainWindows sums =
      new PlainWindows(Timed.TUMBLE_MS, Timed.TUMBLE_MS, TimedLoop::chain);
  private final Map<Long, Rate> rates = new TreeMap<>();
  private final Map<Long, Long> folds = new HashMap<>();
  private final long[] ranks = new long[2];
  private Map<Integer, Workload.Left> leftAfterNext = Map.of();
  private long nextBatch;

  EnrichedLoop(Enriched job, long intervalMs) {
    this.job = job;
    this.intervalMs = intervalMs;
    watermark = new PlainWatermark(Timed.LAG_MS, job.idleMs(), intervalMs);
  }

  @Override
  public List<Row> run(long batch, List<Input> records, Map<String, String> parameters) {
    TimedLoop.requireNoRows(nextBatch, batch, leapt -> run(leapt, List.of()));
    nextBatch = batch + 1;
    watermark.left = leftAfterNext;
    return run(batch, records);
  }

  @Override
  public void expect(long originMs, Map<Integer, Workload.Left> partitions) {
    watermark.originMs = originMs;
    leftAfterNext = new TreeMap<>(partitions);
    leftAfterNext
        .keySet()
        .removeIf(p -> source(p) == Enriched.RATES || source(p) == Enriched.LIMITS);
  }

  @Override
  public void endInput() {
    watermark.nowMs = Long.MAX_VALUE;
  }

  @Override
  public boolean owesBatch() {
    return job.hasWatermarks()
        && watermark.nowMs == Long.MAX_VALUE
        && watermark.closedMs != Long.MAX_VALUE;
  }

  private static int source(int partition) {
    return partition / 10_000;
  }

  private List<Row> run(long batch, List<Input> records) {
    List<Row> rows = new ArrayList<>();
    Map<Integer, List<Long>> times = new TreeMap<>();
    for (Input input : records) {
      Rate rate = job.decodeRate(input.bits());
      Item item = Timed.item(job.decode(input.bits()), batch * intervalMs);
      int source = source(input.partition());
      if (source == Enriched.RATES) {
        rates.compute(rate.key(), (key, old) -> rate.removes() ? null : rate);
      } else if (source == Enriched.REFUNDS) {
        rows.add(row("priced", batch, input, Enriched.priced(item, rates.get(item.key()))));
      } else {
        long hash = folds.getOrDefault(item.key(), 0L) * 31 + item.value();
        folds.put(item.key(), hash);
        rows.add(row("folded", batch, input, hash));
      }
      if (source == Enriched.SALES) {
        long rank = ++ranks[(int) item.key() % 2];
        rows.add(row("ranked", batch, input, Enriched.hash(rank, rates.values())));
      }
      if (job.hasWatermarks() && (source == Enriched.SALES || source == Enriched.REFUNDS)) {
        times.computeIfAbsent(input.partition(), p -> new ArrayList<>()).add(item.timeMs());
        if (!sums.add(item.key(), item.timeMs(), item, watermark.closedMs)) {
          rows.add(TimedLoop.lateRow("sums", batch, input.partition(), input.offset(), item));
        }
      }
    }
    if (job.hasWatermarks()) {
      sums.close(watermark.nowMs)
          .forEach(sum -> rows.add(Row.of("sums", sum.key(), sum.timeMs(), sum.value())));
      watermark.firstDueMs = sums.firstEndMs();
      watermark.endBatch(batch * intervalMs, times);
    }
    return rows;
  }

  private static Row row(String output, long batch, Input input, long value) {
    return Row.of(output, batch, (long) input.partition(), input.offset(), value);
  }
}
