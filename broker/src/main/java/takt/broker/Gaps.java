package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import takt.broker.Segment.Batch;

/**
 * Finds the offsets that a log lacks because a segment is gone, or was cut between two batches.
 * Kafka takes them for compacted or trimmed, and its readers pass over them without a word.
 */
final class Gaps {
  /**
   * The offsets from one up to another.
   *
   * @param leading whether no segment precedes them. A crash while trimming can look the same.
   */
  record Gap(long from, long to, boolean leading) {
    @Override
    public String toString() {
      return "the offsets " + from + " to " + (to - 1);
    }
  }

  private Gaps() {}

  /** Reads only the end of each segment, unless that is in doubt. Compaction leaves gaps too. */
  static List<Gap> in(Path log) throws IOException {
    List<Gap> gaps = new ArrayList<>();
    List<Path> segments = Segment.list(log);
    for (int index = 0; index < segments.size(); index++) {
      long to = Segment.baseOffset(segments.get(index));
      long from = index == 0 ? new Epochs(log).firstOffset() : end(segments.get(index - 1), to);
      if (from < to) {
        gaps.add(new Gap(from, to, index == 0));
      }
    }
    return gaps;
  }

  /** A damaged segment is left to {@link Mender#mend}, and counts as ending where it should. */
  private static long end(Path path, long expected) throws IOException {
    try (Segment segment = new Segment(path)) {
      for (Batch next = segment.at(Indexes.positionBefore(path, expected));
          next != null;
          next = segment.at(next.end())) {
        if (next.nextOffset() == expected) {
          return expected;
        }
      }
      Batch last = segment.lastSound(segment.start(), any -> true);
      return last.end() == segment.sizeBytes ? last.nextOffset() : expected;
    }
  }
}
