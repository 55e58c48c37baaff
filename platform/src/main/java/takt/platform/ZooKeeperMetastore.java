package takt.platform;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher.WatcherType;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;
import takt.base.Loop;
import takt.base.Metastore;

/**
 * The metastore on ZooKeeper. A call waits for a session. If the session is lost, a read waits for
 * the next one, and a write is answered {@code UNKNOWN}: none is ever sent twice.
 */
final class ZooKeeperMetastore implements Metastore, ZooKeeperDialer.Listener {
  /** How long a call may take in all. */
  private static final long CALL_LIMIT_MS = 5_000;

  /** A member that pings but leaves a call unanswered this long has lost its quorum or its disk. */
  private static final long STALL_LIMIT_MS = 2_500;

  /** Nodes with nothing to ask spread their return over this time, and let the others go first. */
  private static final long IDLE_SPREAD_MS = 600;

  private final NettyLoop loop;
  private final String root;
  private final ZooKeeperDialer dialer;
  private final Set<Call<?>> calls = new LinkedHashSet<>();
  private final Map<String, List<Watching>> watches = new HashMap<>();
  private @Nullable ZooKeeper session;

  ZooKeeperMetastore(NettyLoop loop, Executor blocking, Access access) {
    this.loop = loop;
    root = access.settings().root();
    dialer = new ZooKeeperDialer(loop, blocking, access, this);
  }

  @Override
  public void read(String path, Consumer<Read> answer) {
    new Call<>(answer, new Unreachable(), true, (zk, call) -> get(zk, path, call)).start();
  }

  @Override
  public void readLatest(String path, Consumer<Read> answer) {
    BiConsumer<ZooKeeper, Call<Read>> request =
        (zk, call) -> {
          catchUp(zk);
          get(zk, path, call);
        };
    new Call<>(answer, new Unreachable(), true, request).start();
  }

  private void get(ZooKeeper zk, String path, Call<Read> call) {
    zk.getData(
        full(path),
        false,
        (code, name, context, data, stat) ->
            call.reply(
                zk,
                code,
                switch (Code.get(code)) {
                  case OK ->
                      new Found(Objects.requireNonNullElse(data, new byte[0]), stat.getVersion());
                  case NONODE -> new Missing();
                  default -> null;
                }),
        null);
  }

  @Override
  public void list(String path, Consumer<Optional<List<String>>> answer) {
    BiConsumer<ZooKeeper, Call<Optional<List<String>>>> request =
        (zk, call) -> {
          catchUp(zk);
          zk.getChildren(
              full(path),
              false,
              (code, name, context, names) ->
                  call.reply(
                      zk,
                      code,
                      switch (Code.get(code)) {
                        case OK -> Optional.of(names.stream().sorted().toList());
                        case NONODE -> Optional.of(List.of());
                        default -> null;
                      }),
              null);
        };
    new Call<>(answer, Optional.empty(), true, request).start();
  }

  /**
   * Makes the session's next read see all that was committed before. ZooKeeper's {@code sync} asks
   * only the leader, which may have been deposed without knowing; an empty write asks a quorum. If
   * it fails, the session is dropped before the read's answer is looked at.
   */
  private void catchUp(ZooKeeper zk) {
    zk.multi(
        List.of(Op.check(root, -1)),
        (code, path, context, results) -> loop.execute(() -> dropUnlessOk(zk, code)),
        null);
  }

  @Override
  public void write(List<Change> changes, Consumer<Outcome> answer) {
    long sizeBytes = changes.stream().mapToLong(ZooKeeperMetastore::sizeBytes).sum();
    if (sizeBytes > MAX_WRITE_BYTES) {
      throw new IllegalArgumentException("a metastore write of " + sizeBytes + " bytes");
    }
    List<Op> ops = changes.stream().map(this::op).toList();
    BiConsumer<ZooKeeper, Call<Outcome>> request =
        (zk, call) ->
            zk.multi(
                ops,
                (code, path, context, results) ->
                    call.reply(
                        zk,
                        code,
                        switch (Code.get(code)) {
                          case OK -> Outcome.DONE;
                          case NONODE, NODEEXISTS, BADVERSION, NOTEMPTY -> Outcome.REFUSED;
                          default -> null;
                        }),
                null);
    new Call<>(answer, Outcome.UNKNOWN, false, request).start();
  }

  private static int sizeBytes(Change change) {
    if (change instanceof Create create) {
      return create.data().length;
    }
    return change instanceof Update update ? update.data().length : 0;
  }

  private Op op(Change change) {
    if (change instanceof Create c) {
      return Op.create(full(c.path()), c.data(), dialer.permissions(), CreateMode.PERSISTENT);
    }
    if (change instanceof Update u) {
      return Op.setData(full(u.path()), u.data(), exact(u.version()));
    }
    if (change instanceof Check c) {
      return Op.check(full(c.path()), exact(c.version()));
    }
    return Op.delete(full(((Delete) change).path()), -1);
  }

  /** To ZooKeeper, -1 matches every version. Here it is one that no entry has. */
  private static int exact(int version) {
    return version == -1 ? -2 : version;
  }

  private String full(String path) {
    return path.equals("/") ? root : root + path;
  }

  @Override
  public Watch watch(String path, Runnable changed) {
    Watching watch = new Watching(full(path), changed);
    List<Watching> others = watches.computeIfAbsent(watch.path, key -> new ArrayList<>());
    others.add(watch);
    if (session == null) {
      dialer.search(0);
    } else if (others.size() == 1) {
      install(session, watch.path);
    }
    return watch;
  }

  /** The watch reports through the session's own watcher. Changes before it stood were missed. */
  private void install(ZooKeeper zk, String path) {
    zk.addWatch(
        path,
        AddWatchMode.PERSISTENT,
        (code, name, context) ->
            loop.execute(
                () -> {
                  dropUnlessOk(zk, code);
                  changed(path);
                }),
        null);
  }

  private void dropUnlessOk(ZooKeeper zk, int code) {
    if (zk.equals(session) && Code.get(code) != Code.OK) {
      if (Code.get(code) == Code.NOAUTH) {
        throw new SetupException(
            root + " in ZooKeeper belongs to a cluster with another secret; choose another root");
      }
      dialer.drop(Code.get(code).toString());
    }
  }

  @Override
  public void changed(String path) {
    for (Watching watch : List.copyOf(watches.getOrDefault(path, List.of()))) {
      if (!watch.cancelled) {
        watch.changed.run();
      }
    }
  }

  @Override
  public void connected(ZooKeeper zk) {
    session = zk;
    watches.keySet().forEach(path -> install(zk, path));
    calls.forEach(call -> call.send(zk));
  }

  @Override
  public void lost() {
    session = null;
    dialer.search(calls.isEmpty() ? ThreadLocalRandom.current().nextLong(IDLE_SPREAD_MS) : 0);
    List.copyOf(calls).forEach(Call::interrupted);
  }

  void close() {
    dialer.close();
  }

  private final class Watching implements Watch {
    final String path;
    final Runnable changed;
    boolean cancelled;

    Watching(String path, Runnable changed) {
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
          session.removeAllWatches(path, WatcherType.Any, true, (code, name, context) -> {}, null);
        }
      }
    }
  }

  /** One call, from its start to its only answer. */
  private final class Call<T> {
    private final Consumer<T> answer;
    private final T failure;
    private final boolean repeatable;
    private final BiConsumer<ZooKeeper, Call<T>> request;
    private Loop.Timer limit = Loop.Timer.NONE;
    private Loop.Timer stall = Loop.Timer.NONE;

    Call(
        Consumer<T> answer, T failure, boolean repeatable, BiConsumer<ZooKeeper, Call<T>> request) {
      this.answer = answer;
      this.failure = failure;
      this.repeatable = repeatable;
      this.request = request;
    }

    void start() {
      calls.add(this);
      limit = loop.schedule(CALL_LIMIT_MS, () -> finish(failure));
      if (session == null) {
        dialer.search(0);
      } else {
        send(session);
      }
    }

    void send(ZooKeeper zk) {
      stall = loop.schedule(STALL_LIMIT_MS, () -> dialer.drop("it stopped answering"));
      request.accept(zk, this);
    }

    /** Called on ZooKeeper's thread. No result means that the session is in trouble. */
    void reply(ZooKeeper zk, int code, @Nullable T result) {
      loop.execute(
          () -> {
            if (result == null) {
              dropUnlessOk(zk, code);
            } else if (zk.equals(session)) {
              finish(result);
            }
          });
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
