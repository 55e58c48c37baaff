package takt.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import takt.api.connector.InputLostException;
import takt.kafka.BrokerRequests;
import takt.kafka.source.FakeBrokers;
import takt.kafka.source.InputTopic;

/** Reads a partition of which three fake brokers each have a copy. Broker 0 leads it. */
class FetchesTest {
  private static final List<Integer> COPIES = FakeBrokers.COPIES;
  private static final long OFFSET = 5;
  private static final Errors LACKS = Errors.OFFSET_OUT_OF_RANGE;

  /** Stands for a copy whose log passes over two offsets. */
  private static final Errors SKIPS = Errors.OFFSET_NOT_AVAILABLE;

  @Test
  void oneStaleBrokersWordDoesNotFailTheJob() throws Exception {
    try (Brokers brokers = new Brokers(LACKS, Errors.NONE, Errors.NONE)) {
      assertThat(brokers.read()).containsExactly(OFFSET, OFFSET + 1);
      assertThat(brokers.asked).contains(0);
    }
  }

  @Test
  void theOnlyCopyThatHasTheOffsetIsFound() throws Exception {
    try (Brokers brokers = new Brokers(LACKS, LACKS, Errors.NONE)) {
      assertThat(brokers.read()).containsExactly(OFFSET, OFFSET + 1);
      assertThat(brokers.asked).containsAll(COPIES);
    }
  }

  @Test
  void aCopyThatCannotAnswerYetIsWaitedFor() throws Exception {
    for (Errors error : List.of(Errors.NOT_LEADER_OR_FOLLOWER, Errors.KAFKA_STORAGE_ERROR)) {
      try (Brokers brokers = new Brokers(LACKS, LACKS, error)) {
        assertThat(brokers.read()).containsExactly(OFFSET, OFFSET + 1);
      }
    }
  }

  @Test
  void anOffsetThatEveryCopyLacksFailsTheJobAndIsNamed() throws Exception {
    try (Brokers brokers = new Brokers(LACKS, LACKS, LACKS)) {
      assertThatThrownBy(brokers::read)
          .isInstanceOf(InputLostException.class)
          .hasMessageContainingAll(
              "partition 0 at 5",
              "the copy on broker 0 does not hold offset 5",
              "the copy on broker 1 does not hold offset 5",
              "the copy on broker 2 does not hold offset 5");
    }
  }

  @Test
  void aGapCountsAsOneOnlyIfEveryCopyHasIt() throws Exception {
    try (Brokers brokers = new Brokers(SKIPS, SKIPS, Errors.NONE)) {
      assertThat(brokers.read()).containsExactly(OFFSET, OFFSET + 1);
    }
    try (Brokers brokers = new Brokers(SKIPS, LACKS, SKIPS)) {
      assertThatThrownBy(brokers::read).hasMessageContaining("partition 0 at 5");
    }
    try (Brokers brokers = new Brokers(SKIPS, SKIPS, SKIPS)) {
      assertThatThrownBy(brokers::read).hasMessage("Gap[first=5, last=6]");
    }
  }

  @Test
  void norIsOneCopysGapPassedOverWhereGapsAreAccepted() throws Exception {
    try (Brokers brokers = new Brokers(SKIPS, Errors.NONE, Errors.NONE)) {
      assertThat(brokers.read(true))
          .as("the offsets that two copies have")
          .containsExactly(OFFSET, OFFSET + 1);
    }
  }

  @Test
  void anAcceptedGapIsPassedOverOnlyIfNoCopyHasItsRecords() throws Exception {
    for (Errors last : List.of(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER)) {
      try (Brokers brokers = new Brokers(SKIPS, SKIPS, last)) {
        assertThat(brokers.read(true)).containsExactly(OFFSET, OFFSET + 1);
      }
    }
    for (Errors second : List.of(SKIPS, LACKS)) {
      try (Brokers brokers = new Brokers(SKIPS, second, SKIPS)) {
        assertThat(brokers.read(true)).containsExactly(OFFSET + 2, OFFSET + 3);
      }
    }
  }

  @Test
  void whatACompactedLeaderHasRemovedIsSoughtOnNoFollower() throws Exception {
    Input compacted =
        new Input() {
          @Override
          public boolean isCompacted() {
            return true;
          }
        };
    try (Brokers brokers = new Brokers(SKIPS, Errors.NONE, SKIPS);
        BrokerRequests wire = new BrokerRequests(brokers.start(1), FakeBrokers.TOPIC);
        Fetches fetches = new Fetches(wire, compacted, System::currentTimeMillis)) {
      assertThat(fetches.awaitMore(new Cursor(0, OFFSET, true, Fetches.limitBytes(1))))
          .extracting(TopicRecord::offset)
          .containsExactly(OFFSET + 2, OFFSET + 3);
      assertThat(brokers.asked).containsExactly(0);
    }
  }

  @Test
  void aBrokerThatIsDownHoldsUpNoAcceptedGap() throws Exception {
    try (Brokers brokers = new Brokers(SKIPS, SKIPS, SKIPS)) {
      brokers.fenced = 2;
      brokers.servers.get(2).close();
      assertThat(brokers.read(true)).containsExactly(OFFSET + 2, OFFSET + 3);
    }
  }

  /** All copies lack the odd offsets, and each has lost another even one. */
  @Test
  void lossesAreFoundAmongManyGapsWithFewFetches() throws Exception {
    AtomicInteger fetchCount = new AtomicInteger();
    List<Long> evens = LongStream.range(0, 500).map(half -> 2 * half).boxed().toList();
    FakeBrokers copies =
        new FakeBrokers() {
          @Override
          public PartitionData fetch(int id, FetchPartition asked) {
            fetchCount.incrementAndGet();
            ByteBuffer log = ByteBuffer.allocate(1 << 16);
            SimpleRecord record = new SimpleRecord(0, new byte[1]);
            for (long offset : evens) {
              if (offset >= asked.fetchOffset() && offset != 200 * (id + 1L)) {
                log.put(MemoryRecords.withRecords(offset, Compression.NONE, record).buffer());
              }
            }
            return new PartitionData()
                .setLogStartOffset(0)
                .setLastStableOffset(999)
                .setRecords(MemoryRecords.readableRecords(log.flip()));
          }
        };
    try (copies;
        BrokerRequests wire = new BrokerRequests(copies.start(0), FakeBrokers.TOPIC)) {
      Cursor cursor = new Cursor(0, 0, true, Fetches.limitBytes(1));
      Fetches fetches = new Fetches(wire, new Input(), System::currentTimeMillis);
      List<Long> offsets = new ArrayList<>();
      while (cursor.offset() < 999) {
        fetches.awaitMore(cursor).forEach(message -> offsets.add(message.offset()));
      }
      assertThat(offsets).isEqualTo(evens);
      assertThat(fetchCount).hasValueLessThan(20);
    }
  }

  @Test
  void aCopyInSyncIsReadIfTheLeaderIsOutOfReach() throws Exception {
    try (Brokers brokers = new Brokers(Errors.NONE, Errors.NONE, Errors.NONE)) {
      brokers.servers.get(0).close();
      assertThat(brokers.read()).containsExactly(OFFSET, OFFSET + 1);
    }
  }

  /** As over a slow link, or from a starved broker. */
  @Test
  void aBacklogIsFetchedInPartsThatArriveInTime() throws Exception {
    try (Brokers brokers = new Brokers(Errors.NONE, Errors.NONE, Errors.NONE)) {
      brokers.timelyBytes = 200_000;
      assertThat(brokers.readWithin(8)).containsExactly(OFFSET, OFFSET + 1);
    }
  }

  @Test
  void thePartsGrowAgainOnceAnswersAreQuick() {
    FetchSize size = new FetchSize(1 << 20);
    size.timedOut();
    size.answered(900);
    size.fit(100);
    assertThat(size.bytes()).isEqualTo(128 << 10);
    for (int answers = 0; answers < 4; answers++) {
      size.answered(10);
    }
    size.fit(100);
    assertThat(size.bytes()).isEqualTo(1 << 20);
  }

  @Test
  void aBrokerThatAnswersNoFetchInTimeIsStillRead() throws Exception {
    try (Brokers brokers = new Brokers(Errors.NONE, Errors.NONE, Errors.NONE)) {
      brokers.timelyBytes = 0;
      assertThat(brokers.readWithin(3)).as("the records of a slow broker").isNotEmpty();
    }
  }

  /** Like {@link InputTopic}, it takes a flaw in every copy for lost input. */
  private static class Input implements Fetches.Subject {
    @Override
    public Uuid id() {
      return FakeBrokers.ID;
    }

    @Override
    public void doubted() {}

    @Override
    public IOException gapped(int partition, Cursor.Gap gap, String flaws) {
      return new InputLostException(gap.toString());
    }

    @Override
    public IOException unreadable(int partition, long offset, String flaws) {
      return new InputLostException("partition %d at %d: %s".formatted(partition, offset, flaws));
    }
  }

  private static final class Brokers extends FakeBrokers {
    /** The brokers that have had a fetch. */
    final Set<Integer> asked = ConcurrentHashMap.newKeySet();

    private final List<Errors> errors;
    private final AtomicInteger lateAnswers = new AtomicInteger();

    /** A fetch for more is answered only after the reader's timeout. */
    volatile int timelyBytes = Integer.MAX_VALUE;

    volatile int fenced = -1;

    /** Takes each broker's answer. One that lacks the offset always does; other errors pass. */
    Brokers(Errors... errors) throws IOException {
      this.errors = Arrays.asList(errors);
    }

    @Override
    public boolean isFenced(int id) {
      return id == fenced;
    }

    List<Long> read() throws IOException {
      return read(false);
    }

    List<Long> read(boolean acceptsGaps) throws IOException {
      try (BrokerRequests wire = new BrokerRequests(start(1), TOPIC)) {
        Cursor cursor = new Cursor(0, OFFSET, acceptsGaps, Fetches.limitBytes(1));
        Fetches fetches = new Fetches(wire, new Input(), System::currentTimeMillis);
        return fetches.awaitMore(cursor).stream().map(TopicRecord::offset).toList();
      }
    }

    /** Gives up once it has sent so many fetches that are answered too late. */
    List<Long> readWithin(int tries) throws IOException {
      try (BrokerRequests wire = new BrokerRequests(start(1), TOPIC)) {
        Cursor cursor = new Cursor(0, OFFSET, false, Fetches.limitBytes(1));
        Fetches fetches = new Fetches(wire, new Input(), System::currentTimeMillis);
        List<Long> offsets = new ArrayList<>();
        while (offsets.isEmpty() && lateAnswers.get() < tries) {
          for (var fetched : fetches.poll(List.of(cursor), unused -> Fetches.Hold.NONE)) {
            fetched.messages().forEach(message -> offsets.add(message.offset()));
          }
        }
        return offsets;
      }
    }

    @Override
    public PartitionData fetch(int id, FetchPartition wanted) {
      if (wanted.partitionMaxBytes() > timelyBytes) {
        lateAnswers.incrementAndGet();
        Utils.sleep(10_000);
      }
      boolean first = asked.add(id);
      PartitionData part = new PartitionData().setRecords(MemoryRecords.EMPTY);
      Errors error = errors.get(id);
      if (error == LACKS || (first && error != Errors.NONE && error != SKIPS)) {
        part.setErrorCode(error.code());
      } else {
        SimpleRecord record = new SimpleRecord(0, new byte[1]);
        long base = error == SKIPS ? OFFSET + 2 : OFFSET;
        part.setLogStartOffset(OFFSET)
            .setLastStableOffset(base + 2)
            .setRecords(MemoryRecords.withRecords(base, Compression.NONE, record, record));
      }
      return part;
    }
  }
}
