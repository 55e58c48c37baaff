package takt.kafka.source.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.NewPartitions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.kafka.SharedBroker;
import takt.kafka.source.ReaderRun;

/** A partition's first records are in the batches of their stamps, however soon they come. */
@Timeout(120)
class NewPartitionTest {
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", PartitionCount.FEW_PARTITIONS + 1 + ", false"})
  void noBatchClosesWithoutIt(int partitions, boolean busy) throws Exception {
    String topic = SharedBroker.newName();
    try (ReaderRun run = new ReaderRun(topic, "partitions=" + partitions).untilNow();
        var producer = SharedBroker.producer(Map.of("linger.ms", 0))) {
      for (int added = partitions; added < partitions + 3; added++) {
        FutureTask<String> cutting = new FutureTask<>(() -> untilOutgrown(run));
        new Thread(cutting).start();
        SharedBroker.ADMIN
            .createPartitions(Map.of(topic, NewPartitions.increaseTo(added + 1)))
            .all()
            .get();
        long stampMs = producer.send(SharedBroker.record(topic, added, 1, "new")).get().timestamp();
        while (busy && !cutting.isDone()) {
          producer.send(SharedBroker.record(topic, 0, 1, "old")).get();
        }
        cutting.get();
        run.reopen();

        assertThat(run.untilNow().records)
            .contains((stampMs - run.originMs) / ReaderRun.INTERVAL_MS + " " + added + " new");
      }
    }
  }

  /** The live job's readers stand for ones whose leaders have not heard of it. */
  @Test
  void ifBatchesHaveClosedWithoutItEveryJobHasItsRecordInTheSameLaterOne() throws Exception {
    String topic = SharedBroker.newName();
    try (ReaderRun live = new ReaderRun(topic, "partitions=1").unaware().untilNow()) {
      SharedBroker.ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      long stampMs;
      try (var producer = SharedBroker.producer(Map.of())) {
        stampMs = producer.send(SharedBroker.record(topic, 1, 1, "new")).get().timestamp();
      }
      SharedBroker.send(topic, 0, 1, "old");
      live.until(1).untilNow();
      while (live.source.partitions() < 2) {
        Thread.sleep(10);
      }
      live.recoverUntil(2);

      assertThat(live.values()).containsExactly("old", "new");
      assertThat(live.records)
          .doesNotContain((stampMs - live.originMs) / ReaderRun.INTERVAL_MS + " 1 new");
      try (ReaderRun backfill = new ReaderRun(topic, "").until(2)) {
        assertThat(backfill.records).isEqualTo(live.records);
      }
    }
  }

  private static String untilOutgrown(ReaderRun run) throws Exception {
    String reason = "";
    while (!reason.contains("new partitions")) {
      reason = run.untilStuck();
    }
    return reason;
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&cuts=none"})
  void norDoesOneThatTheCapEnds(String cuts) throws Exception {
    String topic = SharedBroker.newName();
    try (ReaderRun run = new ReaderRun(topic, "partitions=1&cap_bytes=1" + cuts).untilNow();
        var producer = SharedBroker.producer(Map.of("linger.ms", 1_000))) {
      for (int i = 0; i < 100; i++) {
        var unused = producer.send(SharedBroker.record(topic, 0, 1, "old"));
      }
      producer.flush();
      run.until(1);
      SharedBroker.ADMIN.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      long stampMs = producer.send(SharedBroker.record(topic, 1, 1, "new")).get().timestamp();
      assertThat(run.recoverUntil(101).records)
          .as("the new partition's record")
          .contains((stampMs - run.originMs) / ReaderRun.INTERVAL_MS + " 1 new");
    }
  }
}
