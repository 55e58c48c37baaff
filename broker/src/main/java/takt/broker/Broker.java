package takt.broker;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.apache.kafka.common.utils.internals.Exit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One broker. It catches up and runs Kafka, and does both again when Kafka's files turn out to be
 * damaged or its disk has been full.
 */
public final class Broker implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Broker.class);
  private static final Duration LONGEST_STOP = Duration.ofMinutes(1);

  private final BrokerOptions options;
  private final Map<String, String> overrides;
  private final FileChannel lock;
  private final LogFolder folder;
  private final CatchUpServer server;

  /** Why Kafka must start again. One reason is enough, so further ones are dropped. */
  private final BlockingQueue<String> restart = new ArrayBlockingQueue<>(1);

  private volatile @Nullable RunningKafka kafka;

  private Broker(BrokerOptions options, Map<String, String> overrides) throws IOException {
    requireTlsOffLoopback(options);
    Patches.apply();
    this.options = options;
    this.overrides = overrides;
    lock = lock(options.dir());
    folder = new LogFolder(options.dir());
    try {
      new Identity(options, folder).establish();
      folder.takeOver();
      server = new CatchUpServer(options, folder);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Runs a broker until the process ends. */
  public static void run(BrokerOptions options) throws IOException, InterruptedException {
    run(options, Map.of());
  }

  static void run(BrokerOptions options, Map<String, String> overrides)
      throws IOException, InterruptedException {
    Broker broker = new Broker(options, overrides);
    Exit.setHaltProcedure(broker::halt);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> broker.stopWithin(RunningKafka.HANDOVER)));
    broker.serve();
    while (true) {
      LOG.warn("Kafka stops, and starts again once it has caught up: {}", broker.restart.take());
      if (!broker.stopWithin(LONGEST_STOP)) {
        throw new IOException("Kafka did not stop. Start this broker again");
      }
      broker.folder.takeOver();
      broker.serve();
    }
  }

  /**
   * Returns once the broker serves clients, which needs the other members to be started too. Unlike
   * {@link #run}, it never starts Kafka a second time.
   *
   * @param overrides Kafka settings that replace Takt's
   */
  public static Broker start(BrokerOptions options, Map<String, String> overrides)
      throws IOException, InterruptedException {
    Broker broker = new Broker(options, overrides);
    try {
      broker.serve();
      return broker;
    } catch (IOException | RuntimeException | InterruptedException e) {
      broker.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (lock;
        server) {
      stop();
    }
  }

  private void serve() throws IOException, InterruptedException {
    awaitRoom();
    new CatchUp(options, folder).await();
    restart.clear();
    kafka = new RunningKafka(options, overrides, folder, this::askForRestart);
    server.announce(true);
    LOG.info("Broker {} serves clients on {}", options.index(), options.self().clientAddress());
  }

  private void awaitRoom() throws InterruptedException {
    for (int seconds = 0; DiskReserve.of(folder.root()) == DiskReserve.NONE; seconds++) {
      if (seconds % 10 == 0) {
        LOG.warn("Not serving yet: the disk of {} is full. Add room", folder);
      }
      Thread.sleep(1_000);
    }
  }

  private void askForRestart(String reason) {
    var unused = restart.offer(reason);
  }

  /** Kafka ends the process when a write fails. If the disk is just full, only Kafka need stop. */
  private void halt(int status, @Nullable String message) {
    if (DiskReserve.of(folder.root()) != DiskReserve.NONE) {
      Runtime.getRuntime().halt(status);
    }
    askForRestart("its disk is full");
    throw new IllegalStateException("the disk is full");
  }

  private void stop() {
    server.announce(false);
    RunningKafka running = kafka;
    if (running != null) {
      running.close();
      kafka = null;
    }
  }

  /** All that Kafka holds is on disk, so nothing is lost if the process ends before it stops. */
  private boolean stopWithin(Duration limit) {
    Thread stopping = new Thread(this::stop, "stop");
    stopping.setDaemon(true);
    stopping.start();
    try {
      stopping.join(limit.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return kafka == null;
  }

  private static void requireTlsOffLoopback(BrokerOptions options) throws IOException {
    if (options.tls().isEmpty() && !options.self().onLoopback()) {
      throw new IllegalArgumentException(
          "a broker on "
              + options.self().host()
              + " is off loopback, and needs a cluster with TLS; make one with 'takt cluster init'");
    }
  }

  private static FileChannel lock(Path dir) throws IOException {
    Path file = Files.createDirectories(dir).resolve("broker.lock");
    FileChannel lock = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another broker is running in " + dir);
    }
    return lock;
  }
}
