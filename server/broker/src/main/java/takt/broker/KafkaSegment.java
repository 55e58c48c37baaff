package takt.broker;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One file of a Kafka log, read batch by batch. For one thread. */
final class KafkaSegment implements Closeable {
  static final String SUFFIX = ".log";

  /** The end offset of a log's newest segment. */
  static final long OPEN = Long.MAX_VALUE;

  // The head of a record batch in Kafka's message format 2.
  private static final int LENGTH_AT = 8;
  private static final int EPOCH_AT = 12;
  private static final int FORMAT_AT = 16;
  private static final int CRC_AT = 17;
  private static final int CHECKED_FROM = 21;
  private static final int LAST_DELTA_AT = 23;
  private static final int HEAD_BYTES = 27;
  private static final int WINDOW_BYTES = 64 << 10;

  /** Where a batch lies, and what its head says. */
  record Batch(long position, long end, long offset, long nextOffset, int epoch, int crc) {
    boolean holds(long wanted) {
      return offset <= wanted && wanted < nextOffset;
    }
  }

  /** Sound batches of one epoch that lie next to each other, from a position up to another. */
  record Piece(Span span, long position, long end) {}

  /**
   * What is sound in a file, and whether that is all of it.
   *
   * @param unlisted whether it has a gap that its {@link GapList} lack
   */
  record Scan(List<Piece> pieces, boolean whole, boolean unlisted) {
    List<Span> spans() {
      return pieces.stream().map(Piece::span).toList();
    }
  }

  private final FileChannel file;
  private final long baseOffset;
  private final long sizeBytes;
  private final int aheadBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowPosition;

  KafkaSegment(Path path) throws IOException {
    this(path, baseOffset(path));
  }

  KafkaSegment(Path path, long baseOffset) throws IOException {
    this.baseOffset = baseOffset;
    file = FileChannel.open(path);
    sizeBytes = file.size();
    aheadBytes = WINDOW_BYTES;
  }

  /** Looks into a file that Kafka has open, and must not be closed. It reads little ahead. */
  KafkaSegment(FileChannel file, long baseOffset, long sizeBytes) {
    this.file = file;
    this.baseOffset = baseOffset;
    this.sizeBytes = sizeBytes;
    aheadBytes = 1 << 10;
  }

  /** A log's files, oldest first. */
  static List<Path> list(Path log) throws IOException {
    return SmallFiles.list(log, "\\d{20}\\.log");
  }

  static Path path(Path log, long baseOffset) {
    return log.resolve("%020d%s".formatted(baseOffset, SUFFIX));
  }

  /** Of a segment, or of any file that Kafka names by an offset. */
  static long baseOffset(Path file) {
    return Long.parseLong(SmallFiles.name(file).substring(0, 20));
  }

  static Path beside(Path segment, String suffix) {
    return segment.resolveSibling(SmallFiles.name(segment).substring(0, 20) + suffix);
  }

  static Scan scan(Path path, long endOffset, Epochs epochs) throws IOException {
    try (GapList gaps = GapList.of(path);
        KafkaSegment segment = new KafkaSegment(path)) {
      return segment.scan(endOffset, epochs, gaps);
    }
  }

  /** Checks every byte, and goes on after damage. Gaps within a file are left by compaction. */
  Scan scan(long endOffset, Epochs epochs, GapList gaps) throws IOException {
    List<Piece> pieces = new ArrayList<>();
    Batch sound = new Batch(0, 0, baseOffset, baseOffset, Span.NO_EPOCH, 0);
    Batch before = sound;
    boolean whole = true;
    boolean unlisted = false;
    for (long position = 0; position < sizeBytes; ) {
      Batch batch = at(position);
      if (batch == null || !matchesChecksum(batch)) {
        whole = false;
        position = findBatch(position + 1);
      } else {
        Batch previous = before != null && before.end == position ? before : null;
        Batch next = at(batch.end);
        unlisted |= isUnlisted(sound.nextOffset, batch.offset, gaps);
        if (batch.offset >= sound.nextOffset
            && batch.epoch >= sound.epoch
            && hasItsOffset(previous, batch, next, endOffset)
            && !gaps.overlap(batch.offset, batch.nextOffset)
            && hasItsEpoch(previous, batch, next, epochs)) {
          add(pieces, sound, batch);
          sound = batch;
        } else {
          whole = false;
        }
        position = batch.end;
      }
      before = batch;
    }
    unlisted |= endOffset != OPEN && isUnlisted(sound.nextOffset, endOffset, gaps);
    return new Scan(pieces, whole, unlisted);
  }

  /** Looks only at both ends, where a batch could move in. */
  private static boolean isUnlisted(long from, long to, GapList gaps) {
    return from < to && !(gaps.overlap(from, from + 1) && gaps.overlap(to - 1, to));
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Reads a head alone. Null unless a batch of that length could lie here. */
  @Nullable Batch at(long position) throws IOException {
    if (sizeBytes - position < HEAD_BYTES) {
      return null;
    }
    int at = load(position, HEAD_BYTES);
    int size = EPOCH_AT + window.getInt(at + LENGTH_AT);
    if (size < HEAD_BYTES || size > sizeBytes - position || window.get(at + FORMAT_AT) != 2) {
      return null;
    }
    long offset = window.getLong(at);
    return new Batch(
        position,
        position + size,
        offset,
        offset + window.getInt(at + LAST_DELTA_AT) + 1,
        window.getInt(at + EPOCH_AT),
        window.getInt(at + CRC_AT));
  }

  boolean matchesChecksum(Batch batch) throws IOException {
    CRC32C crc = new CRC32C();
    for (long next = batch.position + CHECKED_FROM; next < batch.end; next += WINDOW_BYTES) {
      int length = (int) Math.min(WINDOW_BYTES, batch.end - next);
      int at = load(next, length);
      crc.update(window.array(), at, length);
    }
    return (int) crc.getValue() == batch.crc;
  }

  /** Writes out the batches of a piece that hold one offset up to another. */
  void copy(Piece piece, long from, long to, OutputStream into) throws IOException {
    for (Batch batch = at(piece.position);
        batch != null && batch.end <= piece.end && batch.offset < to;
        batch = at(batch.end)) {
      for (long next = batch.position;
          next < batch.end && batch.nextOffset > from;
          next += WINDOW_BYTES) {
        int length = (int) Math.min(WINDOW_BYTES, batch.end - next);
        int at = load(next, length);
        into.write(window.array(), at, length);
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /**
   * Whether a batch's offset is right. No checksum covers it, so a neighbour must confirm it.
   * Between the gaps that compaction leaves, it is enough here that it fits.
   */
  private static boolean hasItsOffset(
      @Nullable Batch previous, Batch batch, @Nullable Batch next, long endOffset) {
    long limit = next == null ? endOffset : next.offset;
    boolean follows = previous != null && previous.nextOffset == batch.offset;
    boolean fits =
        previous != null
            && previous.nextOffset < batch.offset
            && batch.nextOffset < limit
            && limit != OPEN;
    return batch.nextOffset <= endOffset && (follows || batch.nextOffset == limit || fits);
  }

  /**
   * Whether a batch's epoch is right. No checksum covers that either, so a neighbour or Kafka's
   * list must confirm it.
   */
  private static boolean hasItsEpoch(
      @Nullable Batch previous, Batch batch, @Nullable Batch next, Epochs epochs) {
    int listed = epochs.at(batch.offset);
    return (previous != null && previous.end > 0 && previous.epoch == batch.epoch)
        || (next != null && next.epoch == batch.epoch)
        || listed == batch.epoch
        || (listed == Span.NO_EPOCH && (next == null || next.epoch > batch.epoch));
  }

  private static void add(List<Piece> pieces, Batch lastSound, Batch batch) {
    boolean adjacent = lastSound.end == batch.position;
    long from = adjacent ? lastSound.nextOffset : batch.offset;
    long position = batch.position;
    if (adjacent && !pieces.isEmpty() && lastSound.epoch == batch.epoch) {
      Piece last = pieces.remove(pieces.size() - 1);
      from = last.span.from();
      position = last.position;
    }
    pieces.add(new Piece(new Span(from, batch.nextOffset, batch.epoch), position, batch.end));
  }

  /** The next position that holds a batch with its checksum, or the file's end. */
  private long findBatch(long from) throws IOException {
    for (long position = from; position < sizeBytes; position++) {
      Batch batch = at(position);
      if (batch != null
          && batch.offset >= baseOffset
          && batch.offset - baseOffset <= Integer.MAX_VALUE
          && matchesChecksum(batch)) {
        return position;
      }
    }
    return sizeBytes;
  }

  /** Brings bytes into the window, and returns where they are in it. */
  private int load(long position, int length) throws IOException {
    if (position < windowPosition || position + length > windowPosition + window.limit()) {
      int wanted = (int) Math.min(Math.max(length, aheadBytes), sizeBytes - position);
      window = window.capacity() < wanted ? ByteBuffer.allocate(wanted) : window.clear();
      window.limit(wanted);
      windowPosition = position;
      while (window.hasRemaining()) {
        if (file.read(window, position + window.position()) < 0) {
          throw new EOFException("segment " + baseOffset + " was cut short while it was read");
        }
      }
    }
    return (int) (position - windowPosition);
  }
}
