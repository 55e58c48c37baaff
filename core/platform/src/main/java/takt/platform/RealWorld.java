package takt.platform;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import takt.base.ClusterId;
import takt.base.CpuUse;
import takt.base.Disk;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Metastore;
import takt.base.Network;
import takt.base.Protocol;
import takt.base.Strand;
import takt.base.World;

/** The world of a real process. Its threads are daemons, so it does not keep the JVM alive. */
public final class RealWorld implements World, AutoCloseable {
  /** The exit status of a node that stopped itself. */
  public static final int HALTED = 70;

  /** A node's log is written beside its work. */
  private static final long LOG_WAIT_NANOS = 50_000_000;

  static {
    // Netty's leak detection gains a report of each sampled buffer that is never freed. Off because
    // it takes stack traces on the way of every batch; that cost was not measured. Turn it on with
    // this property if a node's direct memory grows. See journal/decisions/libraries.md.
    if (System.getProperty("io.netty.leakDetection.level") == null) {
      ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }
  }

  private static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

  /** For library calls that block: name look-ups, and opening and closing ZooKeeper sessions. */
  private final ExecutorService blocking =
      Executors.newCachedThreadPool(NettyLoop.threads("blocking"));

  private @Nullable CpuMeter cpu;
  private @Nullable EarlyCollector collector;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final CompletableFuture<Void> joined = new CompletableFuture<>();
  private final Set<Strand> strands = ConcurrentHashMap.newKeySet();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final NettyLoop loop;
  private final NettyNetwork network;
  private final SessionMetastore metastore;
  private final JobCipher cipher;
  private final EncryptingMetastore encrypting;
  private final Access access;
  private volatile @Nullable BusySignal busySignal;
  private @Nullable FolderLock lock;
  private @Nullable Disk disk;
  private @Nullable Path trail;
  private volatile @Nullable TraceFile trace;
  private volatile byte @Nullable [] reserve;
  private volatile boolean rehearsing;
  private volatile Runnable startRehearsal = () -> {};

  private RealWorld(Access access, Consumer<Throwable> onFailure) {
    this.access = access;
    loop =
        new NettyLoop(
            cause -> {
              onFailure.accept(cause);
              ended.completeExceptionally(cause);
            });
    network = new NettyNetwork(loop, ALLOCATOR, blocking, access, Protocol.OF_THIS_BUILD);
    metastore =
        access.settings().ownZooKeeper()
            ? onZooKeeper(access, access.settings().members())
            : onMembers(access);
    cipher = new JobCipher(access.secret());
    encrypting = new EncryptingMetastore(metastore, cipher);
    blocking.execute(encrypting::prepare);
  }

  SessionMetastore onZooKeeper(Access access, List<HostAndPort> servers) {
    return new SessionMetastore(
        loop, listener -> new ZooKeeperDialer(loop, blocking, access, servers, listener));
  }

  /** The members are reached over links of their own, which the node's receiver never hears of. */
  private SessionMetastore onMembers(Access access) {
    NettyNetwork links =
        new NettyNetwork(loop, ALLOCATOR, blocking, access, Protocol.OF_THIS_BUILD);
    Messenger messenger = new Messenger(loop, links, ALLOCATOR);
    return new SessionMetastore(
        loop,
        listener -> {
          MemberDialer dialer =
              new MemberDialer(loop, messenger, access.settings().members(), listener);
          links.onDenial(dialer::denied);
          return dialer;
        });
  }

  /**
   * A world that does not listen and has no disk.
   *
   * @param onFailure called once if a task throws, after which no task runs
   */
  public static RealWorld client(Access access, Consumer<Throwable> onFailure) {
    return new RealWorld(access, onFailure);
  }

  /**
   * A node's world, which locks its folder and keeps its disk in {@code data} there.
   *
   * @param onFailure {@link #halt}, unless the node shares its process
   */
  public static RealWorld node(
      Access access,
      Path dir,
      HostAndPort listen,
      HostAndPort advertised,
      Consumer<Throwable> onFailure) {
    access.requireSafeToListen(listen);
    RealWorld world = new RealWorld(access, onFailure);
    try {
      world.lock = FolderLock.take(dir);
      world.disk = new FolderDisk(dir.resolve("data"));
      world.trail = dir.resolve("trail");
      world.network.bind(listen, advertised);
      return world;
    } catch (IOException e) {
      world.close();
      throw new SetupException("cannot use the folder " + dir + ": " + e, e);
    } catch (SetupException e) {
      world.close();
      throw e;
    }
  }

  /** Lets a coordinator with this folder open jobs' records after the secret has been changed. */
  public void rememberKeysIn(Path dir) {
    recallKeysFrom(dir);
    onceJoined(() -> cipher.rememberIn(keyFileIn(dir)));
  }

  /** The same for a client in that coordinator's process. */
  public void recallKeysFrom(Path dir) {
    cipher.recallFrom(keyFileIn(dir));
  }

  private static Path keyFileIn(Path dir) {
    return dir.resolve("job-keys");
  }

  /** Ends the process at once, as a crash would: half-changed state must not be acted on. */
  public static void halt(Throwable cause) {
    try {
      if (cause instanceof SetupException) {
        LoggerFactory.getLogger(RealWorld.class).error("Stopping: {}", cause.getMessage());
      } else {
        LoggerFactory.getLogger(RealWorld.class).error("Stopping after a failure", cause);
      }
    } finally {
      exit(HALTED);
    }
  }

  /** Ends the process once its log has had a moment. No hook of a job's code can hold that up. */
  public static void exit(int status) {
    LockSupport.parkNanos(LOG_WAIT_NANOS);
    Runtime.getRuntime().halt(status);
  }

  /** Runs a task on the loop and waits for it. What it throws is thrown here, and stops nothing. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public <T> T call(Supplier<T> task) {
    if (loop.events().inEventLoop()) {
      return task.get();
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(task, loop);
    try {
      CompletableFuture.anyOf(result, ended).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    if (!result.isDone()) {
      throw new IllegalStateException("the connection to the cluster is closed");
    }
    return result.join();
  }

  @Override
  public EventLoop loop() {
    return loop;
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public LongBuffer lastingWords() {
    return trail == null ? World.super.lastingWords() : LastingWords.in(trail);
  }

  /** Has the attempts that begin from now on write a trace to this file. */
  public void traceTo(Path file) {
    trace = new TraceFile(file, TraceFile.FULL_BYTES, strand("trace"));
  }

  @Override
  public @Nullable Consumer<String> trace() {
    return trace;
  }

  @Override
  public Disk disk() {
    if (disk == null) {
      throw new IllegalStateException("a client has no disk");
    }
    return disk;
  }

  /** Connects at its first use. */
  @Override
  public Metastore metastore() {
    return encrypting;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public ByteBufAllocator allocator() {
    return ALLOCATOR;
  }

  @Override
  public CpuUse cpuUse() {
    if (cpu == null) {
      cpu = CpuMeter.ofThisProcess();
    }
    return cpu.use();
  }

  @Override
  public long loopCpuMs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }

  @Override
  public void whileLoopIsBusy(String address, byte[] message) {
    BusySignal signal = busySignal;
    if (signal == null) {
      signal =
          new BusySignal(
              loop,
              its -> new NettyNetwork(its, ALLOCATOR, blocking, access, Protocol.OF_THIS_BUILD));
      busySignal = signal;
    }
    signal.aim(address, message);
  }

  @Override
  public void joined(ClusterId cluster) {
    network.joined(cluster);
    joined.complete(null);
  }

  /** Runs a task, which may block, once the node has {@link #joined} its cluster. */
  public void onceJoined(Runnable task) {
    var unused = joined.thenRunAsync(task, blocking);
  }

  @Override
  public void refuseToRun(String reason) {
    throw new SetupException(reason);
  }

  /** Says what {@link #wantRehearsal} does, the first time. */
  public void onRehearsalWanted(Runnable start) {
    startRehearsal = start;
  }

  @Override
  public void wantRehearsal() {
    Runnable start = startRehearsal;
    startRehearsal = () -> {};
    start.run();
  }

  public void setRehearsing(boolean rehearsing) {
    this.rehearsing = rehearsing;
  }

  @Override
  public boolean isRehearsing() {
    return rehearsing;
  }

  @Override
  public boolean isCompiling() {
    return Compilers.areBusy();
  }

  @Override
  public long compilingMs() {
    return Compilers.totalMs();
  }

  /** Sets memory aside for {@link #releaseReserve}, unless some is. */
  public void keepReserve(int bytes) {
    if (reserve == null) {
      reserve = new byte[bytes];
    }
  }

  @Override
  public void releaseReserve() {
    reserve = null;
  }

  @Override
  public void mayPauseNow() {
    if (collector == null) {
      collector = EarlyCollector.ofThisProcess();
    }
    collector.maybeCollect();
  }

  @Override
  public Strand strand(String name) {
    ThreadStrand strand = new ThreadStrand(name, loop, strands::remove);
    strands.add(strand);
    strand.start();
    return strand;
  }

  /** Stops as a crash would, but frees the threads, sockets and folder. */
  @Override
  public void close() {
    loop.close(
        () -> {
          network.close();
          metastore.close();
        });
    strands.forEach(Strand::close);
    BusySignal signal = busySignal;
    if (signal != null) {
      signal.close();
    }
    if (lock != null) {
      lock.close();
    }
    ended.complete(null);
  }
}
