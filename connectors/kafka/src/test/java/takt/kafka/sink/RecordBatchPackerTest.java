package takt.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import takt.api.Headers;
import takt.api.connector.Logs.Entry;

class RecordBatchPackerTest {
  private static final long PRODUCER = 77;
  private static final int SEQUENCE = 1234;
  private static final long TIME_MS = 1_700_000_000_000L;

  private final Random random = new Random(2);

  @Test
  void aRecordBatchHasTheBytesThatKafkasBuilderGivesIt() {
    for (String codec : List.of("lz4", "none")) {
      var packer = new RecordBatchPacker(new SinkPlan.Topic("t", 1, 64 << 20, codec, null), null);
      for (int i = 0; i < 100; i++) {
        int count = 1 + random.nextInt(1 << random.nextInt(12));
        int letters = random.nextBoolean() ? 256 : 3;
        assertAsBuilt(packer, codec, Stream.generate(() -> entry(letters)).limit(count).toList());
      }
      // One of these ends exactly with an lz4 block.
      for (int length = 65_520; length < 65_540; length++) {
        assertAsBuilt(packer, codec, List.of(new Entry(null, bytes(length, 3), -1)));
      }
    }
  }

  @Test
  void aJobsHeadersComeBeforeTheBatchAndOutlastARepacking() {
    var packer = new RecordBatchPacker(new SinkPlan.Topic("t", 1, 64 << 20, "none", null), null);
    Headers own =
        Headers.of("batch", "no number").with("é", null).withBytes("", bytes(40_000, 256));
    List<Entry> entries =
        List.of(
            new Entry(null, bytes(3, 3), 7, own),
            new Entry(null, bytes(3, 3), 7),
            new Entry(null, bytes(3, 3), -1, own));
    assertAsBuilt(packer, "none", entries);
    RecordBatchPacker.Packed packed = packer.packFirst(entries);
    assertThat(packer.packFirst(packed.entries())).isEqualTo(packed);
  }

  /** The rows stop compressing halfway, so a record batch turns out too large. */
  @Test
  void recordsThatArePackedAsTheyComeStayInOrderAndWithinTheLimit() {
    var packer = new RecordBatchPacker(new SinkPlan.Topic("t", 1, 300_000, "lz4", null), null);
    List<Entry> entries =
        IntStream.range(0, 8_000).mapToObj(i -> entry(i < 4_000 ? 3 : 256)).toList();
    RecordBatchPacker.Run run = packer.new Run();
    for (Entry entry : entries) {
      byte[] key = entry.key();
      run.add(
          key == null ? null : ByteBuffer.wrap(key),
          ByteBuffer.wrap(entry.value()),
          entry.batch(),
          entry.headers());
    }

    var chunks = run.finish().stream().map(RecordBatchPacker.Packed.class::cast).toList();

    assertThat(chunks).hasSizeBetween(2, 100).allMatch(packer::fits);
    assertThat(
            chunks.stream()
                .flatMap(chunk -> chunk.entries().stream())
                .map(RecordBatchPackerTest::record)
                .toList())
        .isEqualTo(entries.stream().map(RecordBatchPackerTest::record).toList());
  }

  private static void assertAsBuilt(RecordBatchPacker packer, String codec, List<Entry> entries) {
    MemoryRecords expected =
        MemoryRecords.withIdempotentRecords(
            Compression.of(codec).build(),
            PRODUCER,
            (short) 0,
            SEQUENCE,
            entries.stream().map(RecordBatchPackerTest::record).toArray(SimpleRecord[]::new));
    ByteBuffer packed =
        packer.stamp(packer.packFirst(entries), PRODUCER, SEQUENCE, TIME_MS).buffer();
    assertThat(Utils.toArray(packed)).isEqualTo(Utils.toArray(expected.buffer()));
  }

  private static SimpleRecord record(Entry entry) {
    Headers all =
        entry.batch() < 0 ? entry.headers() : entry.headers().with("batch", "" + entry.batch());
    Header[] headers =
        all.all().stream()
            .map(its -> new RecordHeader(its.name(), its.value()))
            .toArray(Header[]::new);
    return new SimpleRecord(TIME_MS, entry.key(), entry.value(), headers);
  }

  private Entry entry(int letters) {
    return new Entry(
        random.nextBoolean() ? null : bytes(random.nextInt(80), letters),
        bytes(random.nextInt(random.nextInt(300) == 0 ? 200_000 : 300), letters),
        letters == 3 ? random.nextInt(12) - 1 : -1);
  }

  private byte[] bytes(int length, int letters) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) random.nextInt(letters);
    }
    return bytes;
  }
}
