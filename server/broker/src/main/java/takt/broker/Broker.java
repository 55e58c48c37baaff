package takt.broker;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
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

  private final Map<String, String> overrides;
  private final FileChannel lock;
  private final LogFolder folder;
  private final ClusterIdChoice choice;
  private final CatchUpServer server;

  /** Why Kafka must start again. One reason is enough, so further ones are dropped. */
  private final BlockingQueue<String> restart = new ArrayBlockingQueue<>(1);

  private volatile @Nullable RunningKafka kafka;

  private Broker(BrokerOptions options, Map<String, String> overrides) throws IOException {
    requireTlsOffLoopback(options);
    if (options.tls().isEmpty() && !SocketLists.exist()) {
      LOG.warn("This system does not tell whose a connection is, so all its users can reach Kafka");
    }
    Patches.apply();
    this.overrides = overrides;
    lock = lock(options.dir());
    folder = new LogFolder(options.dir());
    try {
      choice = new ClusterIdChoice(options, folder);
      server = new CatchUpServer(options, folder, choice.standing());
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
    BrokerOptions settled = broker.settle();
    broker.serve(settled);
    while (true) {
      LOG.warn("Kafka stops, and starts again once it has caught up: {}", broker.restart.take());
      if (!broker.stopWithin(LONGEST_STOP)) {
        throw new IOException("Kafka did not stop. Start this broker again");
      }
      broker.folder.takeOver();
      broker.serve(settled);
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
      broker.serve(broker.settle());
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

  /** Returns the options with the cluster's id, once that is known. */
  private BrokerOptions settle() throws IOException, InterruptedException {
    BrokerOptions options = StartupRetry.await(choice::attempt);
    folder.takeOver();
    server.settle(options.ensemble().clusterId());
    return options;
  }

  private void serve(BrokerOptions options) throws IOException, InterruptedException {
    new CatchUp(options, folder).await();
    restart.clear();
    RepairTurn turn = new RepairTurn(options, server::announceLeaving);
    FoundingNote note = new FoundingNote(options);
    AtomicBoolean isNoted = new AtomicBoolean(note.isInPlace());
    RunningKafka running =
        new RunningKafka(options, overrides, folder, turn, isNoted::get, this::askForRestart);
    kafka = running;
    StartupRetry.await(
        () -> {
          note.write();
          return note;
        });
    isNoted.set(true);
    server.announce(running::servesClients);
    LOG.info("Broker {} serves clients on {}", options.index(), options.self().clientAddress());
  }

  private void askForRestart(String reason) {
    var unused = restart.offer(reason);
  }

  /** Kafka ends the process when a write fails. If the disk is just full, only Kafka need stop. */
  private void halt(int status, @Nullable String message) {
    if (DiskReserve.of(folder.root()) != DiskReserve.NONE) {
      try {
        doubtSealsIfStarting();
      } finally {
        Runtime.getRuntime().halt(status);
      }
    }
    askForRestart("its disk is full");
    throw new IllegalStateException("the disk is full");
  }

  /**
   * Should Kafka meet damage that {@link StartReads} has not foreseen, it would end the process at
   * every start, unless the next one finds that damage first.
   */
  private void doubtSealsIfStarting() {
    if (kafka == null) {
      try {
        folder.doubtSeals();
        LOG.warn("Kafka did not start. Start this broker again, and it checks every segment first");
      } catch (IOException e) {
        LOG.warn("Kafka did not start, and the seals in {} could not be marked", folder, e);
      }
    }
  }

  private void stop() {
    server.announce(() -> false);
    RunningKafka running = kafka;
    if (running != null) {
      running.close();
      kafka = null;
    }
  }

  /** All that Kafka holds is on disk, so nothing is lost if the process ends before it stops. */
  private boolean stopWithin(Duration limit) {
    Thread stopping = Daemons.of("stop", this::stop);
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

  /** Kafka makes its files as the umask says. A volume may be ours only through its group. */
  private static void closeToOthers(Path dir) throws IOException {
    try {
      Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx------"));
    } catch (FileSystemException e) {
      if (Files.getPosixFilePermissions(dir).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        throw new IOException(
            "all users could read the records in %s. As its owner, run: chmod o= %s"
                .formatted(dir, dir),
            e);
      }
    }
  }

  private static FileChannel lock(Path dir) throws IOException {
    closeToOthers(Files.createDirectories(dir));
    Path file = dir.resolve("broker.lock");
    FileChannel lock = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another broker is running in " + dir);
    }
    return lock;
  }
}
