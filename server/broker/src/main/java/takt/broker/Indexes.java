package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/** The files in which Kafka indexes a segment. They have no checksums, so they are only hints. */
final class Indexes {
  static final String OFFSETS = ".index";
  static final String ABORTS = ".txnindex";
  private static final String TIMES = ".timeindex";
  private static final int TIME_BYTES = 12;
  private static final List<String> ALL = List.of(OFFSETS, TIMES, ABORTS);

  private Indexes() {}

  /** The offset of a closed segment's latest record, which is mostly its last; -1 if unknown. */
  static long lastTimedOffset(Path segment) throws IOException {
    ByteBuffer last = lastTime(segment);
    return last.getLong() == 0 ? -1 : KafkaSegment.baseOffset(segment) + last.getInt();
  }

  /** The time by which Kafka lets a closed segment expire; 0 if unknown. */
  static long latestMs(Path segment) throws IOException {
    return lastTime(segment).getLong();
  }

  private static ByteBuffer lastTime(Path segment) throws IOException {
    ByteBuffer entries = read(segment, TIMES);
    int size = entries.limit();
    return (size == 0 || size % TIME_BYTES != 0)
        ? ByteBuffer.allocate(TIME_BYTES)
        : entries.position(size - TIME_BYTES);
  }

  /** Links a segment, its indexes and its gaps into another folder. */
  static void linkWithSegment(Path segment, Path into) throws IOException {
    for (String suffix : List.of(KafkaSegment.SUFFIX, OFFSETS, TIMES, ABORTS, GapList.SUFFIX)) {
      Path file = KafkaSegment.beside(segment, suffix);
      if (Files.exists(file)) {
        Files.createLink(into.resolve(SmallFiles.name(file)), file);
      }
    }
  }

  static long checksum(Path segment) throws IOException {
    CRC32C crc = new CRC32C();
    for (String suffix : ALL) {
      crc.update(Files.exists(KafkaSegment.beside(segment, suffix)) ? 1 : 0);
      crc.update(read(segment, suffix));
    }
    return crc.getValue();
  }

  /** Kafka then makes them anew as it starts, and cuts the segment at any damage that it meets. */
  static void delete(Path segment) throws IOException {
    for (String suffix : ALL) {
      Files.deleteIfExists(KafkaSegment.beside(segment, suffix));
    }
  }

  static ByteBuffer read(Path segment, String suffix) throws IOException {
    return ByteBuffer.wrap(SmallFiles.bytes(KafkaSegment.beside(segment, suffix)));
  }
}
