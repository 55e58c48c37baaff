package takt.broker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Where one copy of a partition ends. Of all copies, the one with the highest leader epoch, and
 * then offset, holds every record that was acknowledged.
 *
 * @param epoch of the last record, or {@link #NO_EPOCH} if the copy holds none
 * @param offset the first offset not yet written
 */
record LogEnd(int epoch, long offset) {
  static final int NO_EPOCH = -1;
  static final LogEnd NONE = new LogEnd(NO_EPOCH, -1);
  static final String SEGMENT = ".log";

  // The head of a record batch in Kafka's message format 2.
  private static final int LENGTH_AT = 8;
  private static final int EPOCH_AT = 12;
  private static final int CRC_AT = 17;
  private static final int CHECKED_FROM = 21;
  private static final int LAST_DELTA_AT = 23;
  private static final int HEAD_BYTES = 27;

  boolean isAheadOf(LogEnd other) {
    boolean comparable = epoch != NO_EPOCH && other.epoch != NO_EPOCH;
    return (comparable && epoch != other.epoch) ? epoch > other.epoch : offset > other.offset;
  }

  /** Reads the end of the log in a partition's folder, passing over a torn last write. */
  static LogEnd of(Path log) throws IOException {
    List<Path> newestFirst = segmentsNewestFirst(log);
    if (newestFirst.isEmpty()) {
      return NONE;
    }
    long base = baseOffset(newestFirst.get(0));
    for (Path segment : newestFirst) {
      Optional<LogEnd> end = ofSegment(segment);
      if (end.isPresent()) {
        return new LogEnd(end.get().epoch, Math.max(end.get().offset, base));
      }
    }
    return new LogEnd(NO_EPOCH, base);
  }

  /** Every append is fsynced before the next, so only the last batch can be torn. */
  private static Optional<LogEnd> ofSegment(Path segment) throws IOException {
    try (FileChannel file = FileChannel.open(segment)) {
      ByteBuffer bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
      int last = -1;
      int beforeLast = -1;
      for (int at = 0; fits(bytes, at); at += size(bytes, at)) {
        beforeLast = last;
        last = at;
      }
      int whole = last >= 0 && isIntact(bytes, last) ? last : beforeLast;
      if (whole < 0) {
        return Optional.empty();
      }
      long lastOffset = bytes.getLong(whole) + bytes.getInt(whole + LAST_DELTA_AT);
      return Optional.of(new LogEnd(bytes.getInt(whole + EPOCH_AT), lastOffset + 1));
    } catch (InternalError e) {
      throw new IOException(segment + " was cut short while it was read", e);
    }
  }

  /** How many bytes of a segment lie before its first torn or damaged batch. */
  static int intactBytes(Path segment) throws IOException {
    try (FileChannel file = FileChannel.open(segment)) {
      ByteBuffer bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
      int at = 0;
      while (fits(bytes, at) && isIntact(bytes, at)) {
        at += size(bytes, at);
      }
      return at;
    }
  }

  static long baseOffset(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replace(SEGMENT, ""));
  }

  static List<Path> segmentsNewestFirst(Path log) throws IOException {
    try (Stream<Path> files = Files.list(log)) {
      return files
          .filter(file -> file.toString().endsWith(SEGMENT))
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }

  private static boolean fits(ByteBuffer bytes, int at) {
    int left = bytes.limit() - at;
    return left >= HEAD_BYTES && size(bytes, at) >= HEAD_BYTES && size(bytes, at) <= left;
  }

  private static int size(ByteBuffer bytes, int at) {
    return EPOCH_AT + bytes.getInt(at + LENGTH_AT);
  }

  private static boolean isIntact(ByteBuffer bytes, int at) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(at + CHECKED_FROM, size(bytes, at) - CHECKED_FROM));
    return (int) crc.getValue() == bytes.getInt(at + CRC_AT);
  }
}
