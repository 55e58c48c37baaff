package takt.platform;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Messenger;
import takt.base.Metastore;
import takt.base.Metastore.Found;
import takt.base.Metastore.Unreachable;
import takt.platform.MetastoreMessages.Changed;
import takt.platform.MetastoreMessages.EndAllWatches;
import takt.platform.MetastoreMessages.EndWatch;
import takt.platform.MetastoreMessages.Hello;
import takt.platform.MetastoreMessages.ListAnswer;
import takt.platform.MetastoreMessages.ListCall;
import takt.platform.MetastoreMessages.Ping;
import takt.platform.MetastoreMessages.ReadAnswer;
import takt.platform.MetastoreMessages.ReadCall;
import takt.platform.MetastoreMessages.StartWatch;
import takt.platform.MetastoreMessages.Welcome;
import takt.platform.MetastoreMessages.WriteAnswer;
import takt.platform.MetastoreMessages.WriteCall;

/**
 * A member's door: it takes calls from the cluster's network and makes them on one session with the
 * ZooKeeper server in the same process. ZooKeeper hangs up on every client at each election, and
 * hundreds of TLS logins at once then keep it down. These links stay open.
 */
public final class MetastoreService {
  private static final Logger LOG = LoggerFactory.getLogger(MetastoreService.class);

  private final Messenger messenger;
  private final SessionMetastore store;
  private final Map<String, Map<String, Metastore.Watch>> watchesByClient = new HashMap<>();

  /** Called on the loop. */
  public MetastoreService(RealWorld world, Messenger messenger, Access access, HostAndPort server) {
    this(messenger, world.onZooKeeper(access, List.of(server)));
  }

  /** A lone member that forgets everything when its world is closed. Called on the loop. */
  public static MetastoreService inMemory(RealWorld world, Messenger messenger) {
    return new MetastoreService(
        messenger,
        new SessionMetastore(world.loop(), listener -> new MemoryDialer(world.loop(), listener)));
  }

  private MetastoreService(Messenger messenger, SessionMetastore store) {
    this.messenger = messenger;
    this.store = store;
    on(
        Hello.class,
        (from, hello) ->
            store.readLatest(
                "/",
                root -> {
                  if (root instanceof Found) {
                    messenger.send(from, new Welcome(hello.search()));
                  }
                }));
    on(
        Ping.class,
        (from, ping) -> {
          if (store.isConnected()) {
            messenger.send(from, ping);
          }
        });
    on(ReadCall.class, this::read);
    on(
        ListCall.class,
        (from, c) ->
            store.list(
                c.path(),
                names -> messenger.send(from, new ListAnswer(c.call(), names.orElse(null)))));
    on(
        WriteCall.class,
        (from, c) ->
            store.write(
                c.steps().stream().map(EncodedChange::change).toList(),
                outcome -> messenger.send(from, new WriteAnswer(c.call(), outcome))));
    on(StartWatch.class, (from, watch) -> startWatch(from, watch.path()));
    on(EndWatch.class, (from, watch) -> endWatch(from, watch.path()));
    on(EndAllWatches.class, (from, end) -> endAllWatches(from));
    messenger.onBroken((client, refused) -> endAllWatches(client));
  }

  /** A client's bad call must not stop the member, and then the next one that it turns to. */
  private <M extends Record> void on(Class<M> type, BiConsumer<String, M> handler) {
    messenger.on(
        type,
        (from, message) -> {
          try {
            handler.accept(from.address(), message);
          } catch (IllegalArgumentException e) {
            LOG.warn("Ignored a call from {}: {}", from.address(), e.getMessage());
          }
        });
  }

  private void read(String client, ReadCall call) {
    Consumer<Metastore.Read> answer =
        read ->
            messenger.send(
                client,
                new ReadAnswer(
                    call.call(),
                    !(read instanceof Unreachable),
                    read instanceof Found found ? found : null));
    if (call.latest()) {
      store.readLatest(call.path(), answer);
    } else {
      store.read(call.path(), answer);
    }
  }

  private void startWatch(String client, String path) {
    LongConsumer tell = zxid -> messenger.send(client, new Changed(path, zxid));
    watchesByClient
        .computeIfAbsent(client, key -> new HashMap<>())
        .computeIfAbsent(path, key -> store.watchInOrder(path, tell));
    tell.accept(Dialer.UNPLACED);
  }

  private void endWatch(String client, String path) {
    Map<String, Metastore.Watch> watches = watchesByClient.get(client);
    Metastore.Watch watch = watches == null ? null : watches.remove(path);
    if (watch != null) {
      watch.cancel();
    }
  }

  private void endAllWatches(String client) {
    Map<String, Metastore.Watch> watches = watchesByClient.remove(client);
    if (watches != null) {
      watches.values().forEach(Metastore.Watch::cancel);
    }
  }
}
