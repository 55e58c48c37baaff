package takt.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Headers;
import takt.api.MessageKey;
import takt.api.connector.Metadata;
import takt.api.connector.RecordSink;

class UnpackerTest {
  private final Random random = new Random(1);

  @Test
  void itGivesWhatKafkasOwnIteratorGives() {
    Unpacker unpacker = new Unpacker();
    for (int round = 0; round < 100; round++) {
      MemoryRecords records = randomBatch(CompressionType.values()[round % 5], round % 7 == 0);
      long from = 100L + random.nextInt(10);
      List<TopicRecord> messages = new ArrayList<>();
      for (RecordBatch batch : records.batches()) {
        try (Unpacker.Batch open = unpacker.open(batch)) {
          while (!open.hasEnded()) {
            open.read(from, 1L << random.nextInt(24), messages);
          }
        }
      }
      List<List<Object>> expected = new ArrayList<>();
      for (Record each : records.records()) {
        if (each.offset() >= from) {
          ByteBuffer value = each.hasValue() ? each.value() : ByteBuffer.allocate(0);
          expected.add(List.of(each.offset(), each.timestamp(), value));
        }
      }
      assertThat(messages)
          .map(
              its ->
                  List.<Object>of(
                      its.offset(),
                      its.timeMs(),
                      ByteBuffer.wrap(its.bytes(), its.start(), its.length())))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobGetsAllMetadataOrElseOnlyTombstonesKeys(boolean all) {
    Unpacker unpacker = new Unpacker(() -> all);
    for (int round = 0; round < 40; round++) {
      MemoryRecords records =
          randomBatch(CompressionType.values()[round % 5], all && round % 7 == 0);
      List<TopicRecord> messages = new ArrayList<>();
      for (RecordBatch batch : records.batches()) {
        try (Unpacker.Batch open = unpacker.open(batch)) {
          while (!open.hasEnded()) {
            open.read(0, 1L << random.nextInt(24), messages);
          }
        }
      }
      List<Metadata> expected = new ArrayList<>();
      for (Record each : records.records()) {
        Headers headers = Headers.NONE;
        for (Header header : all ? each.headers() : new Header[0]) {
          headers = headers.withBytes(header.key(), header.value());
        }
        if (all || !each.hasValue()) {
          MessageKey key = each.hasKey() ? MessageKey.ofBytes(Utils.toArray(each.key())) : null;
          expected.add(new Metadata(key, headers, each.timestamp(), !each.hasValue()));
        }
      }
      Heard heard = new Heard(all, new ArrayList<>());
      messages.forEach(message -> message.handTo(heard));
      assertThat(heard.metadata).isEqualTo(expected);
    }
  }

  private record Heard(boolean wantsMetadata, List<Metadata> metadata) implements RecordSink {
    @Override
    public void accept(long offset, byte[] bytes, int start, int length) {}

    @Override
    public void accept(long offset, Metadata with, byte[] bytes, int start, int length) {
      metadata.add(with);
    }
  }

  private MemoryRecords randomBatch(CompressionType codec, boolean old) {
    old &= codec != CompressionType.ZSTD;
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024),
            old ? RecordBatch.MAGIC_VALUE_V1 : RecordBatch.MAGIC_VALUE_V2,
            Compression.of(codec).build(),
            random.nextBoolean() ? TimestampType.CREATE_TIME : TimestampType.LOG_APPEND_TIME,
            100);
    long offset = 100;
    for (int left = 1 + random.nextInt(40); left > 0; left--) {
      Header[] headers =
          old || random.nextBoolean()
              ? new Header[0]
              : new Header[] {new RecordHeader("h", text())};
      builder.appendWithOffset(offset, random.nextInt(1 << 30), text(), text(), headers);
      offset += 1 + random.nextInt(3);
    }
    return builder.build();
  }

  private byte @Nullable [] text() {
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(20))];
    random.nextBytes(bytes);
    return random.nextInt(5) == 0 ? null : bytes;
  }
}
