package takt.runtime.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.Timer;
import takt.api.Window;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;

/**
 * Session windows. All of a key's open sessions are one entry, so that a session that grows leaves
 * no cleared entries behind.
 */
public final class SessionWindows extends WindowTask {
  /** The head's bits that say that the bounds and the values are there. */
  private static final long BOTH_PRESENT = 0b11;

  /**
   * How an entry is encoded.
   *
   * @param bounds of a {@code long[]}: each session's start and end
   * @param values of an array of the aggregate's values
   */
  public record Layout(Codec bounds, Codec values) {
    public Type type() {
      return Type.Struct.of(
          List.of("first_end_ms", "bounds", "values"),
          List.of(Type.Primitive.LONG, bounds.type, values.type));
    }
  }

  private record Session(long startMs, long endMs, Object value) {}

  private final Layout layout;
  private final long gapMs;
  private final Words encoded = new Words();

  public SessionWindows(
      Stage stage,
      Aggregation aggregation,
      StoreShape shape,
      Results results,
      Timer.Kind kind,
      Layout layout,
      long gapMs) {
    super(
        stage,
        aggregation,
        StoreCursor.dueByValue(stage.state(), shape, aggregation.keyCodec().type, layout.type()),
        results,
        kind);
    this.layout = layout;
    this.gapMs = gapMs;
  }

  @Override
  void add(Words key, long firstMs, long lastMs, Words value) {
    store.seek(key);
    List<Session> sessions = decode(store.value());
    int from = 0;
    while (from < sessions.size() && sessions.get(from).endMs <= firstMs) {
      from++;
    }
    long startMs = firstMs;
    long endMs = lastMs + gapMs;
    Object merged = null;
    while (from < sessions.size() && sessions.get(from).startMs < lastMs + gapMs) {
      Session touched = sessions.remove(from);
      startMs = Math.min(startMs, touched.startMs);
      endMs = Math.max(endMs, touched.endMs);
      merged = merged == null ? touched.value : merge(merged, touched.value);
    }
    merged = merged == null ? read(value) : merge(merged, read(value));
    sessions.add(from, new Session(startMs, endMs, merged));
    keep(sessions);
  }

  @Override
  void close(long nowMs) {
    List<Session> sessions;
    int ended = 0;
    try {
      sessions = decode(requireNonNull(store.value()));
      while (ended < sessions.size() && sessions.get(ended).endMs <= nowMs) {
        ended++;
      }
      keep(sessions.subList(ended, sessions.size()));
    } catch (Throwable failure) {
      throw aggregation.failed(failure);
    }
    for (Session session : sessions.subList(0, ended)) {
      results.emit(store.key(), new Window(session.startMs, session.endMs), session.value);
    }
  }

  private List<Session> decode(@Nullable Words entry) {
    List<Session> sessions = new ArrayList<>();
    if (entry != null) {
      entry.take(2);
      long[] bounds = (long[]) layout.bounds.read(entry);
      Object[] values = (Object[]) layout.values.read(entry);
      for (int i = 0; i < values.length; i++) {
        sessions.add(new Session(bounds[2 * i], bounds[2 * i + 1], values[i]));
      }
    }
    return sessions;
  }

  private void keep(List<Session> sessions) {
    if (sessions.isEmpty()) {
      store.clear();
      return;
    }
    long[] bounds = new long[2 * sessions.size()];
    Object[] values = new Object[sessions.size()];
    for (int i = 0; i < values.length; i++) {
      bounds[2 * i] = sessions.get(i).startMs;
      bounds[2 * i + 1] = sessions.get(i).endMs;
      values[i] = sessions.get(i).value;
    }
    encoded.clear();
    encoded.add(bounds[1]);
    encoded.add(BOTH_PRESENT);
    layout.bounds.write(bounds, encoded);
    layout.values.write(values, encoded);
    Words.checkSize(encoded.size);
    store.set(encoded);
  }
}
