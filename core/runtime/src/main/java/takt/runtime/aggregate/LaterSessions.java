package takt.runtime.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.List;
import takt.api.StateSpec;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Tuple;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.state.LaneState;
import takt.runtime.state.StoreCursor;
import takt.runtime.state.StoreShape;

/**
 * The open sessions after each key's first. Each is an entry of its own, under its key and its
 * start, so neither their number nor their sizes bear on one another.
 */
public final class LaterSessions {
  public record Layout(Tuple session, StoreShape shape) {
    public static Layout of(StoreShape sessions, Codec values) {
      Tuple session = new Tuple(List.of("end_ms", "value"), values);
      return new Layout(
          session,
          new StoreShape(
              sessions.name() + "/later",
              sessions.key(),
              Shapes.describe(session.type),
              StateSpec.NEVER));
    }
  }

  final StoreCursor store;
  private final Tuple layout;
  private final Words timedKey = new Words();
  private final Words encoded = new Words();

  public LaterSessions(LaneState lane, Layout layout, Type key) {
    this.layout = layout.session;
    store = StoreCursor.byKeyAndTime(lane, layout.shape, key, layout.session.type);
  }

  void put(Words key, Session session) {
    layout.write(encoded, session.value()).array[0] = session.endMs();
    store.seek(withTime(key, session.startMs()));
    store.set(encoded);
  }

  /** Moves the sessions that overlap a period of time to the end of a list, in their order. */
  void takeBetween(Words key, long fromMs, long toMs, List<Session> into) {
    int place = into.size();
    while (store.seekAtOrBefore(withTime(key, toMs - 1))
        && requireNonNull(store.value()).next() > fromMs) {
      into.add(place, take());
    }
  }

  /** Moves a key's first session, if it has any, to the end of a list. */
  void takeFirst(Words key, List<Session> into) {
    if (store.seekAtOrAfter(withTime(key, Long.MIN_VALUE))) {
      into.add(take());
    }
  }

  /** The start of the last session that begins by this time, or {@link Long#MIN_VALUE}. */
  long startBy(Words key, long timeMs) {
    return store.seekAtOrBefore(withTime(key, timeMs)) ? store.dueMs() : Long.MIN_VALUE;
  }

  private Session take() {
    Words stored = requireNonNull(store.value());
    Object value = requireNonNull(layout.read(stored, 0));
    Session session = new Session(store.dueMs(), stored.next(), value);
    store.clear();
    return session;
  }

  private Words withTime(Words key, long timeMs) {
    return timedKey.setTo(key, timeMs);
  }
}
