package takt.sim.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.api.KeyContext;
import takt.api.KeyedStream.Handler;
import takt.api.Parameter;
import takt.api.RejectedException;
import takt.api.State;
import takt.api.Timer;
import takt.sim.workload.Timed.Item;

/** Runs the timer functions of {@link Timed} on one sorted set, with no part of the runtime. */
final class PlainAlarms {
  /** An item with the partition and offset that a reader sees. */
  record Made(long partition, long offset, Item item) {}

  private record Alarm(Timer.Kind kind, long timeMs, long key) {}

  private static final Comparator<Alarm> ORDER =
      Comparator.comparing(Alarm::kind)
          .thenComparingLong(Alarm::timeMs)
          .thenComparingLong(Alarm::key);

  private final Map<Long, @Nullable Long> states = new HashMap<>();
  private final TreeSet<Alarm> alarms = new TreeSet<>(ORDER);

  /** One batch's share of the work. */
  final class Round {
    final List<Made> made = new ArrayList<>();
    final List<Row> rejects = new ArrayList<>();
    private final long batch;
    private final long clockMs;
    private final long watermarkMs;

    Round(long batch, long clockMs, long watermarkMs) {
      this.batch = batch;
      this.clockMs = clockMs;
      this.watermarkMs = watermarkMs;
    }

    void take(Made input) {
      new Call(this, input.item.key(), input.partition, input.offset)
          .run(Timed::onItem, input.item);
    }

    /** Goes through the timers once, in order, so one that is set behind its setter waits. */
    void fire() {
      Alarm next = alarms.isEmpty() ? null : alarms.first();
      while (next != null) {
        Alarm alarm = next;
        boolean onClock = alarm.kind == Timer.Kind.CLOCK && watermarkMs != Long.MAX_VALUE;
        if (alarm.timeMs <= (onClock ? clockMs : watermarkMs)) {
          alarms.remove(alarm);
          new Call(this, alarm.key, -1, alarm.timeMs)
              .run(Timed::onTimer, new Timer(alarm.kind, alarm.timeMs));
        }
        next = alarms.higher(alarm);
      }
    }
  }

  /** Holds back a function's effects until it has returned. */
  private final class Call implements State<Long>, KeyContext<Long, Item> {
    private final Round in;
    private final long key;
    private final long partition;
    private final long offset;
    private final List<Runnable> effects = new ArrayList<>();
    private @Nullable Long state;

    Call(Round in, long key, long partition, long offset) {
      this.in = in;
      this.key = key;
      this.partition = partition;
      this.offset = offset;
      state = states.get(key);
    }

    <E> void run(Handler<Long, E, Long, Item> function, E event) {
      try {
        function.apply(event, this, this);
      } catch (RejectedException poison) {
        in.rejects.add(Row.reject(in.batch, partition, offset));
        return;
      }
      states.put(key, state);
      effects.forEach(Runnable::run);
    }

    @Override
    public @Nullable Long get() {
      return state;
    }

    @Override
    public Long orElse(Long fallback) {
      return state == null ? fallback : state;
    }

    @Override
    public void set(Long value) {
      state = value;
    }

    @Override
    public void set(Timer timer) {
      effects.add(() -> alarms.add(new Alarm(timer.kind(), timer.timeMs(), key)));
    }

    @Override
    public void clear() {
      state = null;
    }

    @Override
    public void cancel(Timer timer) {
      effects.add(() -> alarms.remove(new Alarm(timer.kind(), timer.timeMs(), key)));
    }

    @Override
    public void emit(Item result) {
      effects.add(() -> in.made.add(new Made(partition, offset, result)));
    }

    @Override
    public Long key() {
      return key;
    }

    @Override
    public long watermarkMs() {
      return in.watermarkMs;
    }

    @Override
    public boolean inputEnded() {
      return in.watermarkMs == Long.MAX_VALUE;
    }

    @Override
    public long batch() {
      return in.batch;
    }

    @Override
    public long clockMs() {
      return in.clockMs;
    }

    @Override
    public int partition() {
      return (int) partition;
    }

    @Override
    public long offset() {
      return offset;
    }

    @Override
    public <P> P get(Parameter<P> parameter) {
      throw new AssertionError("the job has no parameter");
    }
  }
}
