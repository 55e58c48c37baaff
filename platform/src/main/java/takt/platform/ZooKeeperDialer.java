package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.zookeeper.ClientCnxnSocketNetty;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Loop;

/**
 * Finds a ZooKeeper session that works. Each session is tied to one member and dropped at its first
 * trouble, because ZooKeeper's own reconnection sleeps for up to a second between tries and waits
 * out a frozen member. Members are tried in turn without waiting for the slow ones.
 *
 * <p>A session counts once it has written through a quorum. Its member then has all that was
 * committed before, so nothing read from it is older than what an earlier session saw.
 */
final class ZooKeeperDialer {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperDialer.class);

  /** ZooKeeper gives up on a silent member after two thirds of this. */
  private static final int SESSION_TIMEOUT_MS = 3_000;

  /** How long a try has to itself before the next member is tried too. */
  private static final long HEAD_START_MS = 400;

  private static final long TRY_LIMIT_MS = 10_000;
  private static final long FIRST_PAUSE_MS = 40;
  private static final long LONGEST_PAUSE_MS = 400;
  private static final long WARNING_GAP_MS = 10_000;

  /** Called on the loop. */
  interface Listener {
    void connected(ZooKeeper session);

    void lost();

    /** An entry that the current session watches was made, changed or deleted. */
    void changed(String path);
  }

  private final NettyLoop loop;
  private final Executor blocking;
  private final Access access;
  private final Listener listener;
  private final List<Endpoint> members;
  private final Map<Endpoint, Try> tries = new HashMap<>();
  private @Nullable Try current;
  private Loop.Timer nextTry = Loop.Timer.NONE;
  private int turn;
  private int failures;
  private int refusals;
  private boolean everConnected;
  private long nextWarningMs;

  ZooKeeperDialer(NettyLoop loop, Executor blocking, Access access, Listener listener) {
    this.loop = loop;
    this.blocking = blocking;
    this.access = access;
    this.listener = listener;
    members = new ArrayList<>(access.settings().members());
    Collections.shuffle(members);
  }

  /** Takt's members admit nobody without the secret. A user's own may be shared with others. */
  List<ACL> permissions() {
    return access.settings().ownZooKeeper()
        ? ZooDefs.Ids.CREATOR_ALL_ACL
        : ZooDefs.Ids.OPEN_ACL_UNSAFE;
  }

  /** Looks for a session after this delay, unless there is one or the search is under way. */
  void search(long delayMs) {
    if (current == null && tries.isEmpty() && failures == 0) {
      nextWarningMs = loop.millis() + WARNING_GAP_MS;
      scheduleTry(delayMs);
    }
  }

  /** Gives up the current session. */
  void drop(String reason) {
    if (current != null) {
      current.fail(reason);
    }
  }

  void close() {
    List.copyOf(tries.values()).forEach(Try::end);
  }

  private void scheduleTry(long delayMs) {
    nextTry.cancel();
    nextTry = loop.schedule(delayMs, this::tryNext);
  }

  private void tryNext() {
    for (int left = members.size(); left > 0; left--) {
      turn = (turn + 1) % members.size();
      Endpoint member = members.get(turn);
      if (!tries.containsKey(member)) {
        tries.put(member, new Try(member));
        break;
      }
    }
    scheduleTry(HEAD_START_MS);
  }

  private ZKClientConfig config() {
    ZKClientConfig config = new ZKClientConfig();
    boolean own = access.settings().ownZooKeeper();
    config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, String.valueOf(!own));
    if (!own) {
      config.setProperty(
          ZKClientConfig.LOGIN_CONTEXT_NAME_KEY, ZooKeeperLogin.section(access.secret()));
      // A fixed name spares a reverse look-up. FIPS mode forbids SASL with a shared password.
      config.setProperty(ZKClientConfig.ZOOKEEPER_SERVER_PRINCIPAL, "zookeeper/takt");
      config.setProperty("zookeeper.fips-mode", "false");
      if (access.tls().isPresent()) {
        config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
        config.setProperty(
            ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
        access.tls().get().zooKeeperProperties("zookeeper.ssl.").forEach(config::setProperty);
      }
    }
    config.setProperty(ZKClientConfig.ZOOKEEPER_REQUEST_TIMEOUT, "500"); // Bounds close().
    access.settings().zooKeeperClient().forEach(config::setProperty);
    return config;
  }

  /** One session with one member. */
  private final class Try {
    private final Endpoint member;
    private final Loop.Timer limit;
    private final CompletableFuture<ZooKeeper> session;
    private boolean ended;

    @SuppressWarnings("FutureReturnValueIgnored")
    Try(Endpoint member) {
      this.member = member;
      limit = loop.schedule(TRY_LIMIT_MS, () -> fail("it did not answer"));
      session = CompletableFuture.supplyAsync(this::open, blocking);
      session.whenComplete(
          (made, error) ->
              loop.execute(error == null ? () -> begin(made) : () -> fail("" + error)));
    }

    private ZooKeeper open() {
      try {
        Watcher watcher = event -> loop.execute(() -> heard(event));
        return new ZooKeeper(member.toString(), SESSION_TIMEOUT_MS, watcher, config());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void begin(ZooKeeper made) {
      if (ended) {
        return;
      }
      if (access.settings().ownZooKeeper()) {
        made.addAuthInfo("digest", ("takt:" + access.secret().password("acl")).getBytes(UTF_8));
      }
      // Even a refused write goes through a quorum.
      made.create(
          access.settings().root(),
          new byte[0],
          permissions(),
          CreateMode.PERSISTENT,
          (code, path, context, name) -> loop.execute(() -> wrote(made, Code.get(code))),
          null);
    }

    private void wrote(ZooKeeper made, Code code) {
      if (ended) {
        return;
      }
      switch (code) {
        case OK, NODEEXISTS -> {
          limit.cancel();
          nextTry.cancel();
          tries.values().stream().filter(other -> !other.equals(this)).toList().forEach(Try::end);
          LOG.info("Connected to the metastore at {}", member);
          current = this;
          failures = 0;
          everConnected = true;
          listener.connected(made);
        }
        case NONODE, NOAUTH ->
            throw new SetupException(
                "cannot make %s in ZooKeeper (%s); make its parent, and let Takt write there"
                    .formatted(access.settings().root(), code));
        case AUTHFAILED, SESSIONCLOSEDREQUIRESASLAUTH -> refused();
        default -> fail(code.toString());
      }
    }

    private void heard(WatchedEvent event) {
      if (ended) {
        return;
      }
      if (event.getType() == EventType.None) {
        switch (event.getState()) {
          case AuthFailed -> refused();
          case Disconnected, Expired, Closed -> fail(event.getState().toString());
          default -> {}
        }
      } else if (event.getType() != EventType.NodeChildrenChanged) {
        listener.changed(event.getPath());
      }
    }

    /** A connection that breaks during the login looks the same, so one refusal proves nothing. */
    private void refused() {
      if (!everConnected && ++refusals >= 2 * members.size()) {
        throw new SetupException(
            "the metastore at "
                + access.metastore()
                + " refuses this secret; use the one in that cluster's folder");
      }
      fail("it refused the secret");
    }

    void fail(String reason) {
      if (ended) {
        return;
      }
      end();
      if (equals(current)) {
        LOG.info("Lost the metastore at {}: {}", member, reason);
        current = null;
        turn = members.indexOf(member);
        listener.lost();
        return;
      }
      if (loop.millis() >= nextWarningMs) {
        nextWarningMs = loop.millis() + WARNING_GAP_MS;
        LOG.warn("Still looking for the metastore at {} ({})", access.metastore(), reason);
      }
      long pauseMs = Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS * ++failures);
      scheduleTry(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void end() {
      ended = true;
      limit.cancel();
      tries.remove(member);
      session.thenAcceptAsync(ZooKeeperDialer::closeSession, blocking);
    }
  }

  private static void closeSession(ZooKeeper session) {
    try {
      session.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
