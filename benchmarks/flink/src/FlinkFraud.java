import org.apache.flink.api.common.accumulators.LongCounter;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;

/** The fraud job on Flink. Unlike Takt's, it forgets no key, and makes no rows and no digests. */
final class FlinkFraud {
  /** Accumulators: the sum of each score times its id, and the records of the timed span. */
  static final String SCORES = "scores";

  static final String TIMED = "timed";

  private FlinkFraud() {}

  static void define(StreamExecutionEnvironment flink, String profile, long fromMs, long untilMs) {
    flink
        .addSource(new LogSource(profile, untilMs), new Event.Type())
        .keyBy(event -> event.card, Types.LONG)
        .map(new ByCard(), new Event.Type())
        .keyBy(event -> event.merchant, Types.LONG)
        .flatMap(new ByMerchant(fromMs, untilMs), Types.VOID);
  }

  private static ValueState<long[]> longs(RuntimeContext context) {
    return context.getState(
        new ValueStateDescriptor<>("row", PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO));
  }

  private static int clamp(long value, int max) {
    return (int) Math.max(0, Math.min(max, value));
  }

  private static final class ByCard extends RichMapFunction<Event, Event> {
    /** The count of earlier transactions, above ten bits of the last one's country. */
    private static final int SEEN = 0;

    private static final int MERCHANT = 1;
    private static final int AVERAGE = 2;

    /** The last four times, newest first. */
    private static final int RECENT = 3;

    private transient ValueState<long[]> state;

    @Override
    public void open(OpenContext context) {
      state = longs(getRuntimeContext());
    }

    @Override
    public Event map(Event txn) throws Exception {
      long[] stored = state.value();
      boolean known = stored != null;
      long[] row = known ? stored : new long[RECENT + 4];
      long seen = row[SEEN] >> 10;
      int velocity = 0;
      for (int i = 0; i < Math.min(4, seen); i++) {
        velocity += Math.abs(txn.timeMs - row[RECENT + i]) < 60_000 ? 1 : 0;
      }
      int spike = known ? clamp(txn.cents * 10 / row[AVERAGE], 100) : 10;
      boolean moved = known && txn.country != (row[SEEN] & 1023);
      int travel = moved && Math.abs(txn.timeMs - row[RECENT]) < 3_600_000 ? 1 : 0;
      int repeat = known && txn.merchant == row[MERCHANT] ? 1 : 0;
      int online = txn.channel == 2 ? 1 : 0;
      int mcc = txn.mcc == 4829 || txn.mcc == 5967 || txn.mcc == 6051 || txn.mcc == 7995 ? 1 : 0;

      row[SEEN] = (seen + 1) << 10 | txn.country;
      row[MERCHANT] = txn.merchant;
      row[AVERAGE] = known ? (row[AVERAGE] * 7 + txn.cents) / 8 : txn.cents;
      for (int i = 3; i > 0; i--) {
        row[RECENT + i] = row[RECENT + i - 1];
      }
      row[RECENT] = txn.timeMs;
      state.update(row);

      int risk = 60 * velocity + 4 * spike + 300 * travel + 50 * online + 120 * mcc - 40 * repeat;
      txn.cardRisk = (short) clamp(risk, 1000);
      txn.weighted = 20_000 + 55_000 * velocity + 3_500 * spike + 280_000 * travel;
      txn.weighted += 45_000 * online + 110_000 * mcc - 35_000 * repeat;
      txn.hasCardSignals = true;
      return txn;
    }
  }

  private static final class ByMerchant extends RichFlatMapFunction<Event, Void> {
    private static final int WINDOW = 0;
    private static final int COUNT = 1;
    private static final int RISKY = 2;
    private static final int LAST_COUNT = 3;
    private static final int LAST_RISKY = 4;
    private static final int RECORDS_A_LOOK = 1024;

    private final long fromMs;
    private final long untilMs;
    private transient ValueState<long[]> state;
    private transient LongCounter scores;
    private transient LongCounter timed;
    private long records;

    ByMerchant(long fromMs, long untilMs) {
      this.fromMs = fromMs;
      this.untilMs = untilMs;
    }

    @Override
    public void open(OpenContext context) {
      state = longs(getRuntimeContext());
      scores = getRuntimeContext().getLongCounter(SCORES);
      timed = getRuntimeContext().getLongCounter(TIMED);
    }

    @Override
    public void flatMap(Event txn, Collector<Void> none) throws Exception {
      long[] stored = state.value();
      long[] row = stored != null ? stored : new long[LAST_RISKY + 1];
      long window = txn.batch * LogSource.BATCH_MS / 10_000;
      if (window > row[WINDOW]) {
        boolean isNext = window == row[WINDOW] + 1;
        row[LAST_COUNT] = isNext ? row[COUNT] : 0;
        row[LAST_RISKY] = isNext ? row[RISKY] : 0;
        row[WINDOW] = window;
        row[COUNT] = 0;
        row[RISKY] = 0;
      }
      row[COUNT]++;
      row[RISKY] += txn.cardRisk >= 500 ? 1 : 0;
      state.update(row);

      long riskyShare = (row[RISKY] + row[LAST_RISKY]) * 1000 / (row[COUNT] + row[LAST_COUNT] + 20);
      long surge = clamp(row[COUNT] * 10 / (row[LAST_COUNT] + 10), 100);
      scores.add(txn.txnId * clamp((txn.weighted + 400 * riskyShare + 900 * surge) / 1000, 1000));
      if (++records % RECORDS_A_LOOK == 0) {
        long nowMs = System.currentTimeMillis();
        timed.add(nowMs >= fromMs && nowMs < untilMs ? RECORDS_A_LOOK : 0L);
      }
    }
  }
}
