package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import takt.broker.Segment.Batch;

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

  boolean isAheadOf(LogEnd other) {
    boolean comparable = epoch != NO_EPOCH && other.epoch != NO_EPOCH;
    return (comparable && epoch != other.epoch) ? epoch > other.epoch : offset > other.offset;
  }

  /** Reads the end of the log in a partition's folder, passing over a torn last write. */
  static LogEnd of(Path log) throws IOException {
    List<Path> segments = Segment.list(log);
    if (segments.isEmpty()) {
      return NONE;
    }
    long base = Segment.baseOffset(segments.get(segments.size() - 1));
    for (int index = segments.size() - 1; index >= 0; index--) {
      Batch last = lastWhole(segments.get(index));
      if (last.end() > 0) {
        return new LogEnd(last.epoch(), Math.max(last.nextOffset(), base));
      }
    }
    return new LogEnd(NO_EPOCH, base);
  }

  /** Every append is fsynced before the next, so only the last batch can be torn. */
  private static Batch lastWhole(Path path) throws IOException {
    try (Segment segment = new Segment(path)) {
      Batch last = segment.start();
      Batch beforeLast = last;
      for (Batch next = segment.at(0); next != null; next = segment.at(last.end())) {
        beforeLast = last;
        last = next;
      }
      return segment.matchesChecksum(last) ? last : beforeLast;
    }
  }
}
