package takt.sim.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import takt.sim.workload.PlainAlarms.Made;
import takt.sim.workload.Timed.Item;
import takt.sim.workload.Workload.Input;

/** The plain loop of {@link Timed}. */
final class TimedLoop implements Workload.PlainLoop {
  /** After so long without input, every partition is idle and every timer on the clock is gone. */
  private static final long SETTLING_BATCHES = 1_000;

  private static final Comparator<Row> BY_END_AND_KEY =
      Comparator.comparing((Row session) -> (Long) session.values().get(2))
          .thenComparing(session -> encoded((String) session.values().get(0)), Arrays::compare);

  private final Timed job;
  private final long intervalMs;
  private final PlainWatermark watermark;
  private final PlainAlarms alarms = new PlainAlarms();
  private final PlainWindows tumbling =
      new PlainWindows(Timed.TUMBLE_MS, Timed.TUMBLE_MS, TimedLoop::chain);
  private final PlainWindows coarse =
      new PlainWindows(Timed.COARSE_MS, Timed.COARSE_MS, TimedLoop::chain);
  private final PlainWindows counts =
      new PlainWindows(Timed.COARSE_MS, Timed.COARSE_MS, List::size);
  private final PlainWindows sliding =
      new PlainWindows(
          Timed.SLIDING_MS, Timed.SLIDE_MS, items -> items.stream().mapToLong(Item::value).sum());
  private final Map<Long, List<Long>> sessionTimes = new TreeMap<>();
  private final Map<Long, Long> sessionFloors = new HashMap<>();
  private final Map<Long, Long> buckets = new HashMap<>();
  private final long[] totals = new long[2];
  private long nextBatch;
  private long behind;
  private Map<Integer, Workload.Left> leftAfterNext = Map.of();

  TimedLoop(Timed job, long intervalMs) {
    this.job = job;
    this.intervalMs = intervalMs;
    watermark = new PlainWatermark(Timed.LAG_MS, job.idleMs(), intervalMs);
  }

  static Row lateRow(String window, long batch, long partition, long offset, Item item) {
    String json =
        "{\"key\":"
            + item.key()
            + ",\"time_ms\":"
            + item.timeMs()
            + ",\"value\":"
            + item.value()
            + "}";
    return Row.of(window + "-late", batch, partition, offset, item.timeMs(), json);
  }

  /** Runs the batches that were leapt over, from the first up to the end. */
  static void requireNoRows(long first, long end, LongFunction<List<Row>> runEmpty) {
    for (long leapt = first; leapt < Math.min(end, first + SETTLING_BATCHES); leapt++) {
      List<Row> missed = runEmpty.apply(leapt);
      if (!missed.isEmpty()) {
        throw new AssertionError("batch " + leapt + " was leapt over, and should give " + missed);
      }
    }
  }

  /** A key of Latin letters in the words by which it is sorted. */
  private static long[] encoded(String key) {
    int words = (Integer.BYTES + key.length() + 7) / 8;
    ByteBuffer bytes = ByteBuffer.allocate(8 * words).order(ByteOrder.LITTLE_ENDIAN);
    bytes.putInt(2 * key.length()).put(key.getBytes(ISO_8859_1));
    long[] encoded = new long[words];
    bytes.clear().asLongBuffer().get(encoded);
    return encoded;
  }

  static long chain(List<Item> items) {
    return items.stream().mapToLong(Item::value).reduce(0, (hash, value) -> hash * 31 + value);
  }

  @Override
  public List<Row> run(long batch, List<Input> records, Map<String, String> parameters) {
    requireNoRows(nextBatch, batch, leapt -> new Batch(leapt).run(List.of()));
    nextBatch = batch + 1;
    watermark.left = leftAfterNext;
    behind =
        records.stream()
            .map(input -> Timed.item(job.decode(input.bits()), batch * intervalMs))
            .filter(item -> item.timeMs() < watermark.closedMs)
            .count();
    return new Batch(batch).run(records);
  }

  @Override
  public long behindForTimers() {
    return behind;
  }

  @Override
  public void expect(long originMs, Map<Integer, Workload.Left> partitions) {
    watermark.originMs = originMs;
    leftAfterNext = partitions;
  }

  @Override
  public void endInput() {
    watermark.nowMs = Long.MAX_VALUE;
  }

  @Override
  public boolean owesBatch() {
    return watermark.nowMs == Long.MAX_VALUE && watermark.closedMs != Long.MAX_VALUE;
  }

  private final class Batch {
    private final long batch;
    private final long clockMs;
    private final List<Row> rows = new ArrayList<>();
    private final List<Row> sessions = new ArrayList<>();
    private final List<Made> slowWorkers = new ArrayList<>();
    private final Set<Integer> touchedTotals = new TreeSet<>();

    Batch(long batch) {
      this.batch = batch;
      clockMs = batch * intervalMs;
    }

    List<Row> run(List<Input> records) {
      PlainAlarms.Round ringing = alarms.new Round(batch, clockMs, watermark.nowMs);
      Map<Integer, List<Long>> times = new TreeMap<>();
      for (Input record : records) {
        Item item = Timed.item(job.decode(record.bits()), clockMs);
        Made input = new Made(record.partition(), record.offset(), item);
        times.computeIfAbsent(record.partition(), p -> new ArrayList<>()).add(item.timeMs());
        addToWindows(input);
        if (Timed.isPassedOn(item)) {
          ringing.made.add(input);
        } else {
          ringing.take(input);
        }
      }
      slowWorkers.forEach(this::addStraggler);
      ringing.made.forEach(made -> fold(made, 31));
      ringing.made.clear();
      for (Item item : tumbling.close(watermark.nowMs)) {
        fold(new Made(-1, item.timeMs() + 1, item), 31);
        coarse.add(Timed.bucket(item), item.timeMs(), item, Long.MIN_VALUE);
      }
      sliding
          .close(watermark.nowMs)
          .forEach(item -> fold(new Made(-1, item.timeMs() + 1, item), 37));
      ringing.fire();
      ringing.made.forEach(made -> fold(made, 31));
      rows.addAll(ringing.rejects);
      sessionTimes.forEach(this::closeSessions);
      sessions.stream().sorted(BY_END_AND_KEY).forEach(rows::add);
      sessionTimes.values().removeIf(List::isEmpty);
      sessionFloors
          .entrySet()
          .removeIf(
              floor ->
                  !sessionTimes.containsKey(floor.getKey())
                      && floor.getValue() + Timed.GAP_MS <= watermark.nowMs);
      write("coarse", coarse.close(watermark.nowMs));
      write("counts", counts.close(watermark.nowMs == Long.MAX_VALUE ? Long.MAX_VALUE : clockMs));
      write("totals", touchedTotals.stream().map(key -> new Item(key, 0, totals[key])).toList());
      watermark.endBatch(clockMs, times);
      return rows;
    }

    private void addToWindows(Made input) {
      Item item = input.item();
      if (!tumbling.add(item.key(), item.timeMs(), item, watermark.closedMs)) {
        late("tumbling", input);
      }
      if (!sliding.add(item.key(), item.timeMs(), item, watermark.closedMs)) {
        late("sliding", input);
      }
      if (item.timeMs() < watermark.closedMs) {
        slowWorkers.add(input);
      } else {
        addToSessions(item);
      }
    }

    private void addStraggler(Made input) {
      Item item = input.item();
      long endMs = item.timeMs() + Timed.GAP_MS;
      boolean open =
          endMs > watermark.closedMs
              || sessionTimes.getOrDefault(item.key(), List.of()).stream().anyMatch(t -> t < endMs);
      if (open && item.timeMs() >= floorMs(item.key())) {
        addToSessions(item);
      } else {
        late("sessions", input);
      }
    }

    /** The end of the key's last closed session, or the latest that a forgotten one can have. */
    private long floorMs(long key) {
      long forgottenMs = Math.max(watermark.closedMs, Long.MIN_VALUE / 2) - Timed.GAP_MS;
      return sessionFloors.getOrDefault(key, forgottenMs);
    }

    private void addToSessions(Item item) {
      sessionFloors.put(item.key(), floorMs(item.key()));
      sessionTimes.computeIfAbsent(item.key(), key -> new ArrayList<>()).add(item.timeMs());
    }

    private void late(String window, Made input) {
      rows.add(lateRow(window, batch, input.partition(), input.offset(), input.item()));
    }

    private void closeSessions(long key, List<Long> times) {
      times.sort(null);
      while (!times.isEmpty()) {
        int count = 1;
        while (count < times.size() && times.get(count) - times.get(count - 1) < Timed.GAP_MS) {
          count++;
        }
        long endMs = times.get(count - 1) + Timed.GAP_MS;
        if (endMs > watermark.nowMs) {
          return;
        }
        sessions.add(Row.of("sessions", "k" + key, times.get(0), endMs, (long) count));
        sessionFloors.put(key, endMs);
        times.subList(0, count).clear();
      }
    }

    private void fold(Made made, long factor) {
      Item item = made.item();
      long bucket = Timed.bucket(item);
      long hash = buckets.getOrDefault(bucket, 0L) * factor + item.value();
      buckets.put(bucket, hash);
      rows.add(
          Row.of("folded", batch, made.partition(), made.offset(), bucket, item.timeMs(), hash));
      counts.add(bucket, clockMs, item, Long.MIN_VALUE);
      totals[(int) bucket % 2] += hash;
      touchedTotals.add((int) bucket % 2);
    }

    private void write(String output, List<Item> items) {
      items.forEach(item -> rows.add(Row.of(output, item.key(), item.timeMs(), item.value())));
    }
  }
}
