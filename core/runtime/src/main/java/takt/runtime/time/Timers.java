package takt.runtime.time;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.Timer;
import takt.runtime.JobFailedException;
import takt.runtime.Step;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Edge;
import takt.runtime.state.KeyList;
import takt.runtime.state.Prefetcher;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;

/**
 * One operator's timers on one lane. A timer is an entry of a store, whose value counts the timers
 * that led to it since the input ended.
 *
 * <p>Keys cannot see each other, so timers fire one key group at a time and no list of all that are
 * due is ever made. {@link FiringOrigins} puts what they emit in order.
 */
public final class Timers {
  public static final Type VALUE = new Type.Boxed(Type.Primitive.LONG);
  private static final Timer.Kind[] KINDS = Timer.Kind.values();
  private static final int MAX_CHAIN_AT_END = 10_000;
  private static final long CANCELLED = -1;

  /** Calls the user's function. */
  interface Callback {
    void fire(Timer timer, Words key);

    /** Brings the state of keys whose timers are about to fire into the cache. */
    void fetch(KeyList keys);
  }

  private final Stage stage;
  private final String name;
  private final boolean hasWatermarks;
  private final FiringOrigins origins;
  private final StoreCursor[] stores = new StoreCursor[KINDS.length];

  /** The current call's changes: for each its kind, its time and its value. */
  private final Words requests = new Words();

  /** Changes to moments that have had their turn. See {@link #putOff}. */
  private final Words postponed = new Words();

  /** Changes that no firing can see yet. They wait, so that their entries are fetched together. */
  private final Words gathered = new Words();

  private int gatheredCount;

  /** For each kind of timer, the time up to which it is firing. */
  private final long[] firingByMs = new long[KINDS.length];

  private final Words timedKey = new Words();
  private final Words value = new Words(new long[1], 0, 1);
  private EventTime time = new EventTime(EventTime.NONE, EventTime.NONE);
  private @Nullable Timer firing;
  private long chain;
  private long nextBatch;

  /** For each kind of timer. */
  private final long[] firstDueMs = new long[KINDS.length];

  /**
   * @param shapes one for each kind of timer
   */
  public Timers(
      Stage stage,
      String name,
      Edge edge,
      List<StoreShape> shapes,
      Type key,
      boolean hasWatermarks) {
    this.stage = stage;
    this.name = name;
    this.hasWatermarks = hasWatermarks;
    origins = new FiringOrigins(stage, edge);
    stage.addPartial(
        () ->
            EventTime.partialOfDue(
                stage.frame.step(), firstDueMs[Timer.Kind.EVENT_TIME.ordinal()]));
    for (int kind = 0; kind < KINDS.length; kind++) {
      stores[kind] = StoreCursor.byKeyAndTime(stage.state(), shapes.get(kind), key, VALUE);
    }
  }

  void begin() {
    time = EventTime.of(stage.frame.step());
    firing = null;
    chain = 0;
    requests.clear();
    postponed.clear();
    gathered.clear();
    gatheredCount = 0;
    for (StoreCursor store : stores) {
      store.begin(stage.frame.step());
    }
  }

  EventTime time() {
    return time;
  }

  /** Notes a change, which counts once it is {@linkplain #keep kept}. */
  void request(Timer timer, boolean set) {
    if (timer.kind() == Timer.Kind.EVENT_TIME && !hasWatermarks) {
      throw new JobFailedException(
          "Step '" + name + "' uses a timer on event time, which needs Stream.watermarks");
    }
    if (set) {
      origins.expect();
    }
    requests.add(timer.kind().ordinal());
    requests.add(timer.timeMs());
    requests.add(set ? chain : CANCELLED);
  }

  void takeBack() {
    requests.clear();
  }

  /** Makes the changes that were requested for this key. */
  void keep(long[] key, int at, int words) {
    while (requests.at < requests.size) {
      int kind = (int) requests.next();
      long timeMs = requests.next();
      if (firing == null || timeMs > firingByMs[kind]) {
        stores[kind].expect(putOff(gathered, kind, new Words(key, at, at + words), timeMs));
        if (++gatheredCount == Prefetcher.ENTRY_BLOCK) {
          makeGathered();
        }
      } else if (firing.kind().ordinal() == kind && timeMs <= firing.timeMs()) {
        putOff(postponed, kind, new Words(key, at, at + words), timeMs);
      } else {
        timedKey.setTo(new Words(key, at, at + words), timeMs);
        change(stores[kind], timedKey, requests.next());
      }
    }
    requests.clear();
  }

  /** Appends the request's kind, value and size, and then its key and time, which it returns. */
  private Words putOff(Words changes, int kind, Words key, long timeMs) {
    int words = key.size - key.at;
    int start = changes.extend(4 + words) + 3;
    long[] array = changes.array;
    array[start - 3] = kind;
    array[start - 2] = requests.next();
    array[start - 1] = words + 1L;
    System.arraycopy(key.array, key.at, array, start, words);
    array[start + words] = timeMs;
    return new Words(array, start, changes.size);
  }

  private void makeGathered() {
    for (StoreCursor store : stores) {
      store.fetchExpected();
    }
    make(gathered);
    gatheredCount = 0;
  }

  private void make(Words changes) {
    while (changes.at < changes.size) {
      StoreCursor store = stores[(int) changes.next()];
      long to = changes.next();
      int start = changes.take((int) changes.next());
      change(store, new Words(changes.array, start, changes.at), to);
    }
    changes.clear();
  }

  private void change(StoreCursor store, Words key, long to) {
    store.seek(key);
    if (to == CANCELLED) {
      store.clear();
    } else if (to > MAX_CHAIN_AT_END) {
      throw new JobFailedException(
          "The timers of step '%s' have set one another %d times since the input ended; do not set a repeating timer when inputEnded() is true"
              .formatted(name, MAX_CHAIN_AT_END));
    } else if (store.value() == null) {
      value.array[0] = to;
      store.set(value);
    }
  }

  /** Ends the batch. */
  void fireDue(Callback callback) {
    Step step = stage.frame.step();
    makeGathered();
    for (int kind = 0; kind < KINDS.length; kind++) {
      firingByMs[kind] = EventTime.nowMs(KINDS[kind], step);
      stores[kind].fetchDueBy(firingByMs[kind], callback::fetch);
    }
    Arrays.fill(firstDueMs, Long.MAX_VALUE);
    BitSet groups = stage.state().groups();
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      stage.state().maybeMakeRoom();
      int round = 0;
      int fired;
      do {
        fired = fire(group, Timer.Kind.EVENT_TIME, round, callback);
        fired += fire(group, Timer.Kind.CLOCK, round++, callback);
        stage.charge(group, fired);
      } while (fired > 0 && time.inputEnded());
    }
    makeGathered();
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      stage.state().maybeMakeRoom();
      for (int kind = 0; kind < KINDS.length; kind++) {
        if (stores[kind].seekFirstDue(group)) {
          firstDueMs[kind] = Math.min(firstDueMs[kind], stores[kind].dueMs());
        }
      }
    }
    nextBatch = Long.MAX_VALUE;
    for (Timer.Kind kind : KINDS) {
      nextBatch =
          Math.min(nextBatch, EventTime.firingBatch(kind, step, firstDueMs[kind.ordinal()]));
      stage.addWork(stores[kind.ordinal()].digest());
    }
  }

  private int fire(int group, Timer.Kind kind, int round, Callback callback) {
    StoreCursor store = stores[kind.ordinal()];
    long nowMs = firingByMs[kind.ordinal()];
    int fired = 0;
    for (; store.seekFirstDue(group) && store.dueMs() <= nowMs; fired++) {
      Timer timer = new Timer(kind, store.dueMs());
      Words key = store.key();
      key.size--;
      chain = time.inputEnded() ? requireNonNull(store.value()).next() + 1 : 0;
      firing = timer;
      store.clear();
      origins.enter(round, kind, timer.timeMs(), key);
      stage.frame.extendPath(round);
      callback.fire(timer, key);
    }
    make(postponed);
    return fired;
  }

  long nextBatch() {
    return nextBatch;
  }
}
