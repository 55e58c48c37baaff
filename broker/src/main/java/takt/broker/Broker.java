package takt.broker;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.utils.Time;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running broker. */
public final class Broker implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Broker.class);

  /** How long a broker that is told to end may take to hand over its partitions. */
  private static final long HANDOVER_MS = 4_000;

  private final FileChannel lock;
  private final CatchUpServer catchUp;
  private final Patrol patrol;
  private final Seals seals;
  private final Leaders leaders;
  private final KafkaRaftServer kafka;

  private Broker(
      FileChannel lock,
      CatchUpServer catchUp,
      Patrol patrol,
      Seals seals,
      Leaders leaders,
      KafkaRaftServer kafka) {
    this.lock = lock;
    this.catchUp = catchUp;
    this.patrol = patrol;
    this.seals = seals;
    this.leaders = leaders;
    this.kafka = kafka;
  }

  /**
   * Takes the folder, the index and the ensemble of a broker on loopback, then NAME=VALUE settings.
   */
  public static void main(String[] args) throws IOException, InterruptedException {
    Map<String, String> overrides = new HashMap<>();
    for (int at = 3; at < args.length; at++) {
      String[] setting = args[at].split("=", 2);
      overrides.put(setting[0], setting[1]);
    }
    run(
        new BrokerOptions(
            Path.of(args[0]),
            Integer.parseInt(args[1]),
            Ensemble.parse(args[2]),
            Optional.empty(),
            false),
        overrides);
  }

  /** Runs a broker until the process ends. */
  public static void run(BrokerOptions options) throws IOException, InterruptedException {
    run(options, Map.of());
  }

  private static void run(BrokerOptions options, Map<String, String> overrides)
      throws IOException, InterruptedException {
    try (Broker broker = start(options, overrides)) {
      Runtime.getRuntime().addShutdownHook(new Thread(broker::handOver));
      broker.kafka.awaitShutdown();
    }
  }

  /**
   * Returns once the broker serves clients, which needs the other members to be started too.
   *
   * @param overrides Kafka settings that replace Takt's
   */
  public static Broker start(BrokerOptions options, Map<String, String> overrides)
      throws IOException, InterruptedException {
    requireTlsOffLoopback(options);
    Patches.apply();
    FileChannel lock = lock(options.dir());
    LogFolder folder = new LogFolder(options.dir());
    Seals seals;
    try {
      seals = new Seals(folder);
      new Survey(options, folder, seals).run();
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
    CatchUpServer catchUp = new CatchUpServer(options, folder);
    try {
      List<Mender.Donor> donors = new ArrayList<>(Peer.of(options));
      donors.add(folder); // It may still hold what is damaged in a log that is taken in its place.
      Path scratch = options.dir().resolve("patch");
      Mender mender = new Mender(donors, scratch);
      new CatchUp(options, folder, mender, new Refill(donors, scratch), seals).await();
      var settings = BrokerSettings.of(options, folder.root());
      settings.putAll(overrides);
      KafkaRaftServer kafka = startKafka(KafkaConfig.fromProps(settings, false), options.dir());
      catchUp.announceServing();
      LOG.info("Broker {} serves clients on {}", options.index(), options.self().clientAddress());
      Patrol patrol = new Patrol(folder, mender);
      patrol.start();
      seals.start();
      Leaders leaders = new Leaders(options);
      leaders.start();
      return new Broker(lock, catchUp, patrol, seals, leaders, kafka);
    } catch (IOException | RuntimeException | InterruptedException e) {
      catchUp.close();
      lock.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (lock;
        catchUp;
        patrol;
        seals;
        leaders) {
      kafka.shutdown();
      kafka.awaitShutdown();
    }
  }

  private static KafkaRaftServer startKafka(KafkaConfig config, Path dir) throws IOException {
    try {
      var kafka = new KafkaRaftServer(config, Time.SYSTEM);
      kafka.startup();
      return kafka;
    } catch (RuntimeException e) {
      LOG.error("Kafka did not start", e);
      throw new IOException(
          ("Kafka did not start on %s: %s. If that folder is damaged and other brokers have its"
                  + " data, move it away and start the broker again")
              .formatted(dir, e.getMessage()),
          e);
    }
  }

  /** Kafka waits minutes for a quorum that has stopped too, though all it holds is on disk. */
  private void handOver() {
    Thread shutdown = new Thread(kafka::shutdown);
    shutdown.start();
    try {
      shutdown.join(HANDOVER_MS);
      seals.round();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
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
