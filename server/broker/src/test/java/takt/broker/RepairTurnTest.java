package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three brokers that all say that they serve. */
@Timeout(120)
class RepairTurnTest {
  private final BlockingQueue<Integer> restarts = new LinkedBlockingQueue<>();
  private StoppedBrokers brokers;

  @BeforeEach
  void serve(@TempDir Path root) throws IOException {
    brokers = new StoppedBrokers(root, 3);
    for (int broker = 0; broker < 3; broker++) {
      Folders.log(brokers.folder(broker), 2, "111111");
      brokers.server(broker).announce(() -> true);
    }
  }

  @AfterEach
  void close() throws IOException {
    brokers.close();
  }

  /** A broker goes on saying that it serves for a while after its patrol has asked to restart. */
  @Test
  void twoDamagedBrokersRestartOneAfterTheOther() throws Exception {
    int first;
    try (SegmentScrubber one = patrolOverDamage(1);
        SegmentScrubber two = patrolOverDamage(2)) {
      one.start();
      two.start();
      first = restarts.take();
      for (Integer next; (next = restarts.poll(3, TimeUnit.SECONDS)) != null; ) {
        assertThat(next).as("the broker that restarts").isEqualTo(first);
      }

      (first == 1 ? one : two).close();
      restarts.removeIf(broker -> broker == first);
      turn(first);
      assertThat(restarts.take()).isEqualTo(3 - first);
    }
  }

  @Test
  void aBrokerWaitsForOneWithAHigherIndexToGiveWay() throws Exception {
    RepairTurn lower = turn(1);
    RepairTurn higher = turn(2);
    brokers.server(2).announceLeaving(true);
    FutureTask<Boolean> lowerGoes = new FutureTask<>(() -> settle(lower));
    new Thread(lowerGoes).start();
    PeerBroker asked = PeerBroker.of(brokers.options(0)).get(0);
    while (asked.settled().filter(BrokerStatus::leaving).isEmpty()) {
      Thread.sleep(10);
    }
    assertThat(lowerGoes).isNotDone();

    brokers.server(2).announceLeaving(false);
    assertThat(lowerGoes.get()).isTrue();
    assertThat(higher.take()).isFalse();
  }

  @Test
  void aBrokerThatGetsNoTurnHoldsNobodyUp() throws Exception {
    brokers.server(0).announce(() -> false);
    assertThat(turn(1).take()).isFalse();

    brokers.server(0).announce(() -> true);
    assertThat(settle(turn(2))).isTrue();
  }

  /** Tries again for a while, since a broker that is slow to answer counts as silent. */
  private static boolean settle(RepairTurn turn) throws Exception {
    for (int tries = 0; tries < 500 && !turn.take(); tries++) {
      Thread.sleep(100);
    }
    return turn.take();
  }

  private RepairTurn turn(int broker) throws IOException {
    return new RepairTurn(brokers.options(broker), brokers.server(broker)::announceLeaving);
  }

  private SegmentScrubber patrolOverDamage(int broker) throws IOException {
    Path log = brokers.folder(broker).path(Folders.LOG);
    List<Path> segments = KafkaSegment.list(log);
    NavigableMap<Long, SegmentScrubber.Known> known = new TreeMap<>();
    for (Path segment : segments) {
      long base = KafkaSegment.baseOffset(segment);
      long to = segment.equals(segments.get(2)) ? KafkaSegment.OPEN : base + 4;
      known.put(base, new SegmentScrubber.Known(Files.size(segment), to, false));
    }
    Path damaged = segments.get(broker - 1);
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[bytes.length - 2] ^= 1;
    Files.write(damaged, bytes);
    return new SegmentScrubber(
        brokers.folder(broker),
        PeerBroker.of(brokers.options(broker)),
        turn(broker),
        () -> Map.of(log, known),
        (segment, as, work) -> false,
        reason -> restarts.add(broker));
  }
}
