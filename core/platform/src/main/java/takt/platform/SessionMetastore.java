package takt.platform;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.zookeeper.common.PathUtils;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Metastore;
import takt.platform.Dialer.Session;

/**
 * The metastore over sessions that come and go. A call waits for a session. If that is lost, a read
 * waits for the next one, and a write is answered {@code UNKNOWN}: none is ever sent twice.
 */
final class SessionMetastore implements Metastore, Dialer.Listener {
  /** How long a call may take in all. */
  private static final long CALL_LIMIT_MS = 5_000;

  /** A member that pings but leaves a call unanswered this long has lost its quorum or its disk. */
  private static final long STALL_LIMIT_MS = 3_500;

  /** ZooKeeper hangs up on a request of more than a megabyte, its paths and headers included. */
  private static final int MAX_REQUEST_BYTES = 1_040_000;

  private static final int HEADER_BYTES = 100;

  private final EventLoop loop;
  private final Dialer dialer;
  private final Set<Call<?>> calls = new LinkedHashSet<>();
  private final Map<String, List<Watching>> watches = new HashMap<>();
  private @Nullable Session session;

  SessionMetastore(EventLoop loop, Function<Dialer.Listener, Dialer> dialer) {
    this.loop = loop;
    this.dialer = dialer.apply(this);
  }

  @Override
  public void read(String path, Consumer<Read> answer) {
    read(path, false, answer);
  }

  @Override
  public void readLatest(String path, Consumer<Read> answer) {
    read(path, true, answer);
  }

  private void read(String path, boolean latest, Consumer<Read> answer) {
    PathUtils.validatePath(path);
    new Call<>(answer, new Unreachable(), true, (to, reply) -> to.read(path, latest, reply))
        .start();
  }

  @Override
  public void list(String path, Consumer<Optional<List<String>>> answer) {
    PathUtils.validatePath(path);
    new Call<>(answer, Optional.empty(), true, (to, reply) -> to.list(path, reply)).start();
  }

  @Override
  public void write(List<Change> changes, Consumer<Outcome> answer) {
    long dataBytes = 0;
    long otherBytes = 0;
    for (Change change : changes) {
      EncodedChange step = EncodedChange.of(change);
      PathUtils.validatePath(step.path());
      dataBytes += step.data().length;
      otherBytes += step.path().length() + HEADER_BYTES;
    }
    if (dataBytes > MAX_WRITE_BYTES || dataBytes + otherBytes > MAX_REQUEST_BYTES) {
      throw new IllegalArgumentException(
          "a metastore write of " + dataBytes + " bytes in " + changes.size() + " changes");
    }
    List<Change> fixed = List.copyOf(changes);
    new Call<>(answer, Outcome.UNKNOWN, false, (to, reply) -> to.write(fixed, reply)).start();
  }

  @Override
  public Watch watch(String path, Runnable changed) {
    return watchInOrder(path, zxid -> changed.run());
  }

  /** A watch that is told each change's zxid. */
  Watch watchInOrder(String path, LongConsumer changed) {
    PathUtils.validatePath(path);
    Watching watch = new Watching(path, changed);
    List<Watching> others = watches.computeIfAbsent(path, key -> new ArrayList<>());
    others.add(watch);
    if (session == null) {
      dialer.search();
    } else if (others.size() == 1) {
      session.watch(path);
    }
    return watch;
  }

  boolean isConnected() {
    return session != null;
  }

  @Override
  public void changed(String path, long zxid) {
    for (Watching watch : List.copyOf(watches.getOrDefault(path, List.of()))) {
      if (!watch.cancelled) {
        watch.changed.accept(zxid);
      }
    }
  }

  @Override
  public void connected(Session made) {
    session = made;
    watches.keySet().forEach(made::watch);
    calls.forEach(call -> call.send(made));
  }

  @Override
  public void lost() {
    session = null;
    dialer.search();
    List.copyOf(calls).forEach(Call::interrupted);
  }

  void close() {
    dialer.close();
  }

  private final class Watching implements Watch {
    final String path;
    final LongConsumer changed;
    boolean cancelled;

    Watching(String path, LongConsumer changed) {
      this.path = path;
      this.changed = changed;
    }

    @Override
    public void cancel() {
      cancelled = true;
      List<Watching> others = watches.get(path);
      if (others != null && others.remove(this) && others.isEmpty()) {
        watches.remove(path);
        if (session != null) {
          session.unwatch(path);
        }
      }
    }
  }

  /** One call, from its start to its only answer. */
  private final class Call<T> {
    private final Consumer<T> answer;
    private final T failure;
    private final boolean repeatable;
    private final BiConsumer<Session, Consumer<T>> request;
    private EventLoop.Timer limit = EventLoop.Timer.NONE;
    private EventLoop.Timer stall = EventLoop.Timer.NONE;

    Call(
        Consumer<T> answer,
        T failure,
        boolean repeatable,
        BiConsumer<Session, Consumer<T>> request) {
      this.answer = answer;
      this.failure = failure;
      this.repeatable = repeatable;
      this.request = request;
    }

    void start() {
      calls.add(this);
      limit = loop.schedule(CALL_LIMIT_MS, () -> finish(failure));
      if (session == null) {
        dialer.search();
      } else {
        send(session);
      }
    }

    void send(Session to) {
      stall = loop.schedule(STALL_LIMIT_MS, () -> dialer.drop("it stopped answering"));
      request.accept(to, this::finish);
    }

    void interrupted() {
      stall.cancel();
      if (!repeatable) {
        finish(failure);
      }
    }

    private void finish(T result) {
      if (calls.remove(this)) {
        limit.cancel();
        stall.cancel();
        answer.accept(result);
      }
    }
  }
}
