package takt.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.newTopic;
import static takt.kafka.SharedBroker.record;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.Position;
import takt.kafka.SharedBroker;
import takt.kafka.source.ReaderRun;
import takt.kafka.source.cuts.CutRules;

/** What a reader holds is bounded in bytes, whatever producers send. */
@Timeout(120)
class ReaderMemoryTest implements ReaderPartitions.Listener {
  private static final int FETCH_BYTES = 64 << 10;

  @Test
  void aBatchThatUnpacksToAThousandTimesItsSizeComesInParts() throws Exception {
    PartitionData answer = answer(400, new byte[500_000], new Header[0]);
    Cursor cursor = new Cursor(0, 0, false, FETCH_BYTES);
    List<Long> offsets = new ArrayList<>();
    try (Unpacker unpacker = new Unpacker()) {
      while (cursor.offset() < 400) {
        List<TopicRecord> part =
            cursor.isInBatch()
                ? cursor.advanceInBatch()
                : cursor.advance(answer, 0, unpacker, CursorTest.ONLY_COPY);
        assertThat(heldBytes(part)).isLessThanOrEqualTo(1_000_000);
        part.forEach(message -> offsets.add(message.offset()));
      }
    }
    assertThat(offsets).isEqualTo(LongStream.range(0, 400).boxed().toList());
  }

  @Test
  void soDoesABatchOfVeryManyTinyRecords() throws Exception {
    Cursor cursor = new Cursor(0, 0, false, FETCH_BYTES);
    assertThat(
            cursor
                .advance(
                    answer(20_000, new byte[0], new Header[0]),
                    0,
                    new Unpacker(),
                    CursorTest.ONLY_COPY)
                .size())
        .isEqualTo(4_096);
  }

  @Test
  void headersAreNotKept() throws Exception {
    Header[] large = {new RecordHeader("token", new byte[8_000])};
    Cursor cursor = new Cursor(0, 0, false, FETCH_BYTES);
    List<TopicRecord> all =
        cursor.advance(
            answer(1_000, new byte[100], large), 0, new Unpacker(), CursorTest.ONLY_COPY);
    assertThat(all).hasSize(1_000);
    assertThat(heldBytes(all)).isEqualTo(100_000);
  }

  @Test
  void manyPartitionsKeepNoMoreValuesThanFew() throws Exception {
    CutRules rules = new CutRules(0, 100, 50, 8 << 20, 0);
    List<Position> from = IntStream.range(0, 200).mapToObj(p -> new Position(p, 0, 0)).toList();
    ReaderPartitions held = new ReaderPartitions(from, rules, false, this, 32 << 20);
    held.ready(0);
    byte[] value = new byte[8 << 20];
    for (Position at : from) {
      var messages = List.of(new TopicRecord(0, 0, value, 0, value.length));
      held.add(List.of(new Fetches.Fetched(at.partition(), messages, 1, false, 0)), 0);
    }
    assertThat(held.ready(0)).isTrue();
    int kept = 0;
    for (Position at : from) {
      DueRecords.Taken taken = held.cut(0, at);
      assertThat(taken.cut().end())
          .isEqualTo(Marks.after(at, new TopicRecord(0, 0, value, 0, value.length), 1, 0, true));
      kept += (int) (taken.runs().stream().mapToLong(ReaderMemoryTest::heldBytes).sum() >> 20);
    }
    assertThat(kept).isEqualTo(32);
  }

  @Test
  void manyPartitionsOfTinyRecordsTakeNoMoreThanTheBoundEither() throws Exception {
    CutRules rules = new CutRules(0, 100, 50, 1 << 16, 0);
    List<Position> from = IntStream.range(0, 200).mapToObj(p -> new Position(p, 0, 0)).toList();
    ReaderPartitions held = new ReaderPartitions(from, rules, false, this, 1 << 20);
    held.ready(0);
    List<TopicRecord> empty =
        LongStream.range(0, 2_048)
            .mapToObj(at -> new TopicRecord(at, 0, new byte[0], 0, 0))
            .toList();
    long records = 0;
    for (Position at : from) {
      held.add(List.of(new Fetches.Fetched(at.partition(), empty, empty.size(), false, 0)), 0);
    }
    for (Position at : from) {
      records += held.cut(0, at).runs().stream().mapToLong(List::size).sum();
    }
    assertThat(records * CutRules.RECORD_OVERHEAD_BYTES)
        .as("the bytes of records without values")
        .isLessThanOrEqualTo(2 << 20);
  }

  /** Dropped values cost more than the job itself, so a job that had fallen behind stayed there. */
  @Test
  void aBacklogOfSmallBatchesDropsNoValues() throws Exception {
    CutRules rules = new CutRules(0, 100, 50, 8 << 20, 0);
    Position[] at =
        IntStream.range(0, 24).mapToObj(p -> new Position(p, 0, 0)).toArray(Position[]::new);
    ReaderPartitions held = new ReaderPartitions(List.of(at), rules, false, this, 32 << 20);
    byte[] value = new byte[1_000];
    int unpacked = 5 * Fetches.limitBytes(at.length) / value.length;
    long[] fetchedTo = new long[at.length];
    for (long batch = 0; batch < 60; batch++) {
      held.ready(batch);
      List<Fetches.Fetched> answers = new ArrayList<>();
      for (int p = 0; p < at.length; p++) {
        if (held.hasRoom(p)) {
          fetchedTo[p] += unpacked;
          var records =
              LongStream.range(fetchedTo[p] - unpacked, fetchedTo[p])
                  .mapToObj(offset -> new TopicRecord(offset, offset, value, 0, value.length));
          answers.add(new Fetches.Fetched(p, records.toList(), fetchedTo[p], false, 0));
        }
      }
      held.add(answers, 1_000_000);
      for (int p = 0; p < at.length; p++) {
        assertThat(held.hasValuesFrom(at[p])).as("batch %d", batch).isTrue();
        at[p] = held.cut(batch, at[p]).cut().end();
      }
    }
  }

  @Test
  void valuesThatWereDroppedAreFetchedAgainForTheSameBatches() throws Exception {
    String topic = newTopic(3);
    long past = System.currentTimeMillis() - 60_000;
    try (var producer = SharedBroker.producer(Map.of())) {
      for (int i = 0; i < 300; i++) {
        var unused = producer.send(record(topic, i % 3, past + i, i % 50 == 0 ? null : "r" + i));
      }
    }
    try (ReaderRun usual = new ReaderRun(topic, "cap_bytes=900").until(300);
        ReaderRun tight = new ReaderRun(topic, "cap_bytes=900").keeping(1).until(300)) {
      assertThat(tight.records).isEqualTo(usual.records);
    }
  }

  private static long heldBytes(List<TopicRecord> messages) {
    return messages.stream().map(TopicRecord::bytes).distinct().mapToLong(its -> its.length).sum();
  }

  private static PartitionData answer(int count, byte[] value, Header[] headers) {
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1 << 20), Compression.zstd().build(), TimestampType.CREATE_TIME, 0);
    for (int offset = 0; offset < count; offset++) {
      builder.appendWithOffset(offset, 0, null, value, headers);
    }
    return new PartitionData()
        .setLastStableOffset(count)
        .setLogStartOffset(0)
        .setRecords(builder.build());
  }

  @Override
  public void becameReady() {}

  @Override
  public void proposed() {}

  @Override
  public void madeRoom() {}
}
