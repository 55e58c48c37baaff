package takt.broker;

import static java.util.stream.Collectors.toSet;
import static java.util.stream.Collectors.toUnmodifiableMap;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import kafka.cluster.Partition;
import kafka.server.BrokerServer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Verdicts.Verdict;

/**
 * One broker's part in {@link SittingOut}. It judges the {@link Pace} of its followers, and stores
 * its {@link Verdicts}. It acts only on what the metadata then says, as all other brokers do. See
 * journal/decisions/slow-copies-sit-out.md.
 */
final class SlowCopies implements AutoCloseable {
  /** By log folder, since tests run several brokers in a process. */
  static final Map<String, SlowCopies> BY_FOLDER = new ConcurrentHashMap<>();

  /** An operator's setting of how far a follower may trail another. With 0 none sits out. */
  static final String LATE_SETTING = "takt.sit.out.after.ms";

  private static final long USUAL_LATE_MS = 20;
  private static final Logger LOG = LoggerFactory.getLogger(SlowCopies.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  private record Follower(long epoch, Pace pace) {}

  private final int self;
  private final String folder;
  private final BrokerServer broker;
  private final ControllerCalls controller;
  private final Map<Integer, Follower> followers = new ConcurrentHashMap<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile Sitters sitters = Sitters.NONE;
  private volatile long lateNanos = TimeUnit.MILLISECONDS.toNanos(USUAL_LATE_MS);

  SlowCopies(int self, String folder, BrokerServer broker) {
    this.self = self;
    this.folder = folder;
    this.broker = broker;
    controller = new ControllerCalls(broker.clientToControllerChannelManager());
  }

  void start() {
    BY_FOLDER.put(folder, this);
    Daemons.of("slow-copies", this::run).start();
  }

  /** No interrupt, since the thread runs Kafka's code, whose files that would close. */
  @Override
  public void close() {
    BY_FOLDER.remove(folder, this);
    closed.countDown();
  }

  Sitters sitters() {
    return sitters;
  }

  /** Takes a follower's fetch. */
  void time(Partition partition, UnifiedLog log, int follower, long end) {
    LogState.of(log)
        .race
        .arrive(
            follower,
            end,
            partition.getLeaderEpoch(),
            System.nanoTime(),
            () -> runners(partition),
            this::addRace);
  }

  /** One that catches up after a start holds up nothing, and so is not judged. */
  private List<Integer> runners(Partition partition) {
    List<Integer> runners = new ArrayList<>(partition.assignmentState().replicas());
    runners.removeIf(
        each ->
            each == self
                || !(partition.partitionState().isr().contains(each) || sitters.has(each)));
    return runners;
  }

  private void addRace(int first, int follower, long behindNanos) {
    Follower winner = followers.get(first);
    Follower loser = followers.get(follower);
    if (winner != null && loser != null) {
      boolean isClear = behindNanos >= lateNanos;
      winner.pace.addRace(isClear ? Pace.Race.WON : Pace.Race.CLOSE);
      loser.pace.addRace(isClear ? Pace.Race.LOST : Pace.Race.CLOSE);
      loser.pace.addTrail(behindNanos);
    }
  }

  private void run() {
    try {
      long roundNanos = System.nanoTime();
      while (!closed.await(LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS)) {
        boolean endsRound = System.nanoTime() - roundNanos >= Pace.ROUND.toNanos();
        roundNanos = endsRound ? System.nanoTime() : roundNanos;
        try {
          look(broker.metadataCache().currentImage(), endsRound);
        } catch (RuntimeException e) {
          LOG.warn("Could not look for slow brokers, and will try again", e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void look(MetadataImage metadata, boolean endsRound) {
    ClusterFacts facts = ClusterFacts.of(metadata);
    Verdicts verdicts = Verdicts.of(facts);
    Set<Integer> now = verdicts.sitters(metadata.cluster()::broker);
    if (!now.equals(sitters.trailsNanos().keySet())) {
      LOG.warn("The brokers that are slow, and sit out: {}", now.isEmpty() ? "none" : now);
    }
    sitters =
        new Sitters(
            now.stream().collect(toUnmodifiableMap(each -> each, this::trailNanos)), lateNanos);
    if (endsRound) {
      long lateMs = facts.number(LATE_SETTING).orElse(USUAL_LATE_MS);
      lateNanos = TimeUnit.MILLISECONDS.toNanos(lateMs);
      Set<Verdict> stored =
          verdicts.all().stream().filter(each -> each.judge() == self).collect(toSet());
      Set<Verdict> found = judge(metadata, stored);
      Set<Verdict> wanted = lateMs == 0 ? Set.of() : found;
      if (!wanted.equals(stored)) {
        controller.replaceFacts(names(stored), names(wanted));
      }
    }
    if (!now.isEmpty()) {
      ledPartitions().forEach(Partition::maybeShrinkIsr);
      controller.elect(leadsToTake(metadata));
    }
  }

  private long trailNanos(int broker) {
    Follower follower = followers.get(broker);
    return follower == null ? 0 : follower.pace.trailNanos();
  }

  private Set<Verdict> judge(MetadataImage metadata, Set<Verdict> stored) {
    for (Partition partition : ledPartitions()) {
      var log = partition.log();
      if (log.isDefined()) {
        LogState.of(log.get())
            .race
            .tellOfStragglers(
                partition.getLeaderEpoch(),
                System.nanoTime(),
                Math.max(lateNanos, Pace.ROUND.toNanos()),
                follower -> runners(partition).contains(follower),
                this::addRace);
      }
    }
    Set<Verdict> found = new HashSet<>();
    for (BrokerRegistration other : metadata.cluster().brokers().values()) {
      var verdict = new Verdict(other.id(), other.epoch(), self);
      Follower known = followers.get(other.id());
      if (known == null || known.epoch != other.epoch()) {
        known = new Follower(other.epoch(), new Pace(stored.contains(verdict)));
        followers.put(other.id(), known);
      }
      known.pace.endRound();
      if (known.pace.isSlow()) {
        found.add(verdict);
      }
    }
    return found;
  }

  private List<Partition> ledPartitions() {
    List<Partition> led = new ArrayList<>();
    for (UnifiedLog log : broker.logManager().allLogs()) {
      var partition = broker.replicaManager().onlinePartition(log.topicPartition());
      if (partition.isDefined() && partition.get().isLeader()) {
        led.add(partition.get());
      }
    }
    return led;
  }

  /** The broker that is next in line asks, since the slow one would be slow at that too. */
  private List<TopicPartition> leadsToTake(MetadataImage metadata) {
    List<TopicPartition> leads = new ArrayList<>();
    for (TopicImage topic : metadata.topics().topicsById().values()) {
      topic
          .partitions()
          .forEach(
              (index, state) -> {
                if (sitters.has(state.leader) && nextInLine(state) == self) {
                  leads.add(new TopicPartition(topic.name(), index));
                }
              });
    }
    return leads;
  }

  private int nextInLine(PartitionRegistration state) {
    return IntStream.of(state.replicas)
        .filter(each -> !sitters.has(each) && IntStream.of(state.isr).anyMatch(i -> i == each))
        .findFirst()
        .orElse(-1);
  }

  private static Set<String> names(Set<Verdict> verdicts) {
    return verdicts.stream().map(Verdict::name).collect(toSet());
  }
}
