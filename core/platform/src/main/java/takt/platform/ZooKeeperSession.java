package takt.platform;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher.WatcherType;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.base.Metastore.Found;
import takt.base.Metastore.Missing;
import takt.base.Metastore.Outcome;
import takt.base.Metastore.Read;

/** The metastore's calls in ZooKeeper's terms, under the cluster's root. */
final class ZooKeeperSession implements Dialer.Session {
  /** To ZooKeeper this matches every version, so an entry that had it could not be guarded. */
  private static final int ANY_VERSION = Metastore.NO_VERSION;

  private final EventLoop loop;
  private final ZooKeeper zk;
  private final String root;
  private final List<ACL> permissions;
  private final ObjLongConsumer<String> onChange;
  private final Consumer<Code> onTrouble;
  private boolean ended;

  ZooKeeperSession(
      EventLoop loop,
      ZooKeeper zk,
      String root,
      List<ACL> permissions,
      ObjLongConsumer<String> onChange,
      Consumer<Code> onTrouble) {
    this.loop = loop;
    this.zk = zk;
    this.root = root;
    this.permissions = permissions;
    this.onChange = onChange;
    this.onTrouble = onTrouble;
  }

  void end() {
    ended = true;
  }

  @Override
  public void read(String path, boolean latest, Consumer<Read> answer) {
    if (latest) {
      catchUp();
    }
    zk.getData(
        full(path),
        false,
        (code, name, context, stored, stat) -> {
          byte[] data = Objects.requireNonNullElse(stored, new byte[0]);
          switch (Code.get(code)) {
            case OK -> {
              if (stat.getVersion() == ANY_VERSION) {
                ifOk(code, () -> stepPastAnyVersion(path, data, answer));
              } else {
                reply(code, answer, new Found(data, stat.getVersion()));
              }
            }
            case NONODE -> reply(code, answer, new Missing());
            default -> reply(code, answer, null);
          }
        },
        null);
  }

  /**
   * The first release could leave an entry at the version that cannot be guarded. It is written
   * again as it is, unless another node has done so first, and then read.
   */
  private void stepPastAnyVersion(String path, byte[] data, Consumer<Read> answer) {
    zk.multi(
        List.of(Op.setData(full(path), data, ANY_VERSION), Op.check(full(path), ANY_VERSION + 1)),
        (code, name, context, results) -> {
          boolean settled = List.of(Code.OK, Code.BADVERSION, Code.NONODE).contains(Code.get(code));
          ifOk(settled ? Code.OK.intValue() : code, () -> read(path, false, answer));
        },
        null);
  }

  @Override
  public void list(String path, Consumer<Optional<List<String>>> answer) {
    catchUp();
    zk.getChildren(
        full(path),
        false,
        (code, name, context, names) ->
            reply(
                code,
                found -> answer.accept(Optional.of(found)),
                switch (Code.get(code)) {
                  case OK -> names.stream().sorted().toList();
                  case NONODE -> List.<String>of();
                  default -> null;
                }),
        null);
  }

  /**
   * Makes the session's next read see all that was committed before. ZooKeeper's {@code sync} asks
   * only the leader, which may have been deposed without knowing; an empty write asks a quorum. If
   * it fails, the session ends before the read's answer is looked at.
   */
  private void catchUp() {
    zk.multi(
        List.of(Op.check(root, ANY_VERSION)),
        (code, path, context, results) -> ifOk(code, () -> {}),
        null);
  }

  @Override
  public void write(List<Change> changes, Consumer<Outcome> answer) {
    zk.multi(
        changes.stream().map(EncodedChange::of).flatMap(this::ops).toList(),
        (code, path, context, results) ->
            reply(
                code,
                answer,
                switch (Code.get(code)) {
                  case OK -> Outcome.DONE;
                  case NONODE, NODEEXISTS, BADVERSION, NOTEMPTY -> Outcome.REFUSED;
                  default -> null;
                }),
        null);
  }

  private Stream<Op> ops(EncodedChange step) {
    String path = full(step.path());
    int version = step.version();
    if (version == Metastore.NO_VERSION) {
      return Stream.of(Op.check(path, 0), Op.check(path, 1)); // One of them fails.
    }
    return switch (step.kind()) {
      case CREATE -> Stream.of(Op.create(path, step.data(), permissions, CreateMode.PERSISTENT));
      case UPDATE ->
          version + 1 != ANY_VERSION
              ? Stream.of(Op.setData(path, step.data(), version))
              // Two writes in one step take the entry past the version that matches all.
              : Stream.of(
                  Op.setData(path, new byte[0], version),
                  Op.setData(path, step.data(), ANY_VERSION),
                  Op.check(path, Metastore.versionAfter(version)));
      case CHECK -> Stream.of(Op.check(path, version));
      case EXISTS -> Stream.of(Op.check(path, ANY_VERSION));
      case DELETE -> Stream.of(Op.delete(path, ANY_VERSION));
    };
  }

  /** Changes come through the session's own watcher, to {@link #changed}. */
  @Override
  public void watch(String path) {
    zk.addWatch(
        full(path),
        AddWatchMode.PERSISTENT,
        (code, name, context) -> ifOk(code, () -> onChange.accept(path, Dialer.UNPLACED)),
        null);
  }

  @Override
  public void unwatch(String path) {
    zk.removeAllWatches(full(path), WatcherType.Any, true, (code, name, context) -> {}, null);
  }

  void changed(String fullPath, long zxid) {
    onChange.accept(fullPath.equals(root) ? "/" : fullPath.substring(root.length()), zxid);
  }

  private String full(String path) {
    return path.equals("/") ? root : root + path;
  }

  private void ifOk(int code, Runnable then) {
    reply(code, Runnable::run, Code.get(code) == Code.OK ? then : null);
  }

  /** Called on ZooKeeper's thread. No result means that the session is in trouble. */
  private <T> void reply(int code, Consumer<T> answer, @Nullable T result) {
    loop.execute(
        () -> {
          if (ended) {
            return;
          }
          if (result == null) {
            onTrouble.accept(Code.get(code));
          } else {
            answer.accept(result);
          }
        });
  }
}
