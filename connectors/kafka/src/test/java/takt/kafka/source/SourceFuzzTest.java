package takt.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.kafka.source.cuts.CutEntry;
import takt.kafka.source.cuts.CutRules;
import takt.kafka.source.cuts.PartitionSealer;
import takt.kafka.source.cuts.Seal;
import takt.kafka.source.cuts.TopicOrigin;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.CursorTest;
import takt.kafka.source.fetch.DueRecords;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.TopicRecord;
import takt.kafka.source.fetch.Unpacker;
import takt.testsupport.Fuzzer;

/** Mangles what a source fetches. */
@Timeout(600)
class SourceFuzzTest {
  private static final List<String> VALUES = List.of("one", "two", "three", "four");

  @ParameterizedTest
  @ValueSource(strings = {"none", "lz4", "zstd"})
  void aMangledAnswerGivesOnlyTrueRecordsOrAFlaw(String codec) {
    ByteBuffer whole = ByteBuffer.allocate(1_000);
    for (int offset = 0; offset < VALUES.size(); offset++) {
      var record = new SimpleRecord(1, VALUES.get(offset).getBytes(UTF_8));
      whole.put(MemoryRecords.withRecords(offset, Compression.of(codec).build(), record).buffer());
    }
    Fuzzer.Decoder read =
        bytes -> {
          var answer =
              new PartitionData()
                  .setLastStableOffset(VALUES.size())
                  .setLogStartOffset(0)
                  .setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)));
          Cursor cursor = new Cursor(0, 0, false, 1 << 20);
          List<String> found = new ArrayList<>();
          for (TopicRecord message :
              cursor.advance(answer, 0, new Unpacker(), CursorTest.ONLY_COPY)) {
            assertThat(message.offset()).isEqualTo(found.size());
            found.add(new String(message.bytes(), message.start(), message.length(), UTF_8));
          }
          assertThat(found).isEqualTo(VALUES.subList(0, (int) cursor.offset()));
        };
    Fuzzer fuzzer = new Fuzzer(Fuzzer.WORDS, 2 << 20, Cursor.Flaw.class);
    assertThat(fuzzer.refusals(Utils.toArray(whole.flip()), Fuzzer.ROUNDS, read)).isPositive();
  }

  /**
   * Such a batch comes from a faulty producer, so any values may be right. Snappy is left out: its
   * library allocates up to 512 MiB on the word of a length.
   */
  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "lz4", "zstd"})
  void aMangledBatchWithARightChecksumGivesRecordsOrAFlaw(String codec) {
    SimpleRecord[] records =
        VALUES.stream()
            .map(value -> new SimpleRecord(1, value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    byte[] whole =
        Utils.toArray(MemoryRecords.withRecords(Compression.of(codec).build(), records).buffer());
    int head = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    int checked = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    Unpacker unpacker = new Unpacker();
    Fuzzer.Decoder read =
        body -> {
          ByteBuffer batch = ByteBuffer.allocate(head + body.length).put(whole, 0, head).put(body);
          batch.flip().putInt(Long.BYTES, batch.limit() - Long.BYTES - Integer.BYTES);
          long crc = Crc32C.compute(batch, checked, batch.limit() - checked);
          batch.putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc);
          var answer =
              new PartitionData()
                  .setLastStableOffset(VALUES.size())
                  .setLogStartOffset(0)
                  .setRecords(MemoryRecords.readableRecords(batch));
          assertThat(
                  new Cursor(0, 0, false, 1 << 20)
                      .advance(answer, 0, unpacker, CursorTest.ONLY_COPY))
              .extracting(TopicRecord::offset)
              .containsExactly(0L, 1L, 2L, 3L);
        };
    Fuzzer fuzzer = new Fuzzer(Fuzzer.NUMBERS, 2 << 20, Cursor.Flaw.class);
    byte[] body = Arrays.copyOfRange(whole, head, whole.length);
    assertThat(fuzzer.refusals(body, Fuzzer.ROUNDS, read)).isPositive();
  }

  @Test
  void aMangledSealPutsNoRecordInTwoBatchesOrOutOfOrder() {
    CutRules rules = new CutRules(1_000, 100, 50, 1 << 20, 1_000);
    TopicOrigin origin = new TopicOrigin(1_000, 1_000);
    List<TopicRecord> log = new ArrayList<>();
    for (int offset = 0; offset < 4; offset++) {
      log.add(new TopicRecord(offset, 1_000 + 100 * offset, new byte[1], 0, 1));
    }
    Fuzzer.Decoder cut =
        bytes -> {
          Position at = new Position(0, 0, 0);
          DueRecords due = new DueRecords(rules);
          PartitionSealer sealer = new PartitionSealer(at, rules, due);
          sealer.add(new Fetches.Fetched(0, log, log.size(), true, 2_000), 2_000);
          List<TopicRecord> entries = List.of(new TopicRecord(0, 0, bytes, 0, bytes.length));
          sealer.add(
              CutEntry.readAll(entries).stream()
                  .flatMap(entry -> Stream.ofNullable(entry.sealOf(0)))
                  .toList());
          sealer.add(List.of(new Seal(log.size(), 2_000)));
          List<Long> offsets = new ArrayList<>();
          for (long batch = 0; batch < 10 && due.canCut(batch); batch++) {
            DueRecords.Taken taken = due.cut(batch, at);
            taken.handTo((offset, value, start, length) -> offsets.add(offset));
            at = taken.cut().end();
          }
          assertThat(offsets).isEqualTo(List.of(0L, 1L, 2L, 3L).subList(0, (int) at.offset()));
        };
    new Fuzzer(Fuzzer.WORDS, Fuzzer.TRACE_BYTES, InputLostException.class)
        .refusals(
            new CutEntry(origin, 1, 1, Map.of(0, new Seal(2, 1_150)), 0, 0).toBytes(),
            Fuzzer.ROUNDS,
            cut);
  }
}
