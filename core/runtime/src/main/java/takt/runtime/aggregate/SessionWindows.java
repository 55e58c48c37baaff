package takt.runtime.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.Timer;
import takt.api.Window;
import takt.api.Windows;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Arrivals;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;
import takt.runtime.time.EventTime;

/**
 * Session windows. A key's entry has its first open session, so that the usual one leaves no
 * cleared entries behind as it grows. Its others are {@link LaterSessions}. Before semantics V3
 * they are in the entry too, and they leave it when it is next written.
 *
 * <p>Where {@link BehindWatermark} are taken, an entry also has a <em>floor</em>, a time after
 * which none of the key's closed sessions ends. It outlasts the last session by the gap.
 */
public final class SessionWindows extends WindowTask {
  /** The head's bits that say that the bounds and the values are there. */
  private static final long BOTH_PRESENT = 0b11;

  /**
   * How an entry is encoded.
   *
   * @param bounds of a {@code long[]}: each session's start and end, and then the floor if there is
   *     one
   * @param values of an array of the aggregate's values
   */
  public record Layout(Codec bounds, Codec values) {
    public Type type() {
      return Type.Struct.of(
          List.of("first_end_ms", "bounds", "values"),
          List.of(Type.Primitive.LONG, bounds.type, values.type));
    }
  }

  private final Layout layout;
  private final long gapMs;
  private final boolean takesStragglers;
  private final @Nullable LaterSessions later;
  private final Words encoded = new Words();

  /** Of the entry that was decoded last. */
  private long floorMs;

  /**
   * @param takesStragglers whether a {@link BehindWatermark} runs after this task, and finishes its
   *     batch
   */
  public SessionWindows(
      Stage stage,
      Aggregation aggregation,
      StoreShape shape,
      Results results,
      Timer.Kind kind,
      Layout layout,
      long gapMs,
      boolean takesStragglers,
      @Nullable LaterSessions later) {
    super(
        stage,
        aggregation,
        StoreCursor.dueByValue(stage.state(), shape, aggregation.keyCodec().type, layout.type()),
        results,
        kind);
    this.layout = layout;
    this.gapMs = gapMs;
    this.takesStragglers = takesStragglers;
    this.later = later;
  }

  @Override
  void begin() {
    super.begin();
    if (later != null) {
      later.store.begin(stage.frame.step());
    }
  }

  /** Which sessions there were on the way depends on the order of the parts. */
  @Override
  long digest() {
    return super.digest() + (later == null ? 0 : later.store.digestOfValues());
  }

  @Override
  public void run(Arrivals arrivals) {
    mergeParts(arrivals);
    if (!takesStragglers) {
      finish();
    }
  }

  @Override
  public long nextBatch() {
    return takesStragglers ? Long.MAX_VALUE : super.nextBatch();
  }

  /** Closes the sessions that are due, and returns the next batch that would close any. */
  long finishAfterStragglers() {
    finish();
    return super.nextBatch();
  }

  /** Whether a record behind the watermark belongs to a session that is open, and to no other. */
  boolean hasRoomFor(Words key, long timeMs) {
    store.seek(key);
    List<Session> open = decode(store.value());
    long reachMs = open.isEmpty() ? closedMs() : Math.min(closedMs(), open.get(0).startMs());
    return timeMs >= floorMs && timeMs + gapMs > reachMs;
  }

  private long closedMs() {
    return Math.max(-Windows.MAX_MS, EventTime.of(stage.frame.step()).closedMs());
  }

  @Override
  void add(Words key, long firstMs, long lastMs, Words value) {
    store.seek(key);
    List<Session> sessions = decode(store.value());
    if (later != null) {
      later.takeBetween(key, firstMs, lastMs + gapMs, sessions);
    }
    int from = 0;
    while (from < sessions.size() && sessions.get(from).endMs() <= firstMs) {
      from++;
    }
    long startMs = firstMs;
    long endMs = lastMs + gapMs;
    Object merged = null;
    while (from < sessions.size() && sessions.get(from).startMs() < lastMs + gapMs) {
      Session touched = sessions.remove(from);
      startMs = Math.min(startMs, touched.startMs());
      endMs = Math.max(endMs, touched.endMs());
      merged = merged == null ? touched.value() : merge(merged, touched.value());
    }
    merged = merged == null ? read(value) : merge(merged, read(value));
    sessions.add(from, new Session(startMs, endMs, merged));
    wraps.attribute(key, firstMs);
    keep(sessions);
  }

  @Override
  long valueAt(Words key, long timeMs) {
    if (later != null) {
      return later.startBy(key, timeMs);
    }
    store.seek(key);
    return decode(store.value()).stream().filter(session -> session.endMs() <= timeMs).count();
  }

  @Override
  void close(long nowMs) {
    List<Session> sessions;
    int ended = 0;
    try {
      sessions = decode(requireNonNull(store.value()));
      while (ended < sessions.size() && sessions.get(ended).endMs() <= nowMs) {
        floorMs = sessions.get(ended++).endMs();
      }
      if (later != null && ended == sessions.size()) {
        later.takeFirst(store.key(), sessions);
      }
      if (ended < sessions.size() || (takesStragglers && floorMs + gapMs > nowMs)) {
        keep(sessions.subList(ended, sessions.size()));
      } else {
        store.clear();
      }
    } catch (Throwable failure) {
      throw aggregation.failed(failure);
    }
    for (Session session : sessions.subList(0, ended)) {
      results.emit(store.key(), new Window(session.startMs(), session.endMs()), session.value());
    }
  }

  private List<Session> decode(@Nullable Words entry) {
    List<Session> sessions = new ArrayList<>();
    if (entry == null) {
      floorMs = takesStragglers ? closedMs() - gapMs : 0;
    } else {
      entry.take(2);
      long[] bounds = (long[]) layout.bounds.read(entry);
      Object[] values = (Object[]) layout.values.read(entry);
      // An entry of version 1 has no floor, and sessions that have closed end before its first.
      floorMs = bounds[bounds.length % 2 == 0 ? 0 : bounds.length - 1];
      for (int i = 0; i < values.length; i++) {
        sessions.add(new Session(bounds[2 * i], bounds[2 * i + 1], values[i]));
      }
    }
    return sessions;
  }

  private void keep(List<Session> sessions) {
    int own = later == null ? sessions.size() : Math.min(1, sessions.size());
    for (int i = own; i < sessions.size(); i++) {
      requireNonNull(later).put(store.key(), sessions.get(i));
    }
    write(sessions.subList(0, own));
  }

  private void write(List<Session> sessions) {
    long[] bounds = new long[2 * sessions.size() + (takesStragglers ? 1 : 0)];
    bounds[bounds.length - 1] = floorMs;
    Object[] values = new Object[sessions.size()];
    for (int i = 0; i < values.length; i++) {
      bounds[2 * i] = sessions.get(i).startMs();
      bounds[2 * i + 1] = sessions.get(i).endMs();
      values[i] = sessions.get(i).value();
    }
    encoded.clear();
    encoded.add(sessions.isEmpty() ? floorMs + gapMs : bounds[1]);
    encoded.add(BOTH_PRESENT);
    layout.bounds.write(bounds, encoded);
    layout.values.write(values, encoded);
    Words.checkSize(encoded.size);
    store.set(encoded);
  }
}
