package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Metastore;

/**
 * A steady caller that follows one entry, and reaches each member through a {@link StallingProxy}.
 * Its timers of 400 ms or more never fire, so nothing gets through because a member was given up.
 */
public final class StalledClient implements AutoCloseable {
  private static final long SLOW_NANOS = 400_000_000;

  private final String path;
  private final RealWorld world;
  private final Metastore metastore;
  private final List<StallingProxy> proxies = new ArrayList<>();
  private final Set<StallingProxy> used = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Consumer<StallingProxy>> onUse = new AtomicReference<>(used::add);
  private final BlockingQueue<Integer> followed = new LinkedBlockingQueue<>();
  private final List<Integer> versions = new ArrayList<>();
  private volatile boolean slowTimersFire = true;

  public StalledClient(Access access, String path) throws Exception {
    this.path = path;
    for (HostAndPort member : access.settings().members()) {
      proxies.add(new StallingProxy(member, this::carries));
    }
    List<HostAndPort> members = proxies.stream().map(StallingProxy::endpoint).toList();
    ClusterSettings listed =
        access
            .settings()
            .withMetastore(String.join(",", members.stream().map(HostAndPort::toString).toList()));
    Access throughProxies = new Access(listed, access.secret(), access.tls(), access.folder());
    world = RealWorld.client(throughProxies, Throwable::printStackTrace);
    EventLoop loop = new QuickLoop();
    Messenger messenger = world.call(() -> new Messenger(loop, world.network(), world.allocator()));
    metastore =
        world.call(
            () -> new SessionMetastore(loop, l -> new MemberDialer(loop, messenger, members, l)));
    world.call(() -> metastore.watch(path, () -> read(followed::add)));
    for (int left = 3000; used.size() < members.size(); left--) {
      assertThat(left).as("reads until every member has the watch").isPositive();
      version();
      Thread.sleep(20);
    }
    slowTimersFire = false;
  }

  /** Ends earlier stalls, and stalls the link that next carries a call about the entry. */
  public void stallNextCall(boolean calls, boolean answers) {
    proxies.forEach(proxy -> proxy.hold(false, false));
    onUse.set(proxy -> proxy.hold(calls, answers));
  }

  /** Ends earlier stalls, and stalls the link in use while no call waits on it. */
  public void stallIdleLink() throws InterruptedException {
    proxies.forEach(proxy -> proxy.hold(false, false));
    BlockingQueue<StallingProxy> link = new LinkedBlockingQueue<>();
    onUse.set(link::add);
    version();
    TestNode.next(link).hold(true, true);
  }

  public Metastore.Outcome write(Metastore.Change change) throws InterruptedException {
    BlockingQueue<Metastore.Outcome> outcome = new LinkedBlockingQueue<>();
    world.loop().execute(() -> metastore.write(List.of(change), outcome::add));
    return TestNode.next(outcome);
  }

  public int version() throws InterruptedException {
    BlockingQueue<Integer> version = new LinkedBlockingQueue<>();
    world.loop().execute(() -> read(version::add));
    return TestNode.next(version);
  }

  /** Waits until the watch has led to a read of this version. */
  public void awaitVersion(int version) throws InterruptedException {
    int seen;
    do {
      seen = TestNode.next(followed);
    } while (seen < version);
    assertThat(seen).isEqualTo(version);
    assertThat(world.call(() -> List.copyOf(versions))).isSorted();
  }

  private void read(Consumer<Integer> then) {
    metastore.read(
        path,
        read -> {
          int version = ((Metastore.Found) read).version();
          versions.add(version);
          then.accept(version);
        });
  }

  private void carries(StallingProxy proxy, String bytes) {
    if (bytes.contains(path)) {
      onUse.getAndSet(used::add).accept(proxy);
    }
  }

  @Override
  public void close() throws IOException {
    world.close();
    for (StallingProxy proxy : proxies) {
      proxy.close();
    }
  }

  private final class QuickLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      world.loop().execute(task);
    }

    @Override
    public long nanos() {
      return world.loop().nanos();
    }

    @Override
    public long wallMicros() {
      return world.loop().wallMicros();
    }

    @Override
    public Timer scheduleNanos(long delayNanos, Runnable task) {
      Runnable unlessSlow =
          () -> {
            if (delayNanos < SLOW_NANOS || slowTimersFire) {
              task.run();
            }
          };
      return world.loop().scheduleNanos(delayNanos, unlessSlow);
    }
  }
}
