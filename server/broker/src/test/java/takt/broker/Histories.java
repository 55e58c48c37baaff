package takt.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * Writes compacted logs from texts with a word for each offset: {@code a=1} for a value, {@code a=}
 * for a tombstone, {@code ?a=1} within a transaction, {@code COMMIT} or {@code ABORT} for its
 * marker, and {@code -} for what compaction has taken.
 */
final class Histories {
  static final int EPOCH = 3;
  private static final int OFFSETS_A_FILE = 4;
  private static final long PRODUCER = 9;

  private Histories() {}

  static LogRange write(Path log, String history) throws IOException {
    Utils.delete(log.toFile());
    Files.createDirectories(log);
    Files.writeString(log.resolve(FolderSurvey.TOPIC_ID), PartitionStates.idFile(Folders.TOPIC));
    String[] words = history.split(" +", -1);
    for (int offset = 0; offset < words.length; offset++) {
      Path segment = KafkaSegment.path(log, offset - offset % OFFSETS_A_FILE);
      Folders.append(segment, batch(offset, words[offset]));
    }
    Files.createFile(KafkaSegment.path(log, words.length));
    Epochs.write(log, 0, List.of(new Span(0, words.length, EPOCH)));
    return LogRange.of(log, 0, words.length);
  }

  private static MemoryRecords batch(long offset, String word) {
    if (word.equals("-")) {
      return MemoryRecords.EMPTY;
    }
    if (!word.contains("=")) {
      var marker = new EndTransactionMarker(ControlRecordType.valueOf(word), 0);
      return MemoryRecords.withEndTransactionMarker(offset, 1, EPOCH, PRODUCER, (short) 0, marker);
    }
    String[] sides = word.replace("?", "").split("=", -1);
    var record =
        new SimpleRecord(
            1, sides[0].getBytes(UTF_8), sides[1].isEmpty() ? null : sides[1].getBytes(UTF_8));
    return word.startsWith("?")
        ? MemoryRecords.withTransactionalRecords(
            offset, Compression.NONE, PRODUCER, (short) 0, (int) offset, EPOCH, record)
        : MemoryRecords.withRecords(offset, Compression.NONE, EPOCH, record);
  }
}
