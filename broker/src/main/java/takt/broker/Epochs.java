package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Segment.Batch;

/**
 * Where each leader epoch of a log starts. Kafka syncs this before the epoch's first batch, and
 * tells followers by it where to cut their logs.
 */
final class Epochs {
  private static final Logger LOG = LoggerFactory.getLogger(Epochs.class);
  private static final String FILE = "leader-epoch-checkpoint";
  private static final Pattern START = Pattern.compile("(?m)^(\\d{1,10}) (\\d{1,18})$");

  private final NavigableMap<Long, Long> byOffset = new TreeMap<>();
  private final boolean readable;

  /** A list that is out of form or order counts as empty. */
  Epochs(Path log) throws IOException {
    String text = LogFolder.textOf(log.resolve(FILE));
    START
        .matcher(text)
        .results()
        .forEach(line -> byOffset.put(Long.valueOf(line.group(2)), Long.valueOf(line.group(1))));
    List<Long> epochs = List.copyOf(byOffset.values());
    readable =
        (text.isEmpty() || text.equals(Checkpoints.text(lines())))
            && epochs.equals(epochs.stream().sorted().distinct().toList());
    if (!readable) {
      byOffset.clear();
    }
  }

  /** Holds a log's list against the batches around each start, and derives it anew if need be. */
  static void establish(Path log) throws IOException {
    Epochs epochs = new Epochs(log);
    List<Path> segments = Segment.list(log);
    if (!epochs.readable || !epochs.match(segments, LogEnd.of(log))) {
      LOG.warn("The leader epochs of {} do not match its batches, and are derived anew", log);
      epochs.derive(segments);
      Checkpoints.write(log.resolve(FILE), epochs.lines());
    }
  }

  /** Whether a batch has the epoch of its offset, as far as that is known. */
  boolean fit(Batch batch) {
    Map.Entry<Long, Long> start = byOffset.floorEntry(batch.offset());
    return start == null || start.getValue() == batch.epoch();
  }

  /** Where the log starts, since Kafka trims this list with it. The highest if not known. */
  long firstOffset() {
    return byOffset.isEmpty() ? Long.MAX_VALUE : byOffset.firstKey();
  }

  boolean endBefore(int epoch) {
    return !byOffset.isEmpty() && byOffset.lastEntry().getValue() < epoch;
  }

  private boolean match(List<Path> segments, LogEnd end) throws IOException {
    if (end.epoch() == LogEnd.NO_EPOCH) {
      return true;
    }
    if (firstOffset() > end.offset() || !fitAt(segments, end.offset() - 1)) {
      return false;
    }
    for (long start : byOffset.headMap(end.offset()).keySet()) {
      if (!fitAt(segments, start - 1) || !fitAt(segments, start)) {
        return false;
      }
    }
    return true;
  }

  /** True also if no batch holds the offset. */
  private boolean fitAt(List<Path> segments, long offset) throws IOException {
    List<Path> upTo = segments.stream().filter(each -> Segment.baseOffset(each) <= offset).toList();
    Map.Entry<Long, Long> start = byOffset.floorEntry(offset);
    if (upTo.isEmpty() || start == null) {
      return true;
    }
    Path path = upTo.get(upTo.size() - 1);
    try (Segment segment = new Segment(path)) {
      Batch next = segment.at(Indexes.positionBefore(path, offset));
      if (next == null || next.offset() > offset || !segment.matchesChecksum(next)) {
        next = segment.at(0);
      }
      while (next != null && next.nextOffset() <= offset) {
        next = segment.at(next.end());
      }
      return next == null || next.offset() > offset || next.epoch() == start.getValue();
    }
  }

  /**
   * No checksum covers a batch's epoch, so one that is out of order with the next is not believed.
   */
  private void derive(List<Path> segments) throws IOException {
    byOffset.clear();
    long previous = -1;
    for (Path path : segments) {
      try (Segment segment = new Segment(path)) {
        for (Batch next = segment.at(0); next != null; next = segment.at(next.end())) {
          long start = next.offset();
          Long lone = byOffset.get(previous);
          if (lone != null && lone > next.epoch()) {
            byOffset.remove(previous);
            start = previous;
          }
          if (next.epoch() >= 0 && (byOffset.isEmpty() || endBefore(next.epoch()))) {
            byOffset.put(start, (long) next.epoch());
          }
          previous = next.offset();
        }
      }
    }
  }

  private List<String> lines() {
    return byOffset.entrySet().stream().map(each -> each.getValue() + " " + each.getKey()).toList();
  }
}
