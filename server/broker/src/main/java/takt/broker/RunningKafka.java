package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kafka.server.BrokerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.KRaftMetadataCache;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Kafka on a folder that has caught up, with what watches over it, from a start to a stop. */
final class RunningKafka implements AutoCloseable {
  /** How long a broker that stops may take to hand over its partitions. */
  static final Duration HANDOVER = Duration.ofSeconds(4);

  private static final Logger LOG = LoggerFactory.getLogger(RunningKafka.class);

  private final KafkaRaftServer kafka;
  private final BrokerServer broker;
  private final RoomWatch room = new RoomWatch();
  private final SegmentScrubber scrubber;
  private final Leaders leaders;
  private final Growth growth;
  private final SlowCopies slowCopies;
  private final CurrentEnds ends;
  private final QuorumContact contact = new QuorumContact(System::nanoTime);
  private final ConnectionGate doors;
  private final AgreedClock clock;

  /**
   * Returns once Kafka serves clients.
   *
   * @param mayServe clients are turned away until it holds
   * @param restart is told, by any thread, why Kafka must stop and catch up
   */
  RunningKafka(
      BrokerOptions options,
      Map<String, String> overrides,
      LogFolder folder,
      RepairTurn turn,
      BooleanSupplier mayServe,
      Consumer<String> restart)
      throws IOException {
    var settings = BrokerSettings.of(options, folder.root());
    settings.putAll(overrides);
    if (SafeSettings.class.getName().equals(settings.get("alter.config.policy.class.name"))) {
      HeldInput.BROKERS.put(settings.getProperty("log.dirs"), options);
    }
    List<PeerBroker> peers = PeerBroker.of(options);
    scrubber = new SegmentScrubber(folder, peers, turn, this::segments, this::ifUnchanged, restart);
    leaders = new Leaders(options);
    clock = new AgreedClock(peers);
    Guards.OWNERS.put(
        folder.root().toString(),
        new Guards.Owner(room, scrubber, folder.ledger(), contact, clock, this::isOnAllReplicas));
    room.start(options.index(), folder, peers, () -> restart.accept("its disk is full"));
    doors =
        new ConnectionGate(
            options.self(), options.ownersOnly(), () -> mayServe.getAsBoolean() && contact.holds());
    clock.start();
    try {
      kafka = new KafkaRaftServer(KafkaConfig.fromProps(settings, false), Time.SYSTEM);
      broker =
          (BrokerServer)
              ((scala.Option<?>) HiddenFields.get(kafka, KafkaRaftServer.class, "broker")).get();
      kafka.startup();
      SafeSettings.METADATA.put(
          settings.getProperty("log.dirs"), broker.metadataCache()::currentImage);
      readIndexes();
    } catch (RuntimeException e) {
      room.close();
      doors.close();
      clock.close();
      LOG.error("Kafka did not start", e);
      throw new IOException(
          ("Kafka did not start on %s: %s. If that folder is damaged and other brokers have its"
                  + " data, move it away and start the broker again")
              .formatted(folder, e.getMessage()),
          e);
    }
    KRaftMetadataCache metadata = broker.metadataCache();
    var quorum = broker.sharedServer().raftManager().client();
    // The only voter cannot be outvoted.
    if (options.ensemble().voters() > 1 || !options.ensemble().votes(options.index())) {
      contact.watch(
          () -> quorum.highWatermark().orElse(0) - 1, () -> metadata.currentImage().offset());
    }
    growth =
        new Growth(
            options,
            () ->
                Optional.of(metadata.currentImage())
                    .filter(any -> quorum.leaderAndEpoch().isLeader(options.index())));
    slowCopies = new SlowCopies(options.index(), settings.getProperty("log.dirs"), broker);
    Openings.started(broker.dataPlaneRequestProcessor());
    ends = new CurrentEnds(broker, options.ensemble());
    ends.start();
    slowCopies.start();
    growth.start();
    scrubber.start();
    leaders.start();
  }

  boolean servesClients() {
    return contact.holds();
  }

  /** Left to itself, Kafka waits minutes for a quorum that has stopped too. */
  @Override
  public void close() {
    scrubber.close();
    leaders.close();
    growth.close();
    slowCopies.close();
    ends.close();
    clock.close();
    broker.shutdown(HANDOVER);
    kafka.shutdown();
    kafka.awaitShutdown();
    doors.close();
    room.close();
  }

  /** Whether every replica is known to have all that is committed. */
  private boolean isOnAllReplicas(TopicPartition partition) {
    var topic = broker.metadataCache().currentImage().topics().getTopic(partition.topic());
    var state = topic == null ? null : topic.partitions().get(partition.partition());
    return contact.holds() && state != null && state.isr.length == state.replicas.length;
  }

  /** Brings into memory, while it is known to be sound, what decides if records show or expire. */
  private void readIndexes() {
    for (UnifiedLog log : broker.logManager().allLogs()) {
      for (LogSegment segment : log.logSegments()) {
        try {
          AbortedTransactions.of(segment.txnIndex());
          segment.largestTimestamp();
        } catch (IOException | KafkaException e) {
          LOG.debug("Kafka has dropped {} meanwhile", segment, e);
        }
      }
    }
  }

  private Map<Path, NavigableMap<Long, SegmentScrubber.Known>> segments() {
    Map<Path, NavigableMap<Long, SegmentScrubber.Known>> logs = new HashMap<>();
    for (UnifiedLog log : broker.logManager().allLogs()) {
      logs.put(log.dir().toPath(), segmentsOf(log));
    }
    return logs;
  }

  private static NavigableMap<Long, SegmentScrubber.Known> segmentsOf(UnifiedLog log) {
    NavigableMap<Long, SegmentScrubber.Known> known = new TreeMap<>();
    List<LogSegment> segments = log.logSegments();
    for (int index = 0; index < segments.size(); index++) {
      long to =
          index + 1 < segments.size() ? segments.get(index + 1).baseOffset() : KafkaSegment.OPEN;
      known.put(
          segments.get(index).baseOffset(),
          new SegmentScrubber.Known(segments.get(index).size(), to, log.config().compact));
    }
    return known;
  }

  /** A {@link SegmentRepair.SegmentLock}, with the lock that Kafka holds to change a log. */
  private boolean ifUnchanged(Path segment, SegmentScrubber.Known known, SegmentScrubber.Work work)
      throws IOException {
    for (UnifiedLog log : broker.logManager().allLogs()) {
      if (log.dir().toPath().equals(segment.getParent())) {
        synchronized (lockOf(log)) {
          if (known.equals(segmentsOf(log).get(KafkaSegment.baseOffset(segment)))) {
            work.run();
            return true;
          }
        }
      }
    }
    return false;
  }

  static Object lockOf(UnifiedLog log) {
    return HiddenFields.get(log, UnifiedLog.class, "lock");
  }
}
