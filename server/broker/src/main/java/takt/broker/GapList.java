package takt.broker;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads Takt's list, beside a segment, of the offsets that the segment does not hold. No checksum
 * covers a batch's offset, but a batch that has moved overlaps a neighbour or one of these gaps.
 *
 * <p>Only a sound entry counts against a batch, so a list may be missing, short or damaged. It may
 * also be older than its segment, since compaction only widens gaps. {@link GapWriter} cuts it
 * before Kafka fills one. For one thread.
 */
final class GapList implements Closeable {
  static final String SUFFIX = ".gaps";
  static final int ENTRY_BYTES = 21;

  private static final Logger LOG = LoggerFactory.getLogger(GapList.class);
  private static final byte VERSION = 1;
  private static final int CHECKED_BYTES = ENTRY_BYTES - Integer.BYTES;
  private static final int WINDOW_ENTRIES = 128;

  private final @Nullable RandomAccessFile file;
  private final long count;
  private byte[] window = {};
  private long windowIndex;

  /** The entries before this one end no later than {@link #asked}. */
  private long index;

  private long asked = Long.MAX_VALUE;

  private GapList(@Nullable RandomAccessFile file, long sizeBytes) {
    this.file = file;
    count = sizeBytes / ENTRY_BYTES;
  }

  static GapList none() {
    return new GapList(null, 0);
  }

  static Path beside(Path segment) {
    return KafkaSegment.beside(segment, SUFFIX);
  }

  /** Must be opened before the segment is, or it could be that of a later compaction. */
  static GapList of(Path segment) {
    long sizeBytes = beside(segment).toFile().length();
    try {
      return sizeBytes == 0
          ? none()
          : new GapList(new RandomAccessFile(beside(segment).toFile(), "r"), sizeBytes);
    } catch (IOException e) {
      LOG.debug("The gaps of {} cannot be read", segment, e);
      return none();
    }
  }

  /** A segment that a compaction replaces is renamed before its list is replaced too. */
  static GapList of(LogSegment segment) throws IOException {
    GapList gaps = of(Guards.pathOf(segment));
    if (segment.log().file().getName().endsWith(".deleted")) {
      gaps.close();
      return none();
    }
    return gaps;
  }

  /** Adds the entry for the offsets from one up to another, unless there are none. */
  static void encode(long from, long to, ByteArrayOutputStream into) {
    if (from < to) {
      ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES).put(VERSION).putLong(from).putLong(to);
      into.writeBytes(entry.putInt(SmallFiles.checksum(entry.array(), 0, CHECKED_BYTES)).array());
    }
  }

  /** Drops the gaps that end after an offset. Durable on return. */
  static void cut(Path segment, long offset) throws IOException {
    long keptBytes;
    try (GapList gaps = of(segment)) {
      keptBytes = gaps.firstEndingAfter(offset) * ENTRY_BYTES;
    }
    if (keptBytes < beside(segment).toFile().length()) {
      try (var list = new RandomAccessFile(beside(segment).toFile(), "rw")) {
        list.setLength(keptBytes);
        list.getFD().sync();
      }
    }
  }

  static void delete(Path segment) throws IOException {
    Files.deleteIfExists(beside(segment));
  }

  /** Whether a gap has any of the offsets from one up to another. Fastest in ascending order. */
  boolean overlap(long from, long to) {
    if (from < asked) {
      index = firstEndingAfter(from);
    }
    asked = from;
    for (; index < count; index++) {
      Span gap = entry(index);
      if (gap != null && gap.to() > from) {
        return gap.from() < to;
      }
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  /** Gives an earlier entry if it meets a damaged one. */
  private long firstEndingAfter(long offset) {
    long low = 0;
    for (long high = count; low < high; ) {
      long middle = (low + high) / 2;
      Span gap = entry(middle);
      if (gap != null && gap.to() <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Null if it is damaged or gone. */
  private @Nullable Span entry(long wanted) {
    if (wanted < windowIndex || wanted >= windowIndex + window.length / ENTRY_BYTES) {
      load(wanted - wanted % WINDOW_ENTRIES);
    }
    int at = (int) (wanted - windowIndex) * ENTRY_BYTES;
    ByteBuffer entry = ByteBuffer.wrap(window, at, ENTRY_BYTES);
    boolean known = entry.get() == VERSION;
    Span gap = new Span(entry.getLong(), entry.getLong(), Span.NO_EPOCH);
    return known && entry.getInt() == SmallFiles.checksum(window, at, CHECKED_BYTES) ? gap : null;
  }

  private void load(long first) {
    windowIndex = first;
    window = new byte[(int) Math.min(WINDOW_ENTRIES, count - first) * ENTRY_BYTES];
    try {
      if (file != null) {
        file.seek(first * ENTRY_BYTES);
        file.readFully(window);
      }
    } catch (IOException e) {
      LOG.debug("A list of gaps was cut, or cannot be read", e);
    }
  }
}
