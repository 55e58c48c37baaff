package takt.runtime.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.StateSpec;
import takt.api.Timer;
import takt.api.Window;
import takt.api.Windows;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.aggregate.PaneSums.Place;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Tuple;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Addition;
import takt.runtime.exec.Stage;
import takt.runtime.exec.UserCode;
import takt.runtime.state.KeyList;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;

/**
 * Sliding windows whose cost for a record, and for a result, does not grow with their overlap.
 *
 * <p>A record is merged into one <em>pane</em>, with all others that have the same windows. When
 * the first of those ends, the pane joins its key's <em>queue</em>, and it leaves after the last.
 * Each pane in the queue's front holds the merge of itself and the rest of the front, and one more
 * value holds the merge of the back. So a result is one merge, and when the front is used up the
 * back becomes the front.
 *
 * <p>A record whose pane has joined the queue already goes into each of its open windows, as in
 * {@link SlidingWindows}.
 */
public final class PanedWindows extends SlidingWindows {
  /** Up to here, an entry for each window is cheaper. */
  private static final int MAX_PLAIN_OVERLAP = 3;

  /** How many panes are fetched for a queue that is about to be turned. */
  private static final int MAX_PANES_AHEAD = 64;

  /**
   * @param shapes of the waiting panes, the queues and the queued panes, and if there is a fourth,
   *     of the {@link PaneSums}
   */
  public record Layout(Tuple queue, Tuple queued, List<StoreShape> shapes) {
    public static Layout of(StoreShape windows, Aggregation aggregation, Semantics semantics) {
      Codec values = aggregation.codec();
      Tuple queue = new Tuple(List.of("next_end_ms", "first", "split", "end", "back"), values);
      Tuple queued = new Tuple(List.of("last_end_ms", "value"), values);
      List<StoreShape> shapes = new ArrayList<>();
      shapes.add(shape(windows, "/panes", values.type));
      shapes.add(shape(windows, "/queues", queue.type));
      shapes.add(shape(windows, "/queued", queued.type));
      if (Rule.PANES_KEEP_SUMS.holdsIn(semantics) && values.type.equals(PaneSums.COUNT)) {
        // Any aggregator of longs has it, so that an upgrade may change to or from a sum.
        shapes.add(PaneSums.shape(windows));
      }
      return new Layout(queue, queued, shapes);
    }

    private static StoreShape shape(StoreShape windows, String suffix, Type value) {
      return new StoreShape(
          windows.name() + suffix, windows.key(), Shapes.describe(value), StateSpec.NEVER);
    }
  }

  private final Layout layout;

  /** From a pane's first window's end to its last, or one slide more than that. */
  private final long spanMs;

  private final StoreCursor panes;
  private final StoreCursor queues;
  private final StoreCursor queued;
  private final @Nullable PaneSums sums;
  private final Words key = new Words();
  private final Words timedKey = new Words();
  private final Words encoded = new Words();

  // The store whose entry is due first, in which key group, and when.
  private StoreCursor due;
  private int dueGroup;
  private long leastMs;

  // The pane that was last asked for, and its times.
  private long lastPane;
  private long paneFromMs;
  private long paneToMs;

  // The current key's queue. Its front is the places from first to split, and its back the rest.
  private long nextEndMs;
  private long first;
  private long split;
  private long end;
  private @Nullable Object back;

  public PanedWindows(
      Stage stage,
      Aggregation aggregation,
      StoreShape shape,
      Results results,
      Timer.Kind kind,
      Windows.Sliding windows,
      Layout layout) {
    super(stage, aggregation, shape, results, kind, windows);
    this.layout = layout;
    spanMs = (windows.sizeMs() - 1) / windows.slideMs() * windows.slideMs();
    Type keys = aggregation.keyCodec().type;
    panes =
        StoreCursor.byKeyAndTime(
            stage.state(), layout.shapes.get(0), keys, aggregation.codec().type);
    queues = StoreCursor.dueByValue(stage.state(), layout.shapes.get(1), keys, layout.queue.type);
    queued =
        StoreCursor.byKeyAndNumber(stage.state(), layout.shapes.get(2), keys, layout.queued.type);
    PaneSums opened =
        layout.shapes.size() > 3 ? new PaneSums(stage.state(), layout.shapes.get(3), keys) : null;
    sums = Addition.isSum(aggregation.merge()) ? opened : null;
    due = panes;
  }

  public static boolean suits(Windows.Sliding windows) {
    return (windows.sizeMs() - 1) / windows.slideMs() >= MAX_PLAIN_OVERLAP;
  }

  @Override
  void begin() {
    super.begin();
    List.of(panes, queues, queued).forEach(cursor -> cursor.begin(stage.frame.step()));
    if (sums != null) {
      sums.begin(stage.frame.step(), stage.state().groups());
    }
  }

  @Override
  void fetchDueBy(long nowMs) {
    super.fetchDueBy(nowMs);
    dueGroup = -1;
    panes.fetchDueBy(nowMs, this::fetchToEnqueue);
    queues.fetchDueBy(nowMs, this::fetchToClose);
  }

  @Override
  void overflowed(Wraps.Wrap balance) {
    if (sums == null) {
      super.overflowed(balance);
      return;
    }
    int last = balance.key().length - 1;
    long slot = Place.values()[(int) balance.timeMs()].slot(balance.key()[last]);
    sums.addWraps(new Words(balance.key(), 0, last), slot, balance.count());
  }

  private @Nullable Object load(long slot, @Nullable Object stored) {
    return sums == null ? stored : sums.load(key, slot, stored);
  }

  private @Nullable Object save(long slot, @Nullable Object part) {
    return sums == null ? part : sums.save(key, slot, part);
  }

  /** Like {@link #load}, for a value that is being removed. */
  private @Nullable Object remove(long slot, @Nullable Object stored) {
    Object part = load(slot, stored);
    save(slot, null);
    return part;
  }

  @Override
  long digest() {
    return super.digest()
        + panes.digest()
        + queues.digest()
        + queued.digest()
        + (sums == null ? 0 : sums.store.digest());
  }

  /**
   * A pane is stored under its first window's end. If it has one window fewer than others, it is
   * stored 1 ms before.
   */
  private long paneOf(long timeMs) {
    if (timeMs < paneFromMs || timeMs >= paneToMs) {
      long firstEndMs = firstEndAfter(windows, timeMs);
      long lastEndMs = lastEndMs(windows, timeMs);
      long lastStartMs = lastEndMs - windows.sizeMs();
      paneFromMs = Math.max(firstEndMs - windows.slideMs(), lastStartMs);
      paneToMs = Math.min(firstEndMs, lastStartMs + windows.slideMs());
      lastPane = lastEndMs - firstEndMs == spanMs ? firstEndMs : firstEndMs - 1;
    }
    return lastPane;
  }

  @Override
  void expect(Words of, long firstMs) {
    panes.expect(of, paneOf(firstMs));
  }

  @Override
  void fetchExpected() {
    panes.fetchExpected();
  }

  private void fetchToEnqueue(KeyList keys) {
    queues.fetch(keys);
    for (int i = 0; i < keys.size(); i++) {
      loadPlaces(keys.get(i));
      queued.expect(keys.get(i), end);
    }
    queues.expectAgain();
    queued.fetchExpected();
  }

  private void fetchToClose(KeyList keys) {
    for (int i = 0; i < keys.size(); i++) {
      loadPlaces(keys.get(i));
      long beyond = Math.min(end, first + (first == split ? MAX_PANES_AHEAD : 2));
      for (long place = first; place < beyond; place++) {
        queued.expect(keys.get(i), place);
      }
    }
    queued.fetchExpected();
  }

  @Override
  void add(Words of, long firstMs, long lastMs, Words value) {
    long dueMs = paneOf(firstMs);
    if (dueMs <= closedMs) {
      super.add(of, firstMs, lastMs, value);
    } else {
      panes.seek(withWord(of, dueMs));
      mergeIn(panes, value, Place.PANE.ordinal());
    }
  }

  private Words withWord(Words of, long word) {
    return timedKey.setTo(of, word);
  }

  /**
   * At one time panes come first, then the queues, and then the windows that no queue has taken
   * along.
   */
  @Override
  long seekFirstDue(int group) {
    if (group == dueGroup && firstDueMs(due, group) == leastMs) {
      return leastMs;
    }
    dueGroup = group;
    long paneMs = firstDueMs(panes, group);
    long queueMs = firstDueMs(queues, group);
    leastMs = Math.min(Math.min(paneMs, queueMs), firstDueMs(store, group));
    due = paneMs == leastMs ? panes : queueMs == leastMs ? queues : store;
    return leastMs;
  }

  @Override
  void close(long nowMs) {
    Words dueKey = due.key();
    key.clear();
    key.add(dueKey.array, dueKey.at, dueKey.size - dueKey.at - (due.equals(queues) ? 0 : 1));
    long endMs = due.dueMs();
    Object result;
    try {
      if (due.equals(panes)) {
        loadQueue();
        enqueue();
        return;
      }
      result =
          PaneSums.whole(requireNonNull(due.equals(store) ? removeLate(endMs) : closeWindow()));
    } catch (Throwable failure) {
      throw aggregation.failed(failure);
    }
    results.emit(key, new Window(endMs - windows.sizeMs(), endMs), result);
  }

  private void enqueue() {
    nextEndMs = firstEndAfter(windows, panes.dueMs() - 1);
    long lastEndMs = nextEndMs + spanMs - (panes.dueMs() == nextEndMs ? 0 : windows.slideMs());
    Words pane = requireNonNull(panes.value());
    long slot = Place.PANE.slot(panes.dueMs());
    back = mergeAny(back, load(slot, read(pane)));
    putQueued(end++, lastEndMs, remove(slot, read(pane)));
    panes.clear();
    // Keys turn their queues at different times, so that no batch has to turn them all.
    if (split == 0
        && end
            > Long.remainderUnsigned(
                Hashes.ofKey(key.array, 0, key.size), spanMs / windows.slideMs())) {
      turn();
    }
    saveQueue();
  }

  /** Removes what has gone straight into a window, and gives it. */
  private @Nullable Object removeLate(long endMs) {
    store.seek(withWord(key, endMs));
    Words late = store.value();
    Object value = late == null ? null : remove(Place.WINDOW.slot(endMs), read(late));
    store.clear();
    return value;
  }

  private Object closeWindow() {
    loadQueue();
    Object result = mergeAny(removeLate(nextEndMs), first < split ? queuedValue(first) : null);
    // A merge may change its arguments, so it gets a copy of the back.
    result =
        mergeAny(
            result, load(Place.BACK.slot(0), layout.queue.read(requireNonNull(queues.value()), 0)));
    while (first < end && queuedAt(first).next() <= nextEndMs) {
      if (first == split) {
        turn();
      }
      save(Place.QUEUED.slot(first), null);
      queued.seek(withWord(key, first++));
      queued.clear();
    }
    nextEndMs += windows.slideMs();
    saveQueue();
    return requireNonNull(result);
  }

  /** Makes the back the front, which must be empty. */
  private void turn() {
    Object rest = null;
    for (long place = end - 1; place >= split; place--) {
      Words pane = queuedAt(place);
      rest = mergeAny(load(Place.QUEUED.slot(place), layout.queued.read(pane, 0)), rest);
      putQueued(place, pane.next(), rest);
    }
    split = end;
    back = null;
  }

  private @Nullable Object mergeAny(@Nullable Object earlier, @Nullable Object later) {
    if (earlier == null || later == null) {
      return earlier == null ? later : earlier;
    }
    return sums != null
        ? PaneSums.plus(earlier, later)
        : UserCode.result(aggregation.merge().apply(earlier, later));
  }

  private @Nullable Object queuedValue(long place) {
    return load(Place.QUEUED.slot(place), layout.queued.read(queuedAt(place), 0));
  }

  private Words queuedAt(long place) {
    queued.seek(withWord(key, place));
    return requireNonNull(queued.value());
  }

  private void putQueued(long place, long lastEndMs, @Nullable Object value) {
    layout.queued.write(encoded, save(Place.QUEUED.slot(place), value)).array[0] = lastEndMs;
    queued.seek(withWord(key, place));
    queued.set(encoded);
  }

  private void loadQueue() {
    loadPlaces(key);
    Words stored = queues.value();
    back = stored == null ? null : load(Place.BACK.slot(0), layout.queue.read(stored, 0));
  }

  private void loadPlaces(Words of) {
    queues.seek(of);
    Words stored = queues.value();
    nextEndMs = stored == null ? 0 : stored.next();
    first = stored == null ? 0 : stored.next();
    split = stored == null ? 0 : stored.next();
    end = stored == null ? 0 : stored.next();
  }

  private void saveQueue() {
    Object stored = save(Place.BACK.slot(0), back);
    if (first == end) {
      queues.clear();
      return;
    }
    long[] words = layout.queue.write(encoded, stored).array;
    words[0] = nextEndMs;
    words[1] = first;
    words[2] = split;
    words[3] = end;
    queues.set(encoded);
  }
}
