package takt.broker;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One file of a Kafka log, read batch by batch. For one thread. */
final class Segment implements Closeable {
  static final String SUFFIX = ".log";

  // The head of a record batch in Kafka's message format 2.
  private static final int LENGTH_AT = 8;
  private static final int EPOCH_AT = 12;
  private static final int FORMAT_AT = 16;
  private static final int CRC_AT = 17;
  private static final int CHECKED_FROM = 21;
  private static final int LAST_DELTA_AT = 23;
  private static final int HEAD_BYTES = 27;
  private static final int CONTROL_FLAG = 0x20;

  /** Where a batch lies, and what its head says. */
  record Batch(long position, int sizeBytes, long offset, long nextOffset, int epoch, int crc) {
    long end() {
      return position + sizeBytes;
    }
  }

  final FileChannel file;
  final long sizeBytes;
  private final Path path;
  private final ByteBuffer buffer = ByteBuffer.allocate(64 << 10);

  Segment(Path path, OpenOption... options) throws IOException {
    this.path = path;
    file = FileChannel.open(path, options);
    sizeBytes = file.size();
  }

  /** A log's files, oldest first. */
  static List<Path> list(Path log) throws IOException {
    try (Stream<Path> files = Files.list(log)) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList();
    }
  }

  static long baseOffset(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replace(SUFFIX, ""));
  }

  /** One of the files in which Kafka indexes a segment. */
  static Path beside(Path segment, String suffix) {
    return segment.resolveSibling(segment.getFileName().toString().replace(SUFFIX, suffix));
  }

  /** An empty batch that stands before the first. */
  Batch start() {
    return new Batch(0, 0, baseOffset(path), baseOffset(path), LogEnd.NO_EPOCH, 0);
  }

  /** Reads a head alone. Null unless a batch of that length could lie here. */
  @Nullable Batch at(long position) throws IOException {
    if (sizeBytes - position < HEAD_BYTES) {
      return null;
    }
    ByteBuffer head = read(position, HEAD_BYTES);
    int size = EPOCH_AT + head.getInt(LENGTH_AT);
    if (size < HEAD_BYTES || size > sizeBytes - position || head.get(FORMAT_AT) != 2) {
      return null;
    }
    long offset = head.getLong(0);
    long nextOffset = offset + head.getInt(LAST_DELTA_AT) + 1;
    return new Batch(
        position, size, offset, nextOffset, head.getInt(EPOCH_AT), head.getInt(CRC_AT));
  }

  /** Whether a batch holds one of Kafka's markers instead of records. */
  boolean isControl(Batch batch) throws IOException {
    return (read(batch.position + CHECKED_FROM, Short.BYTES).getShort() & CONTROL_FLAG) != 0;
  }

  boolean matchesChecksum(Batch batch) throws IOException {
    CRC32C crc = new CRC32C();
    for (long at = batch.position + CHECKED_FROM; at < batch.end(); at += buffer.capacity()) {
      crc.update(piece(batch, at));
    }
    return (int) crc.getValue() == batch.crc;
  }

  /**
   * The last batch before any damage. No checksum covers a batch's offset and epoch, but neither
   * ever falls; where one does, either of the two batches may be to blame.
   *
   * @param last the batch after which to start
   * @param possible is asked about each batch, for what else is known of the log
   */
  Batch lastSound(Batch last, Predicate<Batch> possible) throws IOException {
    Batch beforeLast = last;
    for (Batch next = at(last.end()); next != null; next = at(last.end())) {
      if (!possible.test(next) || !matchesChecksum(next)) {
        return last;
      }
      if (next.offset < last.nextOffset || next.epoch < last.epoch) {
        return beforeLast;
      }
      beforeLast = last;
      last = next;
    }
    return last;
  }

  /**
   * Writes out the batches that hold one offset up to another, as far as their heads can be read.
   */
  void copy(long fromOffset, long toOffset, WritableByteChannel into) throws IOException {
    for (Batch next = at(0); next != null && next.offset < toOffset; next = at(next.end())) {
      if (next.nextOffset > fromOffset) {
        for (long at = next.position; at < next.end(); at += buffer.capacity()) {
          into.write(piece(next, at));
        }
      }
    }
  }

  /** Whether another file starts with all that this one holds from a position on. */
  boolean endsWithStartOf(long position, Segment other) throws IOException {
    for (long at = position; at < sizeBytes; at += buffer.capacity()) {
      int length = (int) Math.min(buffer.capacity(), sizeBytes - at);
      if (!read(at, length).equals(other.read(at - position, length))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private ByteBuffer piece(Batch batch, long from) throws IOException {
    return read(from, (int) Math.min(buffer.capacity(), batch.end() - from));
  }

  private ByteBuffer read(long position, int length) throws IOException {
    buffer.clear().limit(length);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, position + buffer.position()) < 0) {
        throw new EOFException(path + " was cut short while it was read");
      }
    }
    return buffer.flip();
  }
}
