package takt.kafka.source.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static takt.kafka.SharedBroker.newTopic;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.RejectedException;
import takt.api.connector.Decoder;
import takt.kafka.source.ReaderRun;

@Timeout(120)
public class OversizeValueTest {
  /** Takes any bytes, an empty value too. */
  public static final class Verbatim implements Decoder<ReaderRun.Word> {
    @Override
    public ReaderRun.Word decode(byte[] bytes, int start, int length) {
      return new ReaderRun.Word(new String(bytes, start, length, UTF_8));
    }
  }

  @Test
  void itIsRejectedByNameWhateverTheDecoderWouldMakeOfIt() throws Exception {
    MemoryRecords records =
        MemoryRecords.withRecords(
            Compression.zstd().build(),
            new SimpleRecord("before".getBytes(UTF_8)),
            new SimpleRecord(new byte[(128 << 20) + 1]),
            new SimpleRecord(new byte[0]),
            new SimpleRecord("after".getBytes(UTF_8)));
    List<TopicRecord> messages = new ArrayList<>();
    try (Unpacker unpacker = new Unpacker()) {
      unpacker.open(records.batches().iterator().next()).read(0, Long.MAX_VALUE, messages);
    }
    List<String> outcomes = new ArrayList<>();
    try (ReaderRun run = new ReaderRun(newTopic(1), "decoder=" + Verbatim.class.getName())) {
      Decoder<ReaderRun.Word> decoder = run.source.decoder(0, ReaderRun.Word.class);
      for (TopicRecord its : messages) {
        try {
          outcomes.add(
              decoder.decodeAt(its.offset(), its.bytes(), its.start(), its.length()).text());
        } catch (RejectedException e) {
          outcomes.add("rejected: " + e.getMessage());
        }
      }
    }
    assertThat(outcomes)
        .containsExactly(
            "before",
            "rejected: its value is longer than 128 MiB, the most that a job reads",
            "",
            "after");
  }
}
