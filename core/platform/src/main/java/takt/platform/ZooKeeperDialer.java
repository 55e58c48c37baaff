package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;

/**
 * Finds a session with ZooKeeper itself: a user's own, or the server in a member's process. Each
 * session is tied to one server and dropped at its first trouble, because ZooKeeper's own
 * reconnection sleeps for up to a second between tries and waits out a frozen server.
 */
final class ZooKeeperDialer implements Dialer {
  /** ZooKeeper gives up on a silent server after two thirds of this. */
  private static final int SESSION_TIMEOUT_MS = 3_000;

  private static final long TRY_LIMIT_MS = 10_000;

  /**
   * The client hangs up on a longer answer, by default of a megabyte. A list of names is one
   * answer, and earlier releases took any number of jobs.
   */
  private static final int MOST_ANSWER_BYTES = 64 << 20;

  private final EventLoop loop;
  private final Executor blocking;
  private final Access access;
  private final Listener listener;
  private final boolean own;
  private final Search search;
  private final Map<HostAndPort, Try> tries = new HashMap<>();
  private @Nullable Try current;

  ZooKeeperDialer(
      EventLoop loop,
      Executor blocking,
      Access access,
      List<HostAndPort> servers,
      Listener listener) {
    this.loop = loop;
    this.blocking = blocking;
    this.access = access;
    this.listener = listener;
    own = access.settings().ownZooKeeper();
    search = new Search(loop, servers, server -> tries.computeIfAbsent(server, Try::new));
  }

  @Override
  public void search() {
    if (current == null) {
      search.start();
    }
  }

  @Override
  public void drop(String reason) {
    if (current != null) {
      current.fail(reason);
    }
  }

  @Override
  public void close() {
    List.copyOf(tries.values()).forEach(Try::end);
  }

  private ZKClientConfig config() {
    ZKClientConfig config = new ZKClientConfig();
    config.setProperty(ZKClientConfig.ZOOKEEPER_REQUEST_TIMEOUT, "500"); // Bounds close().
    config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, String.valueOf(MOST_ANSWER_BYTES));
    config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, String.valueOf(!own));
    if (own) {
      access.settings().zooKeeperClient().forEach(config::setProperty);
    } else {
      config.setProperty(
          ZKClientConfig.LOGIN_CONTEXT_NAME_KEY, ZooKeeperLogin.section(access.secret()));
      // A fixed name spares a reverse look-up. FIPS mode forbids SASL with a shared password.
      config.setProperty(ZKClientConfig.ZOOKEEPER_SERVER_PRINCIPAL, "zookeeper/takt");
      config.setProperty("zookeeper.fips-mode", "false");
    }
    return config;
  }

  /** Takt's members admit nobody without the secret. A user's own may be shared with others. */
  private List<ACL> permissions() {
    return own ? ZooDefs.Ids.CREATOR_ALL_ACL : ZooDefs.Ids.OPEN_ACL_UNSAFE;
  }

  private static void closeHandle(ZooKeeper zk) {
    try {
      zk.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** One session with one server, from its dial to its end. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private final class Try {
    private final HostAndPort server;
    private final String root = access.settings().root();
    private final EventLoop.Timer limit;
    private final CompletableFuture<ZooKeeper> handle;
    private @Nullable ZooKeeperSession session;
    private boolean ended;

    Try(HostAndPort server) {
      this.server = server;
      limit = loop.schedule(TRY_LIMIT_MS, () -> fail("it did not answer"));
      handle = CompletableFuture.supplyAsync(this::open, blocking);
      handle.whenComplete(
          (zk, error) -> loop.execute(error == null ? () -> begin(zk) : () -> fail("" + error)));
    }

    private ZooKeeper open() {
      try {
        Watcher watcher = event -> loop.execute(() -> heard(event));
        return new ZooKeeper(server.toString(), SESSION_TIMEOUT_MS, watcher, config());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** Makes the root. Even if that exists, the write goes through a quorum. */
    private void begin(ZooKeeper zk) {
      if (own) {
        zk.addAuthInfo("digest", ("takt:" + access.secret().password("acl")).getBytes(UTF_8));
      }
      zk.create(
          root,
          new byte[0],
          permissions(),
          CreateMode.PERSISTENT,
          (code, path, context, name) -> loop.execute(() -> wrote(zk, Code.get(code))),
          null);
    }

    private void wrote(ZooKeeper zk, Code code) {
      if (ended) {
        return;
      }
      if (code != Code.OK && code != Code.NODEEXISTS) {
        trouble(code);
        return;
      }
      limit.cancel();
      search.found(server);
      tries.values().stream().filter(other -> !other.equals(this)).toList().forEach(Try::end);
      current = this;
      session =
          new ZooKeeperSession(loop, zk, root, permissions(), listener::changed, this::trouble);
      listener.connected(session);
    }

    private void trouble(Code code) {
      if (own && (code == Code.NONODE || code == Code.NOAUTH)) {
        throw new SetupException(
            "cannot use %s in ZooKeeper (%s); its parent must exist and be writable,"
                    .formatted(root, code)
                + " and no cluster with another secret may have made it");
      }
      fail(code.toString());
    }

    private void heard(WatchedEvent event) {
      if (ended) {
        return;
      }
      if (event.getType() == EventType.None) {
        switch (event.getState()) {
          case AuthFailed, Disconnected, Expired, Closed -> fail(event.getState().toString());
          default -> {}
        }
      } else if (event.getType() != EventType.NodeChildrenChanged && session != null) {
        session.changed(event.getPath(), event.getZxid());
      }
    }

    void fail(String reason) {
      if (ended) {
        return;
      }
      end();
      if (equals(current)) {
        current = null;
        search.lost(server, reason);
        listener.lost();
      } else {
        search.failed(reason);
      }
    }

    void end() {
      ended = true;
      limit.cancel();
      tries.remove(server);
      if (session != null) {
        session.end();
      }
      handle.thenAcceptAsync(ZooKeeperDialer::closeHandle, blocking);
    }
  }
}
